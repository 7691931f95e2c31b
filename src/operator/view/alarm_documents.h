#pragma once

#include <nlohmann/json.hpp>

#include "operator/view/plant_model.h"

namespace peerex {

/// Returns the active conditions and the newest rows of the log.
[[nodiscard]] nlohmann::json describe_alarms(const PlantModel& model);

/// Returns every observer's report that the log holds, oldest first, as CSV.
[[nodiscard]] std::string format_alarm_events(const PlantModel& model);

}  // namespace peerex
