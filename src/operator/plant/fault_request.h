#pragma once

#include <nlohmann/json.hpp>

#include "config/scenario.h"

namespace peerex {

inline constexpr std::size_t kMaxEventsPerFaultRequest = 4096;

/// Expands a JSON object with the keys of an [[event]] table. `at_ms` is optional and counts from the injection.
/// Throws InputError.
[[nodiscard]] std::vector<Event> parse_fault_request(nlohmann::json request, const PlantConfig& plant);

}  // namespace peerex
