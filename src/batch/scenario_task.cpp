#include "batch/scenario_task.h"

#include <fmt/core.h>

#include "core/command_text.h"
#include "core/error.h"
#include "plugin/library.h"
#include "simulator/runner/memory_run.h"

namespace peerex {

Scenario ScenarioTask::load_scenario(bool loads_plugins) const {
  Scenario scenario = load_input_scenario(scenario_path, overrides);
  if (loads_plugins) load_plugins(scenario, overrides);
  record_plugin_checksums(scenario);
  validate_memory_run(scenario);
  return scenario;
}

std::string ScenarioTask::format_command(std::string_view name, const std::string& digest) const {
  constexpr std::size_t kDigitCount = 8;
  std::string command = "peerex run " + quote_shell_word(scenario_path.string());
  for (const std::string& assignment : overrides) command += " --set " + quote_shell_word(assignment);
  // The digest keeps the tasks of different batches apart.
  return fmt::format("{} --output runs/{}{}{}", command, name, digest.empty() ? "" : "-",
                     digest.substr(0, kDigitCount));
}

std::filesystem::path resolve_scenario_path(const std::filesystem::path& path) {
  if (exists(path) && !is_regular_file(path))
    throw InputError("{} is not a regular file; this command reads its scenario once for each run", path.string());
  return absolute(path);
}

}  // namespace peerex
