#pragma once

#include <array>
#include <memory>
#include <vector>

#include "network/lan.h"

namespace peerex {

/// A node's receive queues: for each LAN, one for control frames and one for the other classes.
/// A step gets the oldest frames up to each queue's capacity; the remainder that had arrived by then is lost.
class Inbox {
 public:
  /// Unless `copy_payload` is set, the packet must stay valid until a step has consumed it or copy_payloads() is
  /// called.
  void add_delivery(const Delivery& delivery, LanId lan, bool copy_payload);

  /// Appends the frames of a step that latches at latch_ns. They stay valid until the next call that changes the inbox.
  void collect_frames(TimeNs latch_ns, std::vector<ReceivedFrame>& frames) const;
  /// Removes what a step that latched at latch_ns received or lost.
  void consume_frames(TimeNs latch_ns);

  /// Makes the inbox independent of the packets.
  void copy_payloads();
  /// For a node that runs no step before now_ns: frees the frames that its next step would lose.
  void discard_overflow(TimeNs now_ns);
  void discard_before(TimeNs time_ns);

 private:
  struct Entry {
    TimeNs arrival_time_ns;
    const std::byte* data;
    std::uint16_t size;
    TrafficClass traffic_class;
    std::unique_ptr<std::byte[]> copy;

    void copy_payload();
  };
  using Queue = std::vector<Entry>;

  /// The control queues of LANs A and B, then the background queues. Each is sorted by arrival time and class.
  std::array<Queue, 2 * kLanCount> queues_;
};

}  // namespace peerex
