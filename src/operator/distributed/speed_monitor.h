#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "cluster/replication/replica_readiness.h"

namespace peerex {

/// Returns whether a follower that is `lag_cycle_count` behind keeps the plant from running faster than real time.
[[nodiscard]] constexpr bool limits_speed(Cycle lag_cycle_count) {
  return lag_cycle_count > 500 && lag_cycle_count <= ReplicaReadiness::kMaxLagCycleCount;
}

/// Tells a follower whether the executor has become lastingly slow. The follower computes the same cycles, so its own
/// time for each shows how much of a slowdown the plant's load explains. Speeds are in cycles for each wall second.
class SpeedMonitor {
 public:
  /// A window is much longer than a stall for a checkpoint, and all of them together longer than a record dump.
  static constexpr TimeNs kWindowNs = 5 * kSecond;
  static constexpr int kSlowWindowCount = 4;

  struct Sample {
    TimeNs time_ns = 0;
    Cycle executor_cycle = 0;
    /// See ReplicaProgress.
    Cycle own_cycle = 0;
    TimeNs own_compute_time_ns = 0;
    /// The plant needs no higher speed at this time.
    double max_speed = 0;
  };

  /// Returns true at the end of each window that follows enough slow ones in a row, and is slow too. A slow window has
  /// under half of the speed that the best one would have with its load.
  [[nodiscard]] bool add_sample(const Sample& sample) {
    if (!start_) start_ = sample;
    start_->max_speed = std::min(start_->max_speed, sample.max_speed);
    if (sample.time_ns < start_->time_ns + kWindowNs) return false;
    const Sample start = std::exchange(*start_, sample);
    const double speed =
        static_cast<double>(sample.executor_cycle - start.executor_cycle) / to_seconds(sample.time_ns - start.time_ns);
    if (sample.own_cycle > start.own_cycle) {
      cycle_time_ns_ = std::max<TimeNs>(
          (sample.own_compute_time_ns - start.own_compute_time_ns) / (sample.own_cycle - start.own_cycle), 1);
      min_cycle_time_ns_ = std::min(min_cycle_time_ns_, cycle_time_ns_);
    }
    // A plant that makes up a lag runs faster than it needs to.
    best_speed_ = std::max(best_speed_, std::min(speed, start.max_speed));
    const double load_ratio = static_cast<double>(cycle_time_ns_) / static_cast<double>(min_cycle_time_ns_);
    slow_window_count_ = speed < std::min(best_speed_ / load_ratio, start.max_speed) / 2 ? slow_window_count_ + 1 : 0;
    return slow_window_count_ >= kSlowWindowCount;
  }

  /// Discards the present window and the slow ones, but not the best.
  void restart_windows() {
    start_.reset();
    slow_window_count_ = 0;
  }

 private:
  std::optional<Sample> start_;
  double best_speed_ = 0;
  TimeNs cycle_time_ns_ = kNever;
  TimeNs min_cycle_time_ns_ = kNever;
  int slow_window_count_ = 0;
};

}  // namespace peerex
