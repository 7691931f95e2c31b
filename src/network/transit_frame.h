#pragma once

#include <algorithm>
#include <vector>

#include "network/forwarding_table.h"
#include "network/lan.h"
#include "network/meter_bucket.h"

namespace peerex {

/// A LAN's own number for a flow. Control flows come first, so that the state which every cycle touches is contiguous.
using LanStreamId = std::uint16_t;

/// Returns the flow of each LanStreamId: the control flows and then the others, both in table order.
[[nodiscard]] std::vector<FlowId> list_stream_flows(const FlowTable& flows);

/// What the copies of a packet inside the LAN have in common, looked up once for all their hops.
struct FrameProperties {
  const Packet* packet = nullptr;
  TimeNs publish_time_ns = 0;
  /// The flow's route.
  const RouteHop* hops = nullptr;
  /// Indexed by RouteHop::switch_index. The policer's bucket precedes them.
  MeterBucket* shaper_buckets = nullptr;
  /// Both are 0 without asynchronous shaping, and then no shaper holds the frame.
  TimeNs shaper_cost_ns = 0;
  TimeNs shaper_capacity_ns = 0;
  LanStreamId stream = 0;
  TrafficClass traffic_class = TrafficClass::kControl;
  bool is_corrupt = false;
  std::uint16_t corrupt_bit_index = 0;
  /// A babbling port or a noisy link generated the frame.
  bool is_copy = false;
  /// A noisy link generated the frame.
  bool is_duplicate = false;
  std::uint16_t wire_bytes = 0;
  NodeId destination = kNoNode;
  bool is_retransmission = false;
  /// As in Route.
  bool route_includes_source = false;
  /// Identifies the limits that the policer enforces.
  std::uint16_t profile_index = 0;

  [[nodiscard]] Delivery make_delivery(DeviceId receiver, TimeNs arrival_time_ns,
                                       std::uint8_t receiver_count = 1) const {
    return {packet, arrival_time_ns, receiver, traffic_class, is_corrupt, corrupt_bit_index, is_copy, receiver_count};
  }
};

/// A frame that a port stores or modifies.
struct TransitFrame : FrameProperties {
  /// When the frame was offered to the port.
  TimeNs time_ns = 0;
  /// The index of the port's receiver within the route.
  std::uint16_t hop_index = 0;
};

/// An index into the frames of SwitchIngress.
using FrameIndex = std::uint32_t;

/// A frame on the inlined path through a port. Constant flags let the compiler specialise that path.
struct FrameOffer {
  const FrameProperties& frame;
  TimeNs time_ns = 0;
  /// The frame has strict priority over all others.
  bool is_express = false;
  /// The frame is known to be multicast, and not to be a copy.
  bool is_original_multicast = false;
  /// Must be set before the frame reaches a switch.
  FrameIndex frame_index = 0;

  [[nodiscard]] TrafficClass get_class() const { return is_express ? TrafficClass::kControl : frame.traffic_class; }
  [[nodiscard]] bool is_copy() const { return !is_original_multicast && frame.is_copy; }
  [[nodiscard]] bool is_duplicate() const { return !is_original_multicast && frame.is_duplicate; }
  [[nodiscard]] bool is_unicast() const { return !is_original_multicast && frame.destination != kNoNode; }
};

using FrameVisitor = std::function<void(const FrameProperties&)>;

/// A frame that waits to be offered to a group of egress ports.
struct Arrival {
  TimeNs time_ns;
  FrameIndex frame_index;
  /// Index, within the route, of the next switch; among the arrivals of down ports, of the present one.
  std::uint16_t hop_index;
  /// The link on which the frame arrived; at the source, the source's link.
  DeviceId ingress_link;
};

/// The arrivals of one group of egress ports. They are added as a few ascending runs, one per ingress link.
class ArrivalList {
 public:
  [[gnu::always_inline]] void add_arrival(const Arrival& arrival) {
    if (arrival.time_ns < earliest_time_ns_) earliest_time_ns_ = arrival.time_ns;
    // push_back() would take the address of `arrival`, and so force it out of the registers.
    arrivals_.emplace_back() = arrival;
  }

  /// Orders the arrivals by time, then by ingress link, then by insertion, and returns those with time_ns < limit_ns.
  /// O(arrivals * log(runs)).
  [[nodiscard]] std::span<const Arrival> sort_arrivals(TimeNs limit_ns, std::vector<Arrival>& scratch);
  /// Requires sorted arrivals.
  void remove_first_arrivals(std::size_t count) {
    arrivals_.erase(arrivals_.begin(), arrivals_.begin() + static_cast<std::ptrdiff_t>(count));
    earliest_time_ns_ = arrivals_.empty() ? kNever : arrivals_.front().time_ns;
  }
  void remove_arrivals_from(DeviceId ingress_link) {
    std::erase_if(arrivals_, [&](const Arrival& arrival) { return arrival.ingress_link == ingress_link; });
  }
  void clear() { arrivals_.clear(); }
  [[nodiscard]] std::span<const Arrival> get_arrivals() const { return arrivals_; }
  /// No arrival has an earlier time.
  [[nodiscard]] TimeNs get_earliest_time() const { return earliest_time_ns_; }

  /// Appends the frame of each arrival to new_frames, and makes the arrival refer to that.
  void relocate_frames(std::span<const FrameProperties> frames, std::vector<FrameProperties>& new_frames) {
    for (Arrival& arrival : arrivals_)
      new_frames.push_back(frames[std::exchange(arrival.frame_index, new_frames.size())]);
  }

 private:
  std::vector<Arrival> arrivals_;
  TimeNs earliest_time_ns_ = kNever;
};

}  // namespace peerex
