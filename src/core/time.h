#pragma once

#include <cmath>
#include <cstdint>
#include <limits>

namespace peerex {

/// Plant time or a duration, in nanoseconds. Plant time is negative during the warm-up of a steady start.
using TimeNs = std::int64_t;

/// Control cycle number. Cycle `timing.first_cycle` begins at plant time 0, so warm-up cycles can be negative.
using Cycle = std::int64_t;

inline constexpr TimeNs kMicrosecond = 1'000;
inline constexpr TimeNs kMillisecond = 1'000'000;
inline constexpr TimeNs kSecond = 1'000'000'000;

/// Later than every plant time. Adding a duration to it does not overflow.
inline constexpr TimeNs kNever = std::numeric_limits<TimeNs>::max() / 4;

/// Older than every cycle. Subtracting it from a cycle does not overflow.
inline constexpr Cycle kNoCycle = std::numeric_limits<Cycle>::min() / 4;

[[nodiscard]] inline TimeNs from_us(double time_us) { return std::llround(time_us * 1e3); }
[[nodiscard]] inline TimeNs from_ms(double time_ms) { return std::llround(time_ms * 1e6); }
[[nodiscard]] constexpr double to_us(TimeNs time_ns) { return static_cast<double>(time_ns) / 1e3; }
[[nodiscard]] constexpr double to_ms(TimeNs time_ns) { return static_cast<double>(time_ns) / 1e6; }
[[nodiscard]] constexpr double to_seconds(TimeNs time_ns) { return static_cast<double>(time_ns) / 1e9; }

/// Rounds towards negative infinity. Requires divisor > 0.
[[nodiscard]] constexpr std::int64_t floor_div(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// Rounds towards positive infinity. Requires divisor > 0.
[[nodiscard]] constexpr std::int64_t ceil_div(std::int64_t dividend, std::int64_t divisor) {
  return -floor_div(-dividend, divisor);
}

/// Returns a value in [0, divisor). Requires divisor > 0.
[[nodiscard]] constexpr std::int64_t floor_mod(std::int64_t dividend, std::int64_t divisor) {
  return dividend - floor_div(dividend, divisor) * divisor;
}

}  // namespace peerex
