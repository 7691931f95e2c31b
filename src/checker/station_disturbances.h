#pragma once

#include <span>

#include "checker/machine_trace.h"

namespace peerex {

/// The scheduled voltage of the grid's source from `start_ns` on.
struct SourceSegment {
  TimeNs start_ns = 0;
  TimeInterval ramp;
  double origin_pu = 0;
  double value_pu = 0;

  [[nodiscard]] double get_voltage_pu(TimeNs time_ns) const;
};

/// What the grid and the machines did to the bus that all units share.
struct StationDisturbances {
  /// `machine_traces` is indexed by UnitId and outlives this object.
  StationDisturbances(const StationEvidence& station, std::span<const MachineTrace> machine_traces);

  /// Returns whether faults beyond the premise, or a disturbance that the twin does not survive either, caused the
  /// trip, pole slip or overspeed of `unit` at `time_ns`.
  [[nodiscard]] bool is_failure_explained(UnitId unit, TimeNs time_ns) const;
  /// Returns the setpoint changes of the units other than `unit`, as a mean of EnvelopeSample::width_pu over all units.
  [[nodiscard]] double get_neighbour_width_pu(UnitId unit, TimeNs time_ns) const;

  std::span<const MachineTrace> traces;
  /// Holds the first row after each change of a fault, a line or a breaker.
  IntervalSet switchings;
  IntervalSet grid_faults;
  /// In time order; the first starts at -kNever.
  std::vector<SourceSegment> source_segments;
  /// When the twin's station is in another state than the plant's, for a reason that is judged by itself.
  IntervalSet twin_diverged;

 private:
  void add_event(const EventSpan& span, TimeNs switching_duration_ns, IntervalSet& causes);
  void explain_failures(const IntervalSet& causes);

  TimeNs start_ns_;
  std::vector<double> total_widths_pu_;
  /// Indexed by UnitId.
  std::vector<IntervalSet> explained_times_;
};

/// The allowance G of docs/guarantees.md: it gains the size of each disturbance of one unit, and decays.
class DisturbanceAllowance {
 public:
  /// Both arguments outlive this object.
  DisturbanceAllowance(const StationEvidence& station, const StationDisturbances& disturbances);

  /// Takes consecutive rows. Returns the allowance for this one, in pu of terminal voltage.
  double add_row(TimeNs time_ns, const MachineObservation& row);

 private:
  const StationDisturbances& disturbances_;
  double decay_factor_;
  double minimum_pu_;
  double allowance_pu_;
  /// What the allowance has gained since the present grid fault began.
  double fault_gain_pu_ = 0;
  std::vector<Episode> failures_;
  std::size_t segment_index_ = 0;
  bool has_previous_row_ = false;
  double voltage_pu_ = 0;
  double power_pu_ = 0;
  double source_pu_ = 0;
};

}  // namespace peerex
