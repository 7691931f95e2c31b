#pragma once

#include "checker/result.h"
#include "checker/voltage/joint_trace.h"

namespace peerex {

/// Of the station's reactive power, and between the loadings of two units.
inline constexpr double kLoadingBandPu = 0.02;
/// A disturbance moves the bus by at most this multiple of what it moves the terminals.
inline constexpr double kBusPerTerminal = 3;

/// The station in the interval of one JointSample, and the errors that it may have.
struct JointInterval {
  /// Absent unless a connected unit is in a joint mode.
  std::optional<JointControlState> state;
  /// The largest error of a settled station, and those that the recent changes and disturbances explain.
  double band_pu = 0;
  double max_error_pu = HUGE_VAL;
  double max_spread_pu = HUGE_VAL;
  /// A machine's failure, or faults beyond the premise, can have moved the station.
  bool is_displaced = false;
};

/// `samples` is indexed by UnitId. `targets` are those of list_station_targets(). It uses the plant file and true
/// measurements, and no order. `final_state` receives the state after the last whole interval.
[[nodiscard]] std::vector<JointInterval> compute_joint_envelope(const StationEvidence& station,
                                                                std::span<const std::vector<JointSample>> samples,
                                                                std::span<const SetpointChange> targets,
                                                                const IntervalSet& displacements,
                                                                JointEnvelopeState& final_state);

}  // namespace peerex
