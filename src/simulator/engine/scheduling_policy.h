#pragma once

#include <cstddef>

#include "core/time.h"

namespace peerex {

/// How the simulator divides its work. It affects only speed, never a run's result.
struct SchedulingPolicy {
  /// The most steps in one call of the executor. Small batches let the LANs start on the first results earlier.
  std::size_t max_batch_size = 32;
  /// The most that a LAN advances at once. Short windows let the workers start on the first deliveries earlier.
  TimeNs max_window_ns = kSecond;
  /// Without it a step waits until the LANs reach its latch instant, which is slow but evidently causal.
  bool runs_steps_early = true;
};

}  // namespace peerex
