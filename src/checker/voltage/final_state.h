#pragma once

#include <span>
#include <string>
#include <vector>

#include "config/scenario.h"
#include "core/machine_observation.h"
#include "core/setpoint.h"
#include "physics/stability_probe.h"

// Whether a unit can stay healthy with no further event. See docs/guarantees.md, "Stability".

namespace peerex {

/// Returns whether a winding of any unit with limiters is above its continuous current in `equilibrium`.
[[nodiscard]] bool has_overloaded_unit(const PlantConfig& plant, std::span<const Measurement> equilibrium);

// Each of these returns the message of an open question, or an empty string.

/// Describes a protection that picks up in the equilibrium that the unit approaches.
[[nodiscard]] std::string describe_steady_pickup(const UnitConfig& unit, const Measurement& equilibrium);
/// Describes an error of the regulated quantity in that equilibrium which exceeds its band.
[[nodiscard]] std::string describe_steady_error(const UnitConfig& unit, const Measurement& equilibrium,
                                                const Setpoint& setpoint);
/// Describes a protection that has picked up in `last_row`, or a rise since `earlier_row` that no regulator opposes.
[[nodiscard]] std::string describe_pending_trip(const UnitConfig& unit, const MachineObservation& earlier_row,
                                                const MachineObservation& last_row);

}  // namespace peerex
