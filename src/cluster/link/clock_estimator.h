#pragma once

#include <array>

#include "core/time.h"

namespace peerex {

/// Carried by every datagram. Each host uses its own monotonic clock.
struct PacketTimestamps {
  TimeNs send_ns = 0;
  /// The send_ns of the newest packet from the other end, or 0, and when it arrived.
  TimeNs echoed_send_ns = 0;
  TimeNs echoed_arrival_ns = 0;
};

/// The true offset is within round_trip_ns / 2 of offset_ns.
struct ClockSample {
  /// kNever before the first sample.
  TimeNs round_trip_ns = kNever;
  /// The peer's clock minus the local clock.
  TimeNs offset_ns = 0;
};

/// Estimates a peer's clock from four timestamps per exchange. Queueing only adds delay, so the exchange with the
/// shortest round trip is the most accurate. It is taken from the last two seconds, which limits the effect of drift.
class ClockEstimator {
 public:
  [[nodiscard]] PacketTimestamps make_timestamps(TimeNs now_ns) const { return {now_ns, peer_send_ns_, arrival_ns_}; }

  void add_timestamps(const PacketTimestamps& timestamps, TimeNs now_ns) {
    peer_send_ns_ = timestamps.send_ns;
    arrival_ns_ = now_ns;
    if (timestamps.echoed_send_ns == 0) return;
    const TimeNs outward_ns = timestamps.echoed_arrival_ns - timestamps.echoed_send_ns;
    const TimeNs return_ns = now_ns - timestamps.send_ns;
    const ClockSample sample{outward_ns + return_ns, (outward_ns - return_ns) / 2};
    if (now_ns >= interval_end_ns_) {
      interval_end_ns_ = now_ns + kSecond;
      best_samples_ = {sample, best_samples_[0]};
    }
    if (sample.round_trip_ns < best_samples_[0].round_trip_ns) best_samples_[0] = sample;
  }

  [[nodiscard]] ClockSample get_best_sample() const {
    return best_samples_[best_samples_[0].round_trip_ns <= best_samples_[1].round_trip_ns ? 0 : 1];
  }

 private:
  TimeNs peer_send_ns_ = 0;
  TimeNs arrival_ns_ = 0;
  TimeNs interval_end_ns_ = 0;
  /// Of this interval and of the previous one.
  std::array<ClockSample, 2> best_samples_;
};

}  // namespace peerex
