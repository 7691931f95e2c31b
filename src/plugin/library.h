#pragma once

#include <peerex/regulator.h>

#include <filesystem>
#include <map>

#include "config/scenario.h"

namespace peerex {

inline constexpr std::size_t kMaxPluginStateCount = 18;

/// A loaded regulator plug-in. It stays loaded until the process ends, and forked processes inherit it.
struct PluginLibrary {
  std::string path;
  /// Of the file when it was loaded.
  std::string checksum;
  std::size_t state_count = 0;
  decltype(&peerex_regulator_reset) reset = nullptr;
  decltype(&peerex_regulator_step) step = nullptr;
};

/// The destination of --allow-plugins.
inline bool are_all_plugins_allowed = false;

/// Returns whether one of the `--set` assignments in `overrides` names the library at `path`.
[[nodiscard]] bool is_plugin_named(std::span<const std::string> overrides, const std::filesystem::path& path);

/// Loads each unit's regulator.plugin, which runs its code, and then calls record_plugin_checksums(). Call it only for
/// a scenario from the command line, and before any thread starts. Throws InputError for a library that is unusable,
/// or that crashes or hangs as it loads. Unless are_all_plugins_allowed, one of `overrides` must name each library.
void load_plugins(Scenario& scenario, std::span<const std::string> overrides);

/// Loads `content` as the library that another machine has at `path`, which it neither reads nor writes. Throws
/// InputError as load_plugins() does, or unless are_all_plugins_allowed.
void load_received_plugin(const std::filesystem::path& path, std::string_view content);

[[nodiscard]] const std::map<std::filesystem::path, PluginLibrary>& get_loaded_plugins();

/// Sets the scenario's plugin_checksums. Throws InputError if a unit's plug-in is not loaded, or if it differs from the
/// checksum that the scenario has for its path.
void record_plugin_checksums(Scenario& scenario);

/// Returns a text of format_scenario() with each plug-in's checksum in place of its path, so that it does not change
/// when the library is moved. Throws toml::parse_error if its plugin_checksums are damaged.
[[nodiscard]] std::string replace_plugin_paths(std::string text);

/// Returns the checksums of all loaded libraries.
[[nodiscard]] std::string list_loaded_checksums();

[[nodiscard]] bool is_plugin_loaded(const std::filesystem::path& path);

/// Never loads: throws InputError unless load_plugins() has loaded `path`.
[[nodiscard]] const PluginLibrary& get_plugin(const std::filesystem::path& path);

}  // namespace peerex
