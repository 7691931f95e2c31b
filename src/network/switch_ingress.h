#pragma once

#include <array>
#include <vector>

#include "network/counters.h"
#include "network/forwarding_table.h"
#include "network/meter_bucket.h"

namespace peerex {

/// The ports at a switch form three groups. Each group's traffic comes only from groups earlier in the sweep.
enum class PortGroup : std::uint8_t {
  kSources,  ///< The up ports of the attached nodes.
  kUp,       ///< The switch's port to its parent.
  kDown,     ///< The switch's ports to its children.
};
inline constexpr std::size_t kPortGroupCount = 3;

/// The receiving half of every switch of a LAN: it polices and shapes each arriving frame, and adds it to the arrival
/// lists of the port groups that forward it.
class SwitchIngress {
 public:
  SwitchIngress(const PlantConfig& plant, const FlowTable& flows, LanId lan, LanCounters& counters);

  [[nodiscard]] std::size_t get_group_count() const { return arrivals_.size(); }
  [[nodiscard]] std::size_t get_group_index(DeviceId switch_device, PortGroup group) const {
    return (switch_device - node_count_) * kPortGroupCount + static_cast<std::size_t>(group);
  }
  [[nodiscard]] ArrivalList& get_arrivals(DeviceId switch_device, PortGroup group) {
    return arrivals_[get_group_index(switch_device, group)];
  }

  /// Adds a published packet to the arrivals of its source's port.
  const TransitFrame& add_packet(const Packet& packet, LanStreamId stream_id);
  void prefetch_route(const TransitFrame& frame) const {
    const Route& route = streams_[frame.stream].route;
    __builtin_prefetch(forwarding_.get_branches(forwarding_.get_hop(route, 0)).data());
    __builtin_prefetch(forwarding_.get_branches(forwarding_.get_hop(route, route.hop_count - 1)).data());
  }
  [[nodiscard]] LanStreamId get_stream_id(FlowId flow) const { return stream_ids_[flow]; }

  /// Accepts a frame that `port` sent to `switch_device`, which has `hop_index` in the frame's route. `time_ns`
  /// includes the switch delay, and ascends for each port and class.
  [[gnu::always_inline]] void receive_frame(PortGroup sender_group, PortId port, DeviceId switch_device,
                                            const FrameOffer& offer, std::uint16_t hop_index, TimeNs time_ns) {
    const TransitFrame& frame = offer.frame;
    Stream& stream = streams_[frame.stream];
    // Duplicates bypass the meters: they exist to test the receivers, and must not displace the originals.
    if (!frame.is_duplicate) [[likely]] {
      if (sender_group == PortGroup::kSources && has_policing_ && !police_frame(stream, offer, time_ns)) [[unlikely]] {
        return counters_.count_drop(port, frame, DropReason::kPoliced);
      }
      if (has_asynchronous_shaping_ && !shape_frame(stream, port, offer, hop_index, time_ns)) [[unlikely]] {
        return counters_.count_drop(port, frame, DropReason::kMaxResidence);
      }
    }
    if (sender_group == PortGroup::kDown) {
      return get_arrivals(switch_device, PortGroup::kDown).add_frame(frame, time_ns, hop_index, switch_device);
    }
    const auto link = static_cast<DeviceId>(port);
    const RouteHop& hop = forwarding_.get_hop(stream.route, hop_index);
    bool goes_up = hop.parent_hop_index != kNoHop;
    const bool has_ingress_branch = sender_group == PortGroup::kUp || stream.route.has_source_branch;
    bool goes_down = hop.branch_count > (has_ingress_branch ? 1 : 0);
    if (frame.destination != kNoNode) [[unlikely]] {
      goes_down = find_child_towards(switch_device, frame.destination) != kNoDevice;
      goes_up = goes_up && !goes_down;
    }
    if (goes_up) get_arrivals(switch_device, PortGroup::kUp).add_frame(frame, time_ns, hop.parent_hop_index, link);
    if (goes_down) get_arrivals(switch_device, PortGroup::kDown).add_frame(frame, time_ns, hop_index, link);
  }

  [[nodiscard]] std::uint16_t get_source_hop_index(LanStreamId stream) const {
    return streams_[stream].route.source_hop_index;
  }

  /// Returns the children to which the frame's switch forwards it. They can include the frame's ingress link.
  [[nodiscard]] std::span<const RouteBranch> get_branches(const TransitFrame& frame) const {
    const RouteHop& hop = forwarding_.get_hop(streams_[frame.stream].route, frame.hop_index);
    return frame.destination == kNoNode ? forwarding_.get_branches(hop) : find_branch_towards(hop, frame.destination);
  }

