#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "core/time.h"

namespace peerex {

/// Histogram buckets over whole microseconds, with 2^SubdivisionBits buckets per power of two. The last is unbounded.
/// A DurationHistogram (15 KB) for each port and class would not fit in the cache.
template <int SubdivisionBits>
struct LogarithmicBuckets {
  static constexpr std::size_t kCount = std::size_t{20} << SubdivisionBits;

  [[nodiscard]] static constexpr std::size_t compute_index(std::uint64_t duration_us) {
    const std::size_t shift = std::bit_width((duration_us >> SubdivisionBits) | 1) - 1;
    return std::min((shift << SubdivisionBits) + (duration_us >> shift), kCount - 1);
  }

  /// Durations below this are short.
  static constexpr std::size_t kShortLimitUs = 128;
  static constexpr TimeNs kMaxShortNs = TimeNs{kShortLimitUs} * kMicrosecond - 1;
  [[nodiscard]] static bool is_short(TimeNs duration_ns) { return duration_ns <= kMaxShortNs; }

  /// Requires is_short(duration_ns).
  [[nodiscard]] static std::size_t get_short_index(TimeNs duration_ns) {
    static constexpr auto kShortIndices = [] {
      std::array<std::uint8_t, kShortLimitUs> indices{};
      for (std::size_t duration_us = 0; duration_us < indices.size(); ++duration_us) {
        indices[duration_us] = compute_index(duration_us);
      }
      return indices;
    }();
    return kShortIndices[static_cast<std::uint32_t>(duration_ns) / std::uint32_t{kMicrosecond}];
  }

  [[nodiscard]] static std::size_t get_index(TimeNs duration_ns) {
    if (!is_short(duration_ns)) [[unlikely]] {
      return compute_index(duration_ns / kMicrosecond);
    }
    return get_short_index(duration_ns);
  }

  /// Returns the inclusive lower limit of a bucket.
  [[nodiscard]] static std::uint64_t get_lower_limit_us(std::size_t index) {
    const std::size_t shift = std::max<std::size_t>(index >> SubdivisionBits, 1) - 1;
    return (index - (shift << SubdivisionBits)) << shift;
  }
};
using QueueDelayBuckets = LogarithmicBuckets<0>;
using LatencyBuckets = LogarithmicBuckets<2>;

}  // namespace peerex
