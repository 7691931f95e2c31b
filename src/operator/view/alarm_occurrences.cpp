#include "operator/view/alarm_occurrences.h"

namespace peerex {
namespace {

/// What the rows of one run show of the lives of their observers.
class ObserverLifetimes {
 public:
  explicit ObserverLifetimes(std::span<const AlarmRow> rows) {
    for (const AlarmRow& row : rows) {
      if (row.key.alarm == Alarm::kNodeDead) nodes_[row.key.subject].death_rows.push_back(&row);
      for (std::size_t index = 0; index < row.reports.size(); ++index) {
        const auto& [time_ns, incarnation_hash] = row.reports[index];
        Interval& interval = nodes_[row.observers[index]].incarnations[incarnation_hash];
        interval = {std::min(interval.first_ns, time_ns), std::max(interval.last_ns, time_ns)};
      }
    }
  }

  /// Returns whether `observer`, which made `report`, has run without a restart until `time_ns`, or nullopt if the rows
  /// do not show that: a short restart raises no node_dead. `is_current`: it runs in that incarnation now.
  [[nodiscard]] std::optional<bool> is_running(NodeId observer, AlarmReport report, TimeNs time_ns,
                                               bool is_current) const {
    const auto& [incarnations, death_rows] = nodes_.at(observer);
    const TimeNs alive_ns = incarnations.at(report.incarnation_hash).last_ns;
    const auto end = std::ranges::upper_bound(death_rows, time_ns, {}, &AlarmRow::time_ns);
    if (is_current || alive_ns >= time_ns) {
      // A paused node supervises nothing. A death that one observer reports shows only that this one is cut off.
      const AlarmRow* const last_row = end == death_rows.begin() ? nullptr : end[-1];
      return last_row == nullptr || !last_row->is_active || last_row->observers.size() == 1 ||
             last_row->time_ns < report.time_ns;
    }
    const auto begin = std::ranges::upper_bound(death_rows.begin(), end, alive_ns, {}, &AlarmRow::time_ns);
    const auto is_successor = [&](const auto& other) {
      return other.second.first_ns > alive_ns && other.second.first_ns <= time_ns;
    };
    if (std::ranges::any_of(begin, end, &AlarmRow::is_active) || std::ranges::any_of(incarnations, is_successor))
      return false;
    return std::nullopt;
  }

  /// Returns whether a row between the two times declares `observer` dead or alive again.
  [[nodiscard]] bool has_death_row(NodeId observer, TimeNs begin_ns, TimeNs end_ns) const {
    const std::vector<const AlarmRow*>& rows = nodes_.at(observer).death_rows;
    const auto row = std::ranges::upper_bound(rows, begin_ns, {}, &AlarmRow::time_ns);
    return row != rows.end() && (*row)->time_ns <= end_ns;
  }

 private:
  struct Interval {
    TimeNs first_ns = kNever;
    TimeNs last_ns = -kNever;
  };
  struct Lifetime {
    /// By hash, the times of the first and the last report.
    std::map<std::uint32_t, Interval> incarnations;
    std::vector<const AlarmRow*> death_rows;
  };

  std::map<NodeId, Lifetime> nodes_;
};

/// The rows that raise one condition in one run, between two that clear it.
struct RaisingRows {
  std::span<const AlarmRow* const> rows;
  /// Null unless the condition is active now.
  const AlarmGroup* group = nullptr;
  /// The group's since_ns lies between the rows that clear it. One observer can clear what another keeps.
  bool has_group_start = false;
  /// An earlier run has ended after them, and no row shows who still had the condition then.
  bool is_open = false;
};

/// Divides rows into occurrences. If it is in doubt whether a row continues one, that row begins the next.
class OccurrenceFinder {
 public:
  OccurrenceFinder(std::span<const AlarmRow> run_rows, Cycle first_cycle, TimeNs spread_ns)
      : lifetimes_(run_rows), first_cycle_(first_cycle), spread_ns_(spread_ns) {}

