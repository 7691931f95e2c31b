#pragma once

#include <algorithm>
#include <vector>

#include "network/lan.h"

namespace peerex {

/// One copy of a packet inside the LAN. It repeats the fields that every hop needs, to avoid loading the packet.
struct TransitFrame {
  /// When the frame is offered to its next egress ports.
  TimeNs time_ns = 0;
  const Packet* packet = nullptr;
  FlowId flow = 0;
  std::uint16_t wire_bytes = 0;
  NodeId destination = kNoNode;
  std::uint16_t corrupt_bit_index = 0;
  /// Index, within the flow's route, of the switch that holds the frame or, in a port, of the one that receives it.
  std::uint16_t hop_index = 0;
  /// The link on which the frame arrived; at the source, the source's link.
  DeviceId ingress_link = kNoDevice;
  TrafficClass traffic_class = TrafficClass::kControl;
  bool is_corrupt = false;
  /// A babbling port generated the frame.
  bool is_babble = false;
  /// A noisy link generated the frame.
  bool is_duplicate = false;

  [[nodiscard]] bool is_copy() const { return is_babble || is_duplicate; }
  [[nodiscard]] std::size_t get_class_index() const { return static_cast<std::size_t>(traffic_class); }
  [[nodiscard]] Delivery make_delivery(DeviceId receiver, TimeNs arrival_time_ns) const {
    return {packet, arrival_time_ns, receiver, traffic_class, is_corrupt, corrupt_bit_index, is_copy()};
  }
};

using FrameVisitor = std::function<void(const TransitFrame&)>;

/// The frames bound for one group of egress ports. They are added as a few ascending runs, one per ingress link.
class ArrivalList {
 public:
  TransitFrame& add_frame(const TransitFrame& frame) { return frames_.emplace_back(frame); }

  /// Removes each frame with time_ns < limit_ns and passes it to `consume`, ordered by time, then by ingress link,
  /// then by insertion. `consume` must not add to this list. O(frames * log(runs)).
  template <typename Consumer>
  void consume_frames(TimeNs limit_ns, std::vector<TransitFrame>& scratch, Consumer consume) {
    if (frames_.empty()) return;
    sort_frames(scratch);
    auto frame = frames_.begin();
    for (const auto end = frames_.end(); frame != end && frame->time_ns < limit_ns; ++frame) consume(*frame);
    frames_.erase(frames_.begin(), frame);
  }

  void remove_frames_from(DeviceId ingress_link) {
    std::erase_if(frames_, [&](const TransitFrame& frame) { return frame.ingress_link == ingress_link; });
  }
  void clear() { frames_.clear(); }
  void visit_frames(const FrameVisitor& visit) const { std::ranges::for_each(frames_, std::cref(visit)); }

 private:
  void sort_frames(std::vector<TransitFrame>& scratch);

  std::vector<TransitFrame> frames_;
};

}  // namespace peerex
