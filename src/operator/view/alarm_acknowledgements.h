#pragma once

#include <nlohmann/json.hpp>

#include "operator/view/alarm_priority.h"
#include "operator/view/plant_model.h"

// Which alarms are unacknowledged follows from the alarm log and the stored acknowledgements, so two gateways with the
// same log agree.
//
// The acknowledgements name each occurrence, as {"CONDITION@FIRST_CYCLE": {"TIME_NS": DURATION_NS}}: the intervals of
// the reports that raised it. So a merge patch can only add to them, whatever its gateway knew, and they do not cover
// an occurrence that arrives later with an earlier time, as from a node that was cut off.
//
// Release 0.4.0 stored {"CONDITION": [first_cycle, time_ns, count]}, which covers the first `count` occurrences up to
// that time.

namespace peerex {

/// A run's timing.first_cycle, and a plant time in it.
using AlarmTime = std::pair<Cycle, TimeNs>;

struct UnacknowledgedAlarm {
  /// Of the unacknowledged occurrences, in ascending order; never empty.
  std::vector<AlarmTime> times;
  /// For each element of `times`, its AlarmOccurrence::report_intervals.
  std::vector<std::vector<std::pair<TimeNs, TimeNs>>> report_intervals;
  AlarmPriority priority = AlarmPriority::kLow;
};

/// New acknowledgements, divided into merge patches that each fit one packet of the control socket.
class AcknowledgementBatches {
 public:
  /// Adds the first `count` occurrences of `alarm`. `name` is the result of format_condition_name().
  void add_occurrences(const std::string& name, const UnacknowledgedAlarm& alarm, std::size_t count);
  /// There is at least one.
  [[nodiscard]] const std::vector<nlohmann::json>& get_patches() const { return patches_; }

 private:
  static constexpr std::size_t kMaxIntervalsPerPatch = 1000;

  std::vector<nlohmann::json> patches_{nlohmann::json::object()};
  std::size_t interval_count_ = 0;
};

/// Returns a condition's name in the acknowledgements. It has names, because ids change with the plant's layout.
[[nodiscard]] std::string format_condition_name(const PlantConfig& plant, const AlarmKey& key);

/// `rows` are oldest first. The alarms that a failed link causes are acknowledged with that link, and are not listed.
[[nodiscard]] std::map<AlarmKey, UnacknowledgedAlarm> find_unacknowledged_alarms(
    const PlantConfig& plant, std::span<const AlarmRow> rows, const ActiveAlarms& active_alarms,
    const nlohmann::json& acknowledgements);

}  // namespace peerex
