#pragma once

#include <peerex/regulator.h>

#include <filesystem>

#include "config/plant.h"

namespace peerex {

inline constexpr std::size_t kMaxPluginStateCount = 18;

/// A loaded regulator plug-in. It stays loaded until the process ends, and forked processes inherit it.
struct PluginLibrary {
  std::string path;
  std::size_t state_count = 0;
  decltype(&peerex_regulator_reset) reset = nullptr;
  decltype(&peerex_regulator_step) step = nullptr;
};

/// Loads each unit's regulator.plugin, which runs its code. Call it only for a scenario from the command line, and
/// before any thread starts. Throws InputError for a library that is unusable, or that crashes or hangs as it loads.
void load_plugins(const PlantConfig& plant);

/// Throws InputError unless each unit's plug-in is loaded.
void require_loaded_plugins(const PlantConfig& plant);

/// Returns the content of each loaded library, which the hosts of one plant must have in common.
[[nodiscard]] std::string read_loaded_plugins();

/// Never loads: throws InputError unless load_plugins() has loaded `path`.
[[nodiscard]] const PluginLibrary& get_plugin(const std::filesystem::path& path);

}  // namespace peerex