  void append_occurrences(Alarm alarm, const RaisingRows& raises, std::vector<AlarmOccurrence>& occurrences) {
    const AlarmGroup* const group = raises.group;
    holders_.clear();
    last_rows_.clear();
    // The log has dropped the row that began the active alarm, or has counted it for a link that works again.
    bool lacks_row = raises.has_group_start && !group->cause;
    for (const AlarmRow* row : raises.rows) {
      lacks_row = lacks_row && (row->time_ns < group->since_ns - spread_ns_ || row->time_ns > group->since_ns);
      for (const NodeId observer : row->observers) last_rows_[observer] = row;
    }
    const auto end =
        lacks_row ? std::ranges::upper_bound(raises.rows, group->since_ns, {}, &AlarmRow::time_ns) : raises.rows.end();
    const auto add_reports = [&](const AlarmRow* row) {
      occurrences.back().report_intervals.emplace_back(row->time_ns, row->reports.back().time_ns);
    };
    for (const AlarmRow* row : std::span(raises.rows.begin(), end)) {
      if (holders_.empty() || !continues_occurrence(*row, raises, occurrences.back().report_intervals[0].first)) {
        holders_.clear();
        occurrences.push_back({first_cycle_, {}, get_priority(*row)});
      }
      add_reports(row);
      for (std::size_t index = 0; index < row->observers.size(); ++index)
        holders_[row->observers[index]] = {row, row->reports[index]};
    }
    if (!lacks_row) return;
    occurrences.push_back({first_cycle_, {{group->since_ns, group->since_ns}}, get_priority(alarm)});
    std::for_each(end, raises.rows.end(), add_reports);
  }

 private:
  struct Raise {
    const AlarmRow* row;
    AlarmReport report;
  };

  /// Returns whether another observer still had the occurrence, which began at `begin_ns`, at the time of `row`.
  [[nodiscard]] bool continues_occurrence(const AlarmRow& row, const RaisingRows& raises, TimeNs begin_ns) const {
    // Such an observer reports what it finds after a restart, and the others what has just happened.
    const bool is_repetition = std::ranges::all_of(row.observers, [&](NodeId observer) {
      return holders_.contains(observer) || lifetimes_.has_death_row(observer, begin_ns, row.time_ns + spread_ns_);
    });
    return std::ranges::any_of(holders_, [&](const auto& holder) {
      const auto& [observer, raise] = holder;
      if (std::ranges::count(row.observers, observer) > 0) return false;
      const bool raises_again = last_rows_.at(observer) != raise.row;
      const bool is_current = !raises_again && raises.group != nullptr &&
                              raises.group->since_ns <= raise.report.time_ns &&
                              std::ranges::count(raises.group->observers, observer) > 0;
      // Without one of these, the observer has lost the condition at an unknown time.
      const bool has_later_end =
          raises_again || raises.is_open || lifetimes_.has_death_row(observer, row.time_ns, kNever);
      return lifetimes_.is_running(observer, raise.report, row.time_ns, is_current)
          .value_or(is_repetition && has_later_end);
    });
  }

  ObserverLifetimes lifetimes_;
  Cycle first_cycle_;
  TimeNs spread_ns_;
  /// The observers that have raised the present occurrence.
  std::map<NodeId, Raise> holders_;
  /// By observer, its last element of RaisingRows::rows.
  std::map<NodeId, const AlarmRow*> last_rows_;
};

}  // namespace

std::map<AlarmKey, std::vector<AlarmOccurrence>> list_alarm_occurrences(const PlantConfig& plant,
                                                                        std::span<const AlarmRow> rows,
                                                                        const ActiveAlarms& active_alarms) {
  const TimeNs spread_ns = kReportSpreadCycles * from_us(plant.timing.cycle_us);
  std::map<Cycle, std::span<const AlarmRow>> runs{{plant.timing.first_cycle, {}}};
  while (!rows.empty()) {
    const auto run_end = std::ranges::upper_bound(rows, rows[0].first_cycle, {}, &AlarmRow::first_cycle);
    runs[rows[0].first_cycle] = {rows.begin(), run_end};
    rows = {run_end, rows.end()};
  }
  std::map<AlarmKey, std::vector<AlarmOccurrence>> occurrences;
  for (const auto& [first_cycle, run_rows] : runs) {
    std::map<AlarmKey, std::pair<std::vector<const AlarmRow*>, const AlarmGroup*>> conditions;
    for (const AlarmRow& row : run_rows) conditions[row.key].first.push_back(&row);
    const bool is_present_run = first_cycle == plant.timing.first_cycle;
    if (is_present_run) {
      for (const auto& [key, group] : active_alarms) conditions[key].second = &group;
    }
    OccurrenceFinder finder(run_rows, first_cycle, spread_ns);
    for (const auto& [key, condition] : conditions) {
      const auto& [condition_rows, group] = condition;
      for (auto begin = condition_rows.begin();; ++begin) {
        const auto end = std::ranges::find(begin, condition_rows.end(), false, &AlarmRow::is_active);
        const bool is_last = end == condition_rows.end();
        const bool has_group_start = group != nullptr && (is_last || (*end)->time_ns >= group->since_ns) &&
                                     (begin == condition_rows.begin() || begin[-1]->time_ns < group->since_ns);
        finder.append_occurrences(key.alarm, {{begin, end}, group, has_group_start, is_last && !is_present_run},
                                  occurrences[key]);
        if (is_last) break;
        begin = end;
      }
    }
  }
  return occurrences;
}

}  // namespace peerex
