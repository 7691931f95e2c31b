#pragma once

#include <algorithm>
#include <cstdint>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// Congestion control for a gateway's polls of one unit: their period grows with the time that the replies spend in
/// queues. Otherwise the polls of many units fill a thin link, until the replies arrive after the requests' timeouts.
///
/// `now` counts the gateway's cycles, and is the number of the poll that is sent in that cycle.
class PollRateLimiter {
 public:
  /// A reply that takes more than `max_idle_delay_cycles` has waited in a queue.
  explicit PollRateLimiter(std::int64_t max_idle_delay_cycles) : max_idle_delay_cycles_(max_idle_delay_cycles) {}

  void add_reply(std::int64_t poll_number, std::int64_t now) {
    // Only the first reply to a poll counts, so that one slow controller delays nothing.
    if (poll_number <= answered_poll_number_) return;
    answered_poll_number_ = poll_number;
    period_cycles_ = std::clamp<std::int64_t>(now - poll_number - max_idle_delay_cycles_ + 1, 1, kMaxPollPeriodCycles);
  }

  /// Returns how long the latest reply has waited in queues or a poll can wait for admission, up to a limit.
  [[nodiscard]] std::int64_t get_queueing_cycles() const { return std::max(period_cycles_, min_period_cycles_) - 1; }

  /// Returns whether a poll may be sent, and if so, counts it as sent. `min_period_cycles` applies before any reply has
  /// shown a delay.
  [[nodiscard]] bool admit_poll(std::int64_t now, std::int64_t min_period_cycles) {
    min_period_cycles_ = std::min(min_period_cycles, kMaxPollPeriodCycles);
    if (now - last_poll_number_ <= get_queueing_cycles()) return false;
    // After a longer gap, the measured delay is out of date.
    if (now - last_poll_number_ > kMaxPollPeriodCycles) period_cycles_ = 1;
    last_poll_number_ = now;
    return true;
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(period_cycles_, min_period_cycles_, last_poll_number_, answered_poll_number_);
  }

 private:
  std::int64_t max_idle_delay_cycles_;
  std::int64_t period_cycles_ = 1;
  std::int64_t min_period_cycles_ = 1;
  std::int64_t last_poll_number_ = 0;
  std::int64_t answered_poll_number_ = 0;
};

}  // namespace peerex
