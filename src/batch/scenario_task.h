#pragma once

#include "config/scenario.h"

namespace peerex {

/// A run that describes itself: the arguments of `peerex run` that decide its digest.
struct ScenarioTask {
  std::filesystem::path scenario_path;
  std::vector<std::string> overrides;

  /// Throws InputError unless a MemoryRun accepts the scenario. With `loads_plugins` the caller must have only one
  /// thread; without it, the scenario's plug-ins must be loaded.
  [[nodiscard]] Scenario load_scenario(bool loads_plugins) const;
  /// Returns a shell command that repeats the task as a full run, in a directory named after `name` and `digest`.
  [[nodiscard]] std::string format_command(std::string_view name, const std::string& digest) const;
};

/// Returns the absolute path. Throws InputError for a pipe, because a batch reads its scenario once for each task.
[[nodiscard]] std::filesystem::path resolve_scenario_path(const std::filesystem::path& path);

}  // namespace peerex
