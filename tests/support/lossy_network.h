#pragma once

#include <map>

#include "cluster/agreement/quorum.h"
#include "core/random.h"

namespace peerex {

/// Loses, delays, reorders and repeats the messages of a seeded simulation of several hosts.
template <typename Message>
class LossyNetwork {
 public:
  explicit LossyNetwork(std::uint64_t seed) : random_(seed) {}

  /// `ratio` of the messages are lost, as many are repeated, and as many take up to `max_delay_ns` instead of 5 ms.
  void set_faults(double ratio, TimeNs max_delay_ns) {
    fault_ratio_ = ratio;
    max_delay_ns_ = max_delay_ns;
  }

  void send_message(HostId sender, HostId receiver, const Message& message, TimeNs now_ns) {
    if (draw_fault()) return;
    do {
      const TimeNs delay_ns = random_.draw_integer(1, draw_fault() ? max_delay_ns_ : 5 * kMillisecond);
      packets_.emplace(now_ns + delay_ns, Packet{sender, receiver, message});
    } while (draw_fault());
  }

  /// Calls receive(sender, receiver, message) for each message that is due.
  template <typename Function>
  void deliver_messages(TimeNs now_ns, const Function& receive) {
    while (!packets_.empty() && packets_.begin()->first <= now_ns) {
      const Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
      receive(packet.sender, packet.receiver, packet.message);
    }
  }

 private:
  struct Packet {
    HostId sender;
    HostId receiver;
    Message message;
  };

  bool draw_fault() { return random_.draw_real() < fault_ratio_; }

  Random random_;
  double fault_ratio_ = 0;
  TimeNs max_delay_ns_ = kSecond;
  std::multimap<TimeNs, Packet> packets_;
};

}  // namespace peerex
