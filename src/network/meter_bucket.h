#pragma once

#include <algorithm>

#include "core/time.h"

namespace peerex {

/// The state of a switch's token bucket: the instant at which it was, or would have been, empty. Token amounts are
/// expressed as the time that the committed rate needs to supply them. A new bucket is full.
class MeterBucket {
 public:
  /// Returns the earliest instant at which the bucket holds cost_ns of tokens.
  [[nodiscard]] TimeNs get_conformance_time(TimeNs cost_ns) const { return empty_time_ns_ + cost_ns; }

  /// Requires time_ns >= get_conformance_time(cost_ns).
  void consume_tokens(TimeNs time_ns, TimeNs cost_ns, TimeNs capacity_ns) {
    empty_time_ns_ = std::max(empty_time_ns_, time_ns - capacity_ns) + cost_ns;
  }

 private:
  TimeNs empty_time_ns_ = -kNever;
};

}  // namespace peerex
