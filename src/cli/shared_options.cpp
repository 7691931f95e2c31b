#include "cli/shared_options.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include "config/operating_point_error.h"
#include "core/cpus.h"
#include "core/error.h"
#include "core/file.h"
#include "physics/station.h"
#include "plugin/library.h"

namespace peerex {

void ScenarioOptions::add_options(std::vector<Option>& options) {
  options.push_back({.name = "SCENARIO", .destination = &path, .description = "Scenario file", .is_required = true});
  options.push_back(make_set_option(overrides));
  options.push_back({"--seed", &seed, "Overrides the scenario's seed"});
}

std::vector<std::string> ScenarioOptions::list_overrides() const {
  std::vector<std::string> all_overrides = overrides;
  if (!seed.empty()) all_overrides.push_back("seed=" + seed);
  return all_overrides;
}

Scenario ScenarioOptions::load_scenario() const { return load_input_scenario(path, list_overrides()); }

void ScenarioOptions::throw_with_location(const OperatingPointError& error) const {
  throw InputError("{}: {}", locate_cause(error.cause, path, list_overrides()), error.what());
}

void validate_operating_point(const Scenario& scenario, const std::filesystem::path& path,
                              std::span<const std::string> overrides) try {
  const auto lacks_plugin = [](const UnitConfig& unit) {
    return !unit.regulator.plugin.empty() && !is_plugin_loaded(unit.regulator.plugin);
  };
  std::vector<Scenario> stations;
  for (int station = 0; station < (is_whole_cascade(scenario) ? scenario.plant.station_count : 1); ++station) {
    if (std::ranges::any_of(stations.emplace_back(get_station_scenario(scenario, station)).plant.units, lacks_plugin))
      return;
  }
  // The load flow of one station solves those of the whole cascade.
  const StationPhysics validated_operating_point(stations.front(), 0);
} catch (const OperatingPointError& error) {
  if (path.empty()) throw;
  throw InputError("{}: {}", locate_cause(error.cause, path, overrides), error.what());
}

Option make_set_option(std::vector<std::string>& overrides) {
  return {"--set", &overrides, "Overrides one value, as section.key=value; repeatable"};
}

Option make_allow_plugins_option() {
  return {"--allow-plugins", &are_all_plugins_allowed, "Run the native code of the plug-ins that the scenario names"};
}

Option make_jobs_option(int& job_count) {
  job_count = get_usable_cpu_count();
  return {.name = "--jobs", .destination = &job_count, .description = "Cores to use", .range = Range{1, CPU_SETSIZE}};
}

void create_output_file(const std::filesystem::path& path, std::string_view content) {
  FileDescriptor file;
  try {
    file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    write_at(file, 0, std::as_bytes(std::span(content)), "cannot write " + path.string());
  } catch (const std::system_error& error) {
    // A truncated file could be taken for a whole one, and O_EXCL would refuse the next attempt.
    if (file.get() >= 0) unlink(path.c_str());
    throw InputError("{}", error.what());
  }
}

}  // namespace peerex
