#pragma once

#include "commission/experiment.h"

// The faults that test a unit against grid.ride_through.

namespace peerex {

/// Returns dips of which, for each point of `curve`, one is at least as deep and as long. A slope becomes a staircase
/// below it. Requires a point.
[[nodiscard]] std::vector<RideThroughPoint> list_dips(std::span<const RideThroughPoint> curve);

/// Returns the curve's voltage. It is linear between the points, and takes the lower value at a step.
[[nodiscard]] double get_curve_voltage_pu(std::span<const RideThroughPoint> curve, double time_ms);

/// Requires a closed breaker.
[[nodiscard]] double compute_bus_voltage_pu(const MachineObservation& row, double transformer_x_pu);

/// Returns the experiment with the three-phase fault that starts at `start_s`, lasts for dip.time_ms, and lowers the
/// bus to dip.voltage_pu at its lowest. It makes its trial runs in `run_directory`.
[[nodiscard]] Experiment add_dip(Experiment experiment, double start_s, const RideThroughPoint& dip,
                                 const std::filesystem::path& run_directory);

/// Returns the experiment with faults that take the bus through the levels of `dips` one after the other, without a
/// recovery between them. Each level ends at its time_ms after `start_s`.
[[nodiscard]] Experiment add_consecutive_dips(Experiment experiment, double start_s,
                                              std::span<const RideThroughPoint> dips,
                                              const std::filesystem::path& run_directory);

/// Returns the lowest bus voltage while the last fault lasts and the unit is connected.
[[nodiscard]] double measure_dip_pu(const Experiment& experiment, const Trace& trace);

/// Returns the rotor's angle against the source in degrees, without wrapping.
[[nodiscard]] std::vector<double> unwrap_rotor_angles(const Trace& trace);

}  // namespace peerex
