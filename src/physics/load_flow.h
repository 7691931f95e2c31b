#pragma once

#include <span>
#include <vector>

#include "config/scenario.h"
#include "physics/grid.h"

namespace peerex {

/// Replaces the nominal parameters of `machine` by those that `unit` has in a run with `seed`.
void apply_parameter_spread(std::uint64_t seed, UnitId unit, GeneratorConfig& machine);

/// Applies parameter_spread and returns the machines in the steady state in which no regulator has a control error.
/// A machine with an open breaker is de-excited after a cold start, and in the mode kOff.
/// With a closed breaker, a machine in the mode kOff starts at its generator.setpoint_pu.
/// Throws InputError, naming the unit and parameter, if no such state exists.
[[nodiscard]] std::vector<Generator> create_steady_generators(const Scenario& scenario, const GridEquivalent& grid,
                                                              std::span<const Setpoint> setpoints);

/// Returns each station's machines in the steady state of the whole cascade. `scenario` is that of any one station,
/// and `setpoints` are those of all stations in order, or empty for the defaults.
[[nodiscard]] std::vector<std::vector<Generator>> create_cascade_generators(const Scenario& scenario,
                                                                            const GridEquivalent& grid,
                                                                            std::span<const Setpoint> setpoints);

/// Returns one station's part of the setpoints of all stations, which may be empty.
[[nodiscard]] std::span<const Setpoint> select_station_setpoints(const PlantConfig& plant, int station,
                                                                 std::span<const Setpoint> setpoints);

/// Returns each unit's generator.setpoint_pu.
[[nodiscard]] std::vector<Setpoint> list_default_setpoints(const PlantConfig& plant);

}  // namespace peerex
