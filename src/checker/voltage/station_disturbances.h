#pragma once

#include <functional>
#include <span>

#include "checker/voltage/machine_trace.h"

namespace peerex {

/// The scheduled voltage of the grid's source from `start_ns` on.
struct SourceSegment {
  TimeNs start_ns = 0;
  TimeInterval ramp;
  double origin_pu = 0;
  /// Absent without a grid_voltage event.
  std::optional<double> value_pu;

  /// `recorded_pu` is the source's voltage without an event.
  [[nodiscard]] double get_voltage_pu(TimeNs time_ns, double recorded_pu) const;
};

/// Of the grid_voltage events that are active, the newest sets the source. It ramps from the value that it finds.
[[nodiscard]] std::vector<SourceSegment> list_source_segments(const StationEvidence& station);

/// What the grid and the machines did to the bus that all units share.
struct StationDisturbances {
  /// Returns whether the operating point at a time is unstable. It may read `traces` and `source_segments`.
  using InstabilityPredicate = std::function<bool(const StationDisturbances&, TimeNs)>;

  /// `machine_traces` is indexed by UnitId and outlives this object.
  StationDisturbances(const StationEvidence& station, std::span<const MachineTrace> machine_traces,
                      const InstabilityPredicate& is_unstable_at);

  /// Returns whether faults beyond the premise, or a disturbance that the twin does not survive either, caused the
  /// trip, pole slip or overspeed of `unit` at `time_ns`.
  [[nodiscard]] bool is_failure_explained(UnitId unit, TimeNs time_ns) const;
  /// Returns the setpoint changes of the units other than `unit`, as a mean of EnvelopeSample::width_pu over all units,
  /// weighted by their ratings.
  [[nodiscard]] double get_neighbour_width_pu(UnitId unit, TimeNs time_ns) const;
  /// Returns the distance from the twin that a thermal limiter explains, which faults made act at another time than the
  /// twin's. It moves no neighbour further than its own unit.
  [[nodiscard]] double get_thermal_allowance_pct(TimeNs time_ns) const {
    return thermal_allowances_pct_[(time_ns - start_ns_) / kWidthIntervalNs];
  }
  /// Returns what is left of the changes of the common bus's voltage that the other stations of a cascade have caused.
  [[nodiscard]] double get_remote_change_pu(TimeNs time_ns) const {
    return remote_changes_pu_[(time_ns - start_ns_) / kWidthIntervalNs];
  }

  std::span<const MachineTrace> traces;
  /// Holds the first row after each change of a fault, a line or a breaker.
  IntervalSet switchings;
  /// The instants of the grid events' switchings that changed some unit by kMinCausePu, or whose size is unknown.
  IntervalSet large_switchings;
  /// Without those whose start changed no unit by kMinCausePu.
  IntervalSet grid_faults;
  /// The first instant of each of those that lasts into the window.
  IntervalSet negligible_faults;
  /// The reports of other stations' trips and pole slips around which some unit changed by kMinCausePu.
  IntervalSet remote_failures;
  /// When a fault, a line or a failure in another station can have left its machines swinging. The first step that this
  /// station sees of that, as of a reclosing out of phase, can be far smaller than the swing.
  IntervalSet remote_swings;
  /// Each unit's state before time 0, if a switching precedes the first row and the load flow has a solution.
  std::vector<MachineObservation> initial_rows;
  /// That load flow has no solution, so the size of the switching is unknown.
  bool has_unmeasured_switching = false;
  /// In time order; the first starts at -kNever.
  std::vector<SourceSegment> source_segments;
  /// When the twin's station is in another state than the plant's, for a reason that is judged by itself.
  IntervalSet twin_diverged;
  /// When a disturbance explains no failure, because the operating point before it was unstable.
  IntervalSet unstable_before_cause;

 private:
  /// Returns whether the rows in `interval` show that no unit changed by kMinCausePu.
  [[nodiscard]] bool is_negligible(const StationEvidence& station, TimeInterval interval) const;
  void add_event(const StationEvidence& station, const EventSpan& span, TimeNs switching_duration_ns);
  /// Adds the other stations' events, and to `causes` what else they did that is not negligible.
  void add_remote_stations(const StationEvidence& station, IntervalSet& causes);
  void explain_failures(const StationEvidence& station, const IntervalSet& causes);

  TimeNs start_ns_;
  std::vector<double> rating_ratios_;
  std::vector<double> total_widths_pu_;
  std::vector<double> thermal_allowances_pct_;
  IntervalSet earlier_negligible_faults_;
  std::vector<double> remote_changes_pu_;
  /// Indexed by UnitId.
  std::vector<IntervalSet> explained_times_;
};

/// The span of a quantity's recent values, whose ends relax towards its present value. A step or a ramp counts as in
/// G, but noise counts only by its amplitude, however many rows it has.
class RecentSpan {
 public:
  /// Unless `is_counted`, the change from the previous value does not widen the span.
  void add_value(double value, double decay_factor, bool is_counted = true);
  [[nodiscard]] double get_span() const { return above_ + below_; }

 private:
  std::optional<double> value_;
  double above_ = 0;
  double below_ = 0;
};

/// The allowance G of docs/guarantees.md: it gains the size of each disturbance of one unit, and decays.
class DisturbanceAllowance {
 public:
  /// `station` and `disturbances` outlive this object.
  DisturbanceAllowance(const StationEvidence& station, const StationDisturbances& disturbances, UnitId unit);

  /// Takes consecutive rows. Returns the allowance for this one, in pu of terminal voltage.
  double add_row(TimeNs time_ns, const MachineObservation& row);
  /// Returns the part of the last row's allowance that only grid.fluctuation_pu or the profile accounts for.
  [[nodiscard]] double get_fluctuation_part_pu() const { return fluctuation_part_pu_ + profile_part_pu_; }
  /// Returns the longest swing at `time_ns` that is twice as fast as any that those can cause.
  [[nodiscard]] TimeNs get_max_fast_swing_ns(TimeNs time_ns) const;
  /// Returns the last row's speed against the grid's frequency.
  [[nodiscard]] double get_slip_pu() const { return slip_pu_; }
  /// What the allowance has gained since the present grid fault began, which can be before the first row.
  [[nodiscard]] double get_fault_gain_pu() const { return fault_gain_pu_; }
  [[nodiscard]] AllowanceState get_state() const {
    return earlier_state_ != nullptr ? earlier_state_->allowance : AllowanceState{allowance_pu_, fluctuation_part_pu_};
  }

 private:
  const StationDisturbances& disturbances_;
  double droop_pu_;
  /// generator.xd_p over xd_pp.
  double transient_ratio_;
  double decay_factor_;
  double minimum_pu_;
  double allowance_pu_;
  double fluctuation_part_pu_ = 0;
  double profile_part_pu_ = 0;
  const GridProfile* profile_;
  TimeNs fluctuation_period_ns_;
  double fault_gain_pu_ = 0;
  std::vector<Episode> failures_;
  std::size_t segment_index_ = 0;
  std::optional<MachineObservation> previous_row_;
  double slip_pu_ = 0;
  GridSourceCursor source_cursor_;
  /// At the last row, with the grid_voltage events.
  std::optional<double> source_voltage_pu_;
  RecentSpan voltage_span_;
  RecentSpan speed_span_;
  /// Each is nullptr once the rows have passed the end of the previous check, whose state then replaces the own.
  const TraceState* earlier_state_;
  const VoltageState* earlier_voltage_state_ = nullptr;
};

}  // namespace peerex
