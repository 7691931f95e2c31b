#pragma once

#include <array>
#include <memory>
#include <vector>

#include "config/schedule.h"
#include "network/lan.h"

namespace peerex {

/// A node's receive queues: for each LAN, one for control frames and one for the other classes.
/// A step gets frames up to each queue's capacity, by class and then by age. The others that had arrived are lost.
class Inbox {
 public:
  /// Promises that the next step latches no sooner than time_ns and consumes the frames while their packets are valid,
  /// unless copy_payloads() is called first.
  void set_due_time(TimeNs time_ns) { due_time_ns_ = time_ns; }

  /// The fast path for an intact control frame. Returns false if the caller must use add_delivery().
  [[nodiscard]] bool add_if_due(const Delivery& delivery, std::size_t receiver_index, LanId lan) {
    const std::uint8_t count = due_counts_[lan];
    if (delivery.get_arrival_time_ns(receiver_index) > due_time_ns_ || count == kMaxDueFrames ||
        (occupied_queues_ >> lan & 1))
      return false;
    due_frames_[count][lan] = delivery.packet;
    due_counts_[lan] = count + 1;
    return true;
  }

  /// Unless `copy_payload` is set, the packet must stay valid until a step has consumed it or copy_payloads() is
  /// called.
  void add_delivery(const Delivery& delivery, LanId lan, bool copy_payload);

  /// Returns the frames of a step that latches at latch_ns, in `buffer`. They are valid until the inbox changes.
  [[nodiscard]] std::span<const ReceivedFrame> collect_frames(TimeNs latch_ns,
                                                              std::vector<ReceivedFrame>& buffer) const;

  /// Removes what a step that latched at latch_ns received or lost.
  void consume_frames(TimeNs latch_ns) {
    due_counts_ = {};
    if (occupied_queues_ != 0) discard_arrived(latch_ns, latch_ns - kBackgroundPollLeadNs);
  }

  /// Makes the inbox independent of the packets.
  void copy_payloads();
  /// For a node that runs no step before now_ns: frees the frames that its next step would lose.
  void discard_overflow(TimeNs now_ns);
  void discard_before(TimeNs time_ns) { discard_arrived(time_ns - 1, time_ns - 1); }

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

  static constexpr std::size_t kMaxDueFrames = 16;

  void discard_arrived(TimeNs control_time_ns, TimeNs background_time_ns);

  TimeNs due_time_ns_ = -kNever;
  std::array<std::uint8_t, kLanCount> due_counts_{};
  /// Bit n: queues_[n] is not empty.
  std::uint8_t occupied_queues_ = 0;
  /// The first entries of each control queue, which the next step certainly receives.
  std::array<std::array<const Packet*, kLanCount>, kMaxDueFrames> due_frames_{};
  /// The control queues of LANs A and B, then the background queues. Each is sorted by arrival time and class.
  std::array<Queue, 2 * kLanCount> queues_;
};

}  // namespace peerex