  /// Discards the frames that the switch holds, and refills its token buckets.
  void reset_switch(DeviceId switch_device);
  template <typename Visitor>
  void visit_frames(const Visitor& visit) const {
    for (const ArrivalList& arrivals : arrivals_) std::ranges::for_each(arrivals.get_frames(), std::cref(visit));
  }

 private:
  /// What the data path needs of a Flow, in one cache line.
  struct alignas(64) Stream {
    Route route;
    std::uint32_t first_shaper_bucket = 0;
    WireRate committed_rate;
    TimeNs shaper_capacity_ns = 0;
    TimeNs policer_capacity_ns = 0;
    MeterBucket policer_bucket;
    int max_frame_bytes = 0;
    NodeId source = kNoNode;
    DeviceId source_switch = kNoDevice;
    TrafficClass traffic_class = TrafficClass::kControl;
  };

  /// Returns true if the frame has its stream's priority, and is within its maximum size and its token bucket.
  [[gnu::always_inline]] static bool police_frame(Stream& stream, const FrameOffer& offer, TimeNs time_ns) {
    const TimeNs cost_ns = stream.committed_rate.get_duration_ns(offer.wire_bytes);
    if (offer.traffic_class != stream.traffic_class || offer.wire_bytes > stream.max_frame_bytes ||
        time_ns < stream.policer_bucket.get_conformance_time(cost_ns)) {
      return false;
    }
    stream.policer_bucket.consume_tokens(time_ns, cost_ns, stream.policer_capacity_ns);
    return true;
  }

  /// Advances time_ns to the frame's eligibility time: the first instant at which it conforms to its token bucket and
  /// follows every earlier frame of its shaper group (same ingress port and class). Returns false, and changes
  /// nothing, if that wait exceeds the maximum residence time.
  [[gnu::always_inline]] bool shape_frame(const Stream& stream, PortId port, const FrameOffer& offer,
                                          std::uint16_t hop_index, TimeNs& time_ns) {
    MeterBucket& bucket = shaper_buckets_[stream.first_shaper_bucket + hop_index];
    TimeNs& group_time_ns = group_eligibility_times_ns_[get_class_index(offer.traffic_class)][port];
    const TimeNs cost_ns = stream.committed_rate.get_duration_ns(offer.wire_bytes);
    const TimeNs eligibility_time_ns = std::max(group_time_ns, bucket.get_conformance_time(cost_ns));
    if (eligibility_time_ns > time_ns) [[unlikely]] {
      if (eligibility_time_ns - time_ns > max_residences_ns_[get_class_index(offer.traffic_class)]) return false;
      time_ns = eligibility_time_ns;
    }
    bucket.consume_tokens(time_ns, cost_ns, stream.shaper_capacity_ns);
    group_time_ns = time_ns;
    return true;
  }

  /// Returns the child of `switch_device` whose subtree contains `node`, or kNoDevice.
  [[nodiscard]] DeviceId find_child_towards(DeviceId switch_device, NodeId node) const;
  /// Returns at most one branch.
  [[nodiscard]] std::span<const RouteBranch> find_branch_towards(const RouteHop& hop, NodeId node) const;

  const LanTopology& topology_;
  LanCounters& counters_;
  ForwardingTable forwarding_;
  unsigned node_count_;
  int frame_overhead_bytes_;
  TimeNs stack_delay_ns_;
  bool has_policing_;
  bool has_asynchronous_shaping_;
  std::array<TimeNs, kTrafficClassCount> max_residences_ns_{};
  /// Indexed by FlowId.
  std::vector<LanStreamId> stream_ids_;
  std::vector<Stream> streams_;
  /// One for each flow and each switch of its route.
  std::vector<MeterBucket> shaper_buckets_;
  /// Indexed by class, then by the port that sends to the switch.
  std::array<std::vector<TimeNs>, kTrafficClassCount> group_eligibility_times_ns_;
  std::vector<ArrivalList> arrivals_;
};

/// Returns for each flow how much earlier than its token bucket allows the policer accepts a frame. The source's own
/// port and clock add that much jitter after the source shaper, so a stricter policer would drop conforming traffic.
[[nodiscard]] std::vector<TimeNs> compute_policer_tolerances(const PlantConfig& plant, const FlowTable& flows,
                                                             LanId lan);

}  // namespace peerex
