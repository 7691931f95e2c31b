#pragma once

#include <functional>

#include "checker/voltage/machine_trace.h"

// What a station's own rows show of the other stations of its cascade.

namespace peerex {

/// The magnitudes that follow from the station's bus voltage and current, and the impedances of the lines.
struct CascadeVoltages {
  double common_bus_pu = 0;
  /// The voltage that the source would have if no other station loaded the shared line.
  double equivalent_source_pu = 0;
};

/// `rows` has each unit's row at `time_ns`. Returns nullopt unless a unit and a line are connected.
[[nodiscard]] std::optional<CascadeVoltages> compute_cascade_voltages(const StationEvidence& station,
                                                                      std::span<const MachineObservation> rows,
                                                                      TimeNs time_ns);

/// Returns, for each kWidthIntervalNs of the window, what is left of the changes of the common bus's voltage that only
/// other stations can have caused. Each decays with kDecayTimeS. Intervals that overlap `disturbed_times` add nothing.
/// `get_source_voltage_pu` gives the source without grid.fluctuation_pu. Requires a cascade.
[[nodiscard]] std::vector<double> compute_remote_changes_pu(const StationEvidence& station,
                                                            std::span<const MachineTrace> traces,
                                                            const IntervalSet& disturbed_times,
                                                            const std::function<double(TimeNs)>& get_source_voltage_pu);

/// Returns when a breaker of another station that operates at `time_ns` acts on this one: the next exchange sends the
/// change, and the one after it applies it.
[[nodiscard]] TimeNs get_remote_breaker_time_ns(const PlantConfig& plant, TimeNs time_ns);

}  // namespace peerex
