#include "operator/view/alarm_acknowledgements.h"

#include <fmt/core.h>

#include "config/alarm_names.h"
#include "operator/view/alarm_occurrences.h"

namespace peerex {
namespace {

using nlohmann::json;

std::string format_run_key(const std::string& name, Cycle first_cycle) {
  return fmt::format("{}@{}", name, first_cycle);
}

/// The stored acknowledgements of one condition.
class AcknowledgedOccurrences {
 public:
  /// `acknowledgements` outlives the object.
  AcknowledgedOccurrences(const json& acknowledgements, std::string name)
      : acknowledgements_(acknowledgements), name_(std::move(name)) {
    if (const auto counted = acknowledgements.find(name_); counted != acknowledgements.end()) {
      counted_end_ = {counted->at(0), counted->at(1)};
      counted_count_ = counted->at(2);
    }
  }

  /// `index` is the occurrence's among all of the condition.
  [[nodiscard]] bool contains_occurrence(const AlarmOccurrence& occurrence, std::size_t index) {
    if (index < counted_count_ &&
        AlarmTime(occurrence.first_cycle, occurrence.report_intervals[0].first) <= counted_end_)
      return true;
    if (first_cycle_ != occurrence.first_cycle) load_run(occurrence.first_cycle);
    // Another gateway can have lacked some of the reports.
    return std::ranges::any_of(occurrence.report_intervals, [this](const auto& reports) {
      const auto next = end_times_ns_.upper_bound(reports.second);
      return next != end_times_ns_.begin() && std::prev(next)->second >= reports.first;
    });
  }

 private:
  void load_run(Cycle first_cycle) {
    first_cycle_ = first_cycle;
    end_times_ns_.clear();
    const auto times = acknowledgements_.find(format_run_key(name_, first_cycle));
    if (times == acknowledgements_.end()) return;
    for (const auto& [time_text, duration_ns] : times->items()) {
      const TimeNs time_ns = std::stoll(time_text);
      end_times_ns_[time_ns] = time_ns + duration_ns.get<TimeNs>();
    }
    for (TimeNs max_end_ns = -kNever; auto& [time_ns, end_ns] : end_times_ns_)
      end_ns = max_end_ns = std::max(max_end_ns, end_ns);
  }

  const json& acknowledgements_;
  std::string name_;
  AlarmTime counted_end_;
  std::size_t counted_count_ = 0;
  std::optional<Cycle> first_cycle_;
  /// In that run, by the start of each interval: the latest end of the intervals up to it.
  std::map<TimeNs, TimeNs> end_times_ns_;
};

}  // namespace

void AcknowledgementBatches::add_occurrences(const std::string& name, const UnacknowledgedAlarm& alarm,
                                             std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    const std::string key = format_run_key(name, alarm.times[index].first);
    for (const auto& [first_ns, last_ns] : alarm.report_intervals[index]) {
      patches_.resize(interval_count_++ / kMaxIntervalsPerPatch + 1);
      patches_.back()[key][std::to_string(first_ns)] = last_ns - first_ns;
    }
  }
}

std::string format_condition_name(const PlantConfig& plant, const AlarmKey& key) {
  const AlarmChange change = make_alarm_change(key);
  return fmt::format("{},{},{},{}", get_name(key.alarm), get_subject_name(plant, change), get_lan_name(change),
                     get_detail_name(change));
}

std::map<AlarmKey, UnacknowledgedAlarm> find_unacknowledged_alarms(const PlantConfig& plant,
                                                                   std::span<const AlarmRow> rows,
                                                                   const ActiveAlarms& active_alarms,
                                                                   const nlohmann::json& acknowledgements) {
  const TimeNs spread_ns = kReportSpreadCycles * from_us(plant.timing.cycle_us);
  std::map<AlarmKey, UnacknowledgedAlarm> alarms;
  for (const auto& [key, occurrences] : list_alarm_occurrences(plant, rows, active_alarms)) {
    AcknowledgedOccurrences acknowledged(acknowledgements, format_condition_name(plant, key));
    UnacknowledgedAlarm alarm;
    for (std::size_t index = 0; const AlarmOccurrence& occurrence : occurrences) {
      if (acknowledged.contains_occurrence(occurrence, index++)) continue;
      alarm.times.emplace_back(occurrence.first_cycle, occurrence.report_intervals[0].first);
      // A sensor can report a contact much later, and a log that lacks rows can have had other changes in between.
      for (auto& [first_ns, last_ns] : alarm.report_intervals.emplace_back(occurrence.report_intervals))
        last_ns = std::min(last_ns, first_ns + spread_ns);
      alarm.priority = std::max(alarm.priority, occurrence.priority);
    }
    if (!alarm.times.empty()) alarms.emplace_hint(alarms.end(), key, std::move(alarm));
  }
  return alarms;
}

}  // namespace peerex
