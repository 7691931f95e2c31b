#pragma once

#include <span>
#include <vector>

#include "config/scenario.h"
#include "core/setpoint.h"

namespace peerex {

/// Disturbs a station of ideal regulators slightly, in the equilibrium of `setpoints` on the constant grid of
/// `scenario`, and returns the units that swing most if the response grows or is hardly damped. The events are ignored.
/// Requires that no unit has a plug-in. Throws InputError if there is no equilibrium.
[[nodiscard]] std::vector<UnitId> find_unstable_units(const Scenario& scenario, std::span<const Setpoint> setpoints);

}  // namespace peerex
