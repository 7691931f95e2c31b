#pragma once

#include "checker/voltage/station_disturbances.h"

namespace peerex {

/// Returns each change of the station's target, in the order of time; see raise_station_target(). The target outlasts
/// the setpoint that has brought it, so the first can stem from the previous check or from the stores of an earlier
/// run.
[[nodiscard]] std::vector<SetpointChange> list_station_targets(const StationEvidence& station,
                                                               std::span<const MachineTrace> traces);

/// Returns the last of `targets` before `time_ns`, or one with version 0.
[[nodiscard]] SetpointChange find_station_target(std::span<const SetpointChange> targets, TimeNs time_ns);

}  // namespace peerex
