#pragma once

#include <cstdint>

#include "core/identifiers.h"

namespace peerex {

/// The span of plant time that a trend covers, up to now.
enum class TrendWindow : std::uint8_t { kMinute, kTenMinutes, kRun };
constexpr auto get_enum_names(TrendWindow) { return make_names("minute", "ten_minutes", "run"); }

}  // namespace peerex
