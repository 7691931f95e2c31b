#pragma once

#include <boost/icl/interval_set.hpp>

#include "operator/view/plant_model.h"

namespace peerex {

/// One type of alarm of a unit and its nodes or, with kNoUnit, of the plant. It is active while any observer has it.
using AlarmSignal = std::pair<UnitId, Alarm>;

struct AlarmTransition {
  TimeNs time_ns = 0;
  bool is_active = false;

  bool operator==(const AlarmTransition&) const = default;
};

/// Turns the entries of the alarm log into the transitions of each AlarmSignal, however rarely it is updated. The
/// model's active alarms supply what the log cannot: those that began earlier, and the ends of those whose observer has
/// died.
class AlarmTransitionTracker {
 public:
  /// Ignores the entries that `model` already has, and any that raise an alarm before its present time.
  explicit AlarmTransitionTracker(const PlantModel& model);

  /// Returns the transitions since the last call. The last one of a signal gives its state. An
  /// occurrence whose entries arrive late keeps its times, unless it overlaps one that has been returned.
  [[nodiscard]] std::map<AlarmSignal, std::vector<AlarmTransition>> collect_transitions(const PlantModel& model);

 private:
  using Intervals = boost::icl::interval_set<TimeNs>;
  /// An active alarm lasts until kNever.
  using SignalIntervals = std::map<AlarmSignal, Intervals>;

  /// One observer's reports about one AlarmKey.
  struct Condition {
    /// The times of the raises that no entry has cleared.
    std::set<TimeNs> raise_times_ns;
    TimeNs clear_time_ns = -kNever;
    /// When the last entry arrived. The log can be ahead of the active alarms for kReportSpreadCycles.
    TimeNs arrival_time_ns = -kNever;
    /// The model showed it as active in the last call, and does in this one.
    bool was_shown = false;
    bool is_shown = false;
  };

  struct SignalHistory {
    /// The newest occurrences that have been returned with their ends.
    Intervals ended_occurrences;
    /// Set while the signal is active: its earliest raise, and the time of its transition.
    std::optional<std::pair<TimeNs, TimeNs>> active_since_ns;
    /// The earliest raise of an observer that still has it. Those before it have been cleared since.
    TimeNs open_raise_ns = kNever;

    void append_transitions(TimeNs begin_ns, TimeNs end_ns, std::vector<AlarmTransition>& transitions);
  };

  void read_log_entries(const PlantModel& model, SignalIntervals& intervals);
  void read_active_alarms(const PlantModel& model);
  /// Adds the intervals of the raises that no entry has cleared, and erases the conditions that have ended.
  void resolve_conditions(const PlantModel& model, SignalIntervals& intervals);

  TimeNs start_time_ns_;
  std::uint64_t arrival_count_;
  std::map<std::pair<AlarmKey, NodeId>, Condition> conditions_;
  std::map<AlarmSignal, SignalHistory> histories_;
};

}  // namespace peerex
