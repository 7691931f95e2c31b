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

  [[nodiscard]] static std::size_t get_index(TimeNs duration_ns) { return compute_index(duration_ns / kMicrosecond); }

  /// Returns the inclusive lower limit of a bucket.
  [[nodiscard]] static std::uint64_t get_lower_limit_us(std::size_t index) {
    const std::size_t shift = std::max<std::size_t>(index >> SubdivisionBits, 1) - 1;
    return (index - (shift << SubdivisionBits)) << shift;
  }
};
using QueueDelayBuckets = LogarithmicBuckets<0>;
using LatencyBuckets = LogarithmicBuckets<2>;

}  // namespace peerex
