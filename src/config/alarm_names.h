#pragma once

#include "config/plant.h"
#include "core/observations.h"

namespace peerex {

/// Returns whether the alarm is about a whole unit. AlarmChange::subject is then any node of that unit.
[[nodiscard]] bool is_unit_alarm(Alarm alarm);

/// Returns whether every field of `change` is in its range, as the functions below require.
[[nodiscard]] bool is_valid_alarm(const PlantConfig& plant, const AlarmChange& change);

/// Returns the name of the node, unit or link.
[[nodiscard]] std::string get_subject_name(const PlantConfig& plant, const AlarmChange& change);

/// Returns "a" or "b", or an empty string for an alarm that is not about one LAN.
[[nodiscard]] std::string_view get_lan_name(const AlarmChange& change);

/// Returns the name of the limiter or protection function, or an empty string for other alarms.
[[nodiscard]] std::string_view get_detail_name(const AlarmChange& change);

}  // namespace peerex
