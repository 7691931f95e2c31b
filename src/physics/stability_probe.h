#pragma once

#include <span>
#include <vector>

#include "config/scenario.h"
#include "control/characteristics.h"
#include "core/plugin_failure.h"
#include "core/setpoint.h"

namespace peerex {

struct ProbeResult {
  /// The units that swing most, if the response grows or is hardly damped.
  std::vector<UnitId> unstable_units;
  bool has_grown = false;
  /// Unless it is kNone, the response is unknown.
  PluginFailure plugin_failure = PluginFailure::kNone;
  /// Each unit's state before the disturbance.
  std::vector<Measurement> equilibrium;
};

[[nodiscard]] bool has_plugin(const PlantConfig& plant);
/// Returns whether all plug-ins of `plant` are loaded.
[[nodiscard]] bool can_probe_stability(const PlantConfig& plant);

/// Returns `plant` with the default biases of its own operating point, which then stay if that point is changed.
[[nodiscard]] PlantConfig resolve_biases(const PlantConfig& plant);
/// Returns whether a limiter of any unit acts in `equilibrium`, with the settings of `plant`.
[[nodiscard]] bool has_active_limiter(const PlantConfig& plant, std::span<const Measurement> equilibrium);

/// Disturbs a station of ideal regulators slightly, in the equilibrium of `setpoints` on the constant grid of
/// `scenario`. The events are ignored. Plug-ins run in a child process. Requires can_probe_stability(). Throws
/// InputError if there is no equilibrium.
[[nodiscard]] ProbeResult probe_stability(const Scenario& scenario, std::span<const Setpoint> setpoints);

/// Returns whether the governors of `units`, which turn at one speed apart from the grid, settle that speed after a
/// rejection of their load.
[[nodiscard]] bool is_unloaded_speed_stable(const PlantConfig& plant, std::span<const UnitId> units);

}  // namespace peerex
