#pragma once

#include <nlohmann/json.hpp>

#include "operator/view/plant_model.h"

namespace peerex {

/// Returns describe_alarms() without its `log`.
[[nodiscard]] nlohmann::json describe_active_alarms(const PlantModel& model);

/// Returns the `log` of describe_alarms().
[[nodiscard]] nlohmann::json describe_alarm_rows(const PlantConfig& plant, std::span<const AlarmRow> rows);

/// Returns the active conditions and the newest rows of the log.
[[nodiscard]] nlohmann::json describe_alarms(const PlantModel& model);

/// Returns the observers' reports as CSV.
[[nodiscard]] std::string format_alarm_events(const PlantConfig& plant, std::span<const AlarmLogEntry> entries);

}  // namespace peerex
