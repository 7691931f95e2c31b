#pragma once

#include "operator/view/alarm_priority.h"
#include "operator/view/plant_model.h"

namespace peerex {

/// One period in which a condition is active. It lasts until a row clears it, or until none of its observers has it
/// any more: a node that loses power ends its alarms without a row.
struct AlarmOccurrence {
  /// The run's timing.first_cycle.
  Cycle first_cycle = 0;
  /// The times of the first and the last report of each row that raises it; never empty. An observer that restarts
  /// adds a row.
  std::vector<std::pair<TimeNs, TimeNs>> report_intervals;
  AlarmPriority priority = AlarmPriority::kLow;
};

/// `rows` and the result's elements are oldest first. The alarms that a failed link causes have no occurrences.
[[nodiscard]] std::map<AlarmKey, std::vector<AlarmOccurrence>> list_alarm_occurrences(
    const PlantConfig& plant, std::span<const AlarmRow> rows, const ActiveAlarms& active_alarms);

}  // namespace peerex
