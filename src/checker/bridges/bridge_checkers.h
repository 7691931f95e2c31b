#pragma once

#include "checker/bridges/published_commands.h"
#include "checker/promises.h"

// `freshness` and `order` judge the same rows, which are the largest part of the history, so they share one pass.
// Each add_firing() gets the cycle whose true firing instant is nearest to the row's time.

namespace peerex {

/// Returns when the first bridge of a unit applied a command: the window's start after a steady start, and kNever if
/// none did.
[[nodiscard]] TimeNs find_in_service_time(const UnitEvidence& evidence);

/// Judges, under `freshness`, that a unit starts when it can.
void check_start_up(const UnitEvidence& evidence, TimeNs in_service_ns, PromiseLog& log);

/// Judges, under `freshness`, the cycles in which every bridge of the unit is unhealthy and misses its command.
void check_control_gaps(const UnitEvidence& evidence, const IntervalSet& gaps, PromiseLog& log);

/// Judges `freshness` for one bridge.
class FreshnessChecker {
 public:
  FreshnessChecker(const UnitEvidence& evidence, NodeId bridge, UnitAssessment& assessment, PromiseLog& log);

  void add_firing(Cycle cycle, const Firing& firing);
  /// Counts the cycles after the last row as misses.
  void finish() { add_missing_rows(end_cycle_); }
  /// Returns the cycles that the bridge missed while it was unhealthy. They are no breach by themselves.
  [[nodiscard]] const IntervalSet& get_unhealthy_misses() const { return unhealthy_misses_; }
  [[nodiscard]] CarriedEvidence::MissCount get_miss_count() const {
    return next_cycle_ == earlier_misses_.end_cycle
               ? earlier_misses_
               : CarriedEvidence::MissCount{next_cycle_, miss_run_, bridge_, 0, raw_miss_run_};
  }

 private:
  void add_missing_rows(Cycle end_cycle);
  /// Judges next_cycle_ and advances it. `miss_reason` is empty if the bridge applied a new valid command.
  void add_cycle(std::string_view miss_reason);

  const UnitEvidence& evidence_;
  NodeId bridge_;
  IntervalSet unhealthy_;
  IntervalSet excess_faults_;
  IntervalSet unhealthy_misses_;
  CheckMetrics& metrics_;
  PromiseLog& log_;
  MissAttributor attributor_;
  TimeNs clock_error_ns_;
  Cycle next_cycle_;
  Cycle end_cycle_;
  Cycle last_command_cycle_ = kNoCycle;
  std::int64_t miss_run_ = 0;
  std::uint32_t raw_miss_run_ = 0;
  /// At the end of the previous check.
  CarriedEvidence::MissCount earlier_misses_;
};

/// Judges `order` for one bridge.
class OrderChecker {
 public:
  /// The caller loads `commands` for the times that it passes to add_firing().
  OrderChecker(const UnitEvidence& evidence, NodeId bridge, const PublishedCommands& commands, CheckMetrics& metrics,
               PromiseLog& log);

  void add_firing(TimeNs time_ns, Cycle cycle, const Firing& firing);
  /// Its `bridge` is kNoNode if there has been none.
  [[nodiscard]] const CarriedEvidence::LastFiring& get_last_firing() const { return last_firing_; }

 private:
  [[nodiscard]] Breach make_breach(Clause clause, TimeNs time_ns) const;
  void check_instant(TimeNs time_ns, Cycle cycle);
  void check_command(TimeNs time_ns, Cycle cycle, const Firing& firing);
  void check_hold(TimeNs time_ns, Cycle cycle, const Firing& firing);

  const UnitEvidence& evidence_;
  NodeId bridge_;
  const PublishedCommands& commands_;
  const NodeFaults& faults_;
  IntervalSet wrong_clock_;
  TimeNs clock_tolerance_ns_;
  /// The history need not hold the commands of earlier cycles.
  Cycle first_command_cycle_;
  CheckMetrics& metrics_;
  PromiseLog& log_;
  Cycle last_cycle_ = kNoCycle;
  CarriedEvidence::LastFiring last_firing_;
  Cycle newest_command_cycle_ = kNoCycle;
};

}  // namespace peerex
