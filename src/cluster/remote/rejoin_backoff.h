#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

namespace peerex {

/// Delays the rejoin of a host whose heartbeats arrive although its steps do not. Each attempt stalls the plant.
class RejoinBackoff {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::duration kMinDelay = std::chrono::seconds(30);
  static constexpr Clock::duration kMaxDelay = std::chrono::minutes(5);

  /// A stall causes no delay unless it follows the end of the previous delay within kMaxDelay.
  void record_stall(Clock::time_point now) {
    const bool is_repeated = end_time_ && now < *end_time_ + kMaxDelay;
    delay_ = is_repeated ? std::clamp(2 * delay_, kMinDelay, kMaxDelay) : Clock::duration();
    end_time_ = now + delay_;
  }
  [[nodiscard]] bool allows_rejoin(Clock::time_point now) const { return !end_time_ || now >= *end_time_; }

 private:
  Clock::duration delay_{};
  std::optional<Clock::time_point> end_time_;
};

}  // namespace peerex
