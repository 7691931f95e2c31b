#pragma once

#include "core/time.h"

namespace peerex {

/// The half-open interval [start_ns, end_ns).
struct TimeInterval {
  TimeNs start_ns = -kNever;
  TimeNs end_ns = kNever;

  [[nodiscard]] bool contains(TimeNs time_ns) const { return start_ns <= time_ns && time_ns < end_ns; }
  [[nodiscard]] TimeNs get_duration_ns() const { return end_ns - start_ns; }
  bool operator==(const TimeInterval&) const = default;
};

}  // namespace peerex
