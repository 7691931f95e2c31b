#pragma once

#include <utility>

#include "core/signals.h"

namespace peerex {

/// Detects that the generator breaker opens or that the protection trips.
class ContactDetector {
 public:
  /// Call it once in each step. After a skipped step, `is_contiguous` is false and a change is no event: its time is
  /// unknown, and the other sensors have already triggered on it.
  [[nodiscard]] bool detect_operation(const SensorReading& reading, bool is_contiguous) {
    const bool was_breaker_closed = std::exchange(is_breaker_closed_, reading.measurement.is_breaker_closed());
    const bool was_tripped = std::exchange(is_tripped_, reading.trip_mask != 0);
    return is_contiguous && ((was_breaker_closed && !is_breaker_closed_) || (is_tripped_ && !was_tripped));
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(is_breaker_closed_, is_tripped_);
  }

 private:
  bool is_breaker_closed_ = false;
  bool is_tripped_ = false;
};

}  // namespace peerex
