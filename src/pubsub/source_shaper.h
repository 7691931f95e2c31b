#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace peerex {

/// A token bucket, stored as the time at which it is full again. A default-constructed shaper delays nothing.
class SourceShaper {
 public:
  SourceShaper() = default;
  SourceShaper(double rate_mbit_s, int burst_bytes)
      : picoseconds_per_byte_(std::llround(std::ceil(8e6 / rate_mbit_s))), burst_ns_(get_fill_time_ns(burst_bytes)) {}

  /// Takes the tokens of a frame and returns its delay. Returns nullopt, taking nothing, if that exceeds max_delay_ns.
  /// `time_ns` is at least 0 and never decreases.
  [[nodiscard]] std::optional<TimeNs> reserve_tokens(TimeNs time_ns, int frame_bytes, TimeNs max_delay_ns) {
    const TimeNs full_time_ns = std::max(full_time_ns_, time_ns) + get_fill_time_ns(frame_bytes);
    const TimeNs delay_ns = std::max<TimeNs>(full_time_ns - burst_ns_ - time_ns, 0);
    if (delay_ns > max_delay_ns) return std::nullopt;
    full_time_ns_ = full_time_ns;
    return delay_ns;
  }

  /// Returns whether the bucket holds at least half of its burst at `time_ns`.
  [[nodiscard]] bool is_half_full(TimeNs time_ns) const { return full_time_ns_ - time_ns <= burst_ns_ / 2; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(full_time_ns_);
  }

 private:
  [[nodiscard]] TimeNs get_fill_time_ns(int byte_count) const {
    return static_cast<TimeNs>((picoseconds_per_byte_ * byte_count + 999) / 1000);
  }

  std::uint64_t picoseconds_per_byte_ = 0;
  TimeNs burst_ns_ = 0;
  TimeNs full_time_ns_ = 0;
};

}  // namespace peerex
