#pragma once

#include <array>
#include <memory>
#include <vector>

#include "config/schedule.h"
#include "nodes/interface/node.h"
#include "simulator/engine/due_frames.h"

namespace peerex {

/// A node's receive queues: for each LAN, one for control frames and one for the other classes.
/// A step gets frames up to each queue's capacity, by class and then by age. The others that had arrived are lost.
class Inbox {
 public:
  static constexpr std::size_t kMaxFrameCount = kMaxControlFramesPerStep + kMaxBackgroundFramesPerStep;

  /// Must be called first. `due_frames` holds the first entries of the control queues, and outlives the inbox's use.
  void attach_due_frames(DueFrames& due_frames, std::uint8_t role_index, TimeNs background_poll_ns) {
    background_poll_ns_ = background_poll_ns;
    due_frames_ = &due_frames;
    role_index_ = role_index;
  }
  [[nodiscard]] const DueFrames& get_due_frames() const { return *due_frames_; }

  /// Promises that the next step latches no sooner than time_ns and consumes the frames while their packets are valid,
  /// unless copy_payloads() is called first.
  void set_due_time(TimeNs time_ns) {
    // A due frame must not overtake a queued one.
    due_frames_->set_due_time(role_index_, (occupied_queues_ & kBothLans) != 0 ? -kNever : time_ns);
  }

  /// Unless `copy_payload` is set, the packet must stay valid until a step has consumed it or copy_payloads() is
  /// called.
  void add_delivery(const Delivery& delivery, LanId lan, bool copy_payload);

  void prefetch_background_end(LanId lan) const { prefetch_for_write(std::to_address(queues_[kLanCount + lan].end())); }
  void prefetch_queues() const {
    for (std::size_t index = 0; occupied_queues_ >> index != 0; ++index)
      prefetch_bytes(std::as_bytes(std::span(queues_[index])));
  }

  /// Returns the frames of a step that latches at latch_ns, in `buffer`, which has room for kMaxFrameCount. They are
  /// valid until the inbox changes.
  [[nodiscard]] std::span<const ReceivedFrame> collect_frames(TimeNs latch_ns, ReceivedFrame* buffer) const;

  /// Removes what a step that latched at latch_ns received or lost.
  void consume_frames(TimeNs latch_ns) {
    due_frames_->consume_frames(role_index_);
    if (occupied_queues_ != 0) discard_arrived(latch_ns, latch_ns - background_poll_ns_);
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

  [[nodiscard]] TimeNs get_poll_time_ns(std::size_t queue_index, TimeNs latch_ns) const {
    return queue_index < kLanCount ? latch_ns : latch_ns - background_poll_ns_;
  }
  ReceivedFrame* collect_queued_frames(std::size_t index, TimeNs latch_ns, std::ptrdiff_t due_count,
                                       ReceivedFrame* next) const;
  void discard_arrived(TimeNs control_time_ns, TimeNs background_time_ns);

  DueFrames* due_frames_ = nullptr;
  TimeNs background_poll_ns_ = 0;
  std::uint8_t role_index_ = 0;
  /// Bit n: queues_[n] is not empty.
  std::uint8_t occupied_queues_ = 0;
  /// The control queues of LANs A and B, then the background queues. Each is sorted by arrival time and class.
  std::array<Queue, 2 * kLanCount> queues_;
};

}  // namespace peerex
