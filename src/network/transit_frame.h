#pragma once

#include <algorithm>
#include <vector>

#include "network/lan.h"

namespace peerex {

/// A LAN's own number for a flow. Control flows come first, so that the state which every cycle touches is contiguous.
using LanStreamId = std::uint16_t;

/// Returns the flow of each LanStreamId: the control flows and then the others, both in table order.
[[nodiscard]] std::vector<FlowId> list_stream_flows(const FlowTable& flows);

/// One copy of a packet inside the LAN. It repeats the fields that every hop needs, to avoid loading the packet.
struct TransitFrame {
  /// When the frame is offered to its next egress ports.
  TimeNs time_ns = 0;
  const Packet* packet = nullptr;
  LanStreamId stream = 0;
  std::uint16_t wire_bytes = 0;
  NodeId destination = kNoNode;
  /// Index, within the flow's route, of the next switch; among the arrivals of down ports, of the present one.
  std::uint16_t hop_index = 0;
  /// The link on which the frame arrived; at the source, the source's link.
  DeviceId ingress_link = kNoDevice;
  TrafficClass traffic_class = TrafficClass::kControl;
  bool is_corrupt = false;
  std::uint16_t corrupt_bit_index = 0;
  /// A babbling port or a noisy link generated the frame.
  bool is_copy = false;
  /// A noisy link generated the frame.
  bool is_duplicate = false;

  [[nodiscard]] Delivery make_delivery(DeviceId receiver, TimeNs arrival_time_ns) const {
    return {packet, arrival_time_ns, receiver, traffic_class, is_corrupt, corrupt_bit_index, is_copy};
  }
};

/// A frame on the inlined path through a port. The repeated fields stay in registers, and a constant `is_express`
/// lets the compiler specialise that path.
struct FrameOffer {
  const TransitFrame& frame;
  /// The frame has strict priority over all others.
  bool is_express = false;
  TrafficClass traffic_class = is_express ? TrafficClass::kControl : frame.traffic_class;
  TimeNs time_ns = frame.time_ns;
  std::int64_t wire_bytes = frame.wire_bytes;
};

using FrameVisitor = std::function<void(const TransitFrame&)>;

/// The frames bound for one group of egress ports. They are added as a few ascending runs, one per ingress link.
class ArrivalList {
 public:
  const TransitFrame& add_frame(const TransitFrame& frame) { return frames_.emplace_back(frame); }

  /// Adds a copy of `frame` with the given fields replaced.
  [[gnu::always_inline]] void add_frame(const TransitFrame& frame, TimeNs time_ns, std::uint16_t hop_index,
                                        DeviceId ingress_link) {
    frames_.push_back(frame);
    TransitFrame& copy = frames_.back();
    copy.time_ns = time_ns;
    copy.hop_index = hop_index;
    copy.ingress_link = ingress_link;
  }

  /// Orders the frames by time, then by ingress link, then by insertion, and returns those with time_ns < limit_ns.
  /// O(frames * log(runs)).
  [[nodiscard]] std::span<const TransitFrame> sort_frames(TimeNs limit_ns, std::vector<TransitFrame>& scratch);
  void remove_first_frames(std::size_t count) {
    frames_.erase(frames_.begin(), frames_.begin() + static_cast<std::ptrdiff_t>(count));
  }
  void remove_frames_from(DeviceId ingress_link) {
    std::erase_if(frames_, [&](const TransitFrame& frame) { return frame.ingress_link == ingress_link; });
  }
  void clear() { frames_.clear(); }
  [[nodiscard]] const std::vector<TransitFrame>& get_frames() const { return frames_; }

 private:
  std::vector<TransitFrame> frames_;
};

}  // namespace peerex
