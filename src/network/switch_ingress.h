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

/// One value for each port group of a LAN.
template <typename Value>
class PortGroupTable {
 public:
  PortGroupTable(const LanTopology& topology, std::size_t node_count) : node_count_(node_count) {
    for (std::vector<Value>& entries : entries_) entries.resize(topology.devices.size());
  }

  [[nodiscard]] Value& get_entry(DeviceId switch_device, PortGroup group) {
    return entries_[static_cast<std::size_t>(group)][switch_device];
  }
  /// `table` can be const or not.
  static void visit_entries(auto& table, const auto& visit) {
    for (auto& entries : table.entries_) {
      for (auto& entry : std::span(entries).subspan(table.node_count_)) visit(entry);
    }
  }

 private:
  std::size_t node_count_;
  /// The unused entries of the nodes save a subtraction in each lookup.
  std::array<std::vector<Value>, kPortGroupCount> entries_;
};

/// The receiving half of every switch of a LAN: it polices and shapes each arriving frame, and adds it to the arrival
/// lists of the port groups that forward it.
class SwitchIngress {
 public:
  SwitchIngress(const PlantConfig& plant, const FlowTable& flows, LanId lan, const PortBundles& bundles,
                LanCounters& counters);

  [[nodiscard]] ArrivalList& get_arrivals(DeviceId switch_device, PortGroup group) {
    return arrivals_.get_entry(switch_device, group);
  }

  [[nodiscard]] LanStreamId get_stream_id(FlowId flow) const { return stream_ids_[flow]; }
  void prefetch_stream(LanStreamId stream) const { __builtin_prefetch(&streams_[stream]); }
  /// Adds a published packet to the arrivals of its source's port, and returns that port and the packet's class.
  std::pair<PortId, TrafficClass> add_packet(const PacketDescriptor& packet) {
    const FrameEnvelope& envelope = packet.envelope;
    const FrameIndex frame_index =
        add_frame({.packet = packet.packet,
                   .publish_time_ns = packet.publish_time_ns,
                   .wire_bytes = static_cast<std::uint16_t>(envelope.size + frame_overhead_bytes_),
                   .destination = envelope.destination,
                   .is_retransmission = envelope.is_retransmission});
    FrameProperties& frame = frames_[frame_index];
    const std::uint16_t hop_index = route_frame(frame, envelope.flow);
    frame.traffic_class = profiles_[frame.profile_index].traffic_class;
    __builtin_prefetch(frame.shaper_buckets);
    __builtin_prefetch(frame.hops);
    __builtin_prefetch(frame.hops + hop_index);
    const Stream& stream = streams_[frame.stream];
    get_arrivals(stream.source_switch, PortGroup::kSources)
        .add_arrival({packet.publish_time_ns + envelope.shaper_delay_ns + stack_delay_ns_, frame_index, hop_index,
                      stream.source});
    return {get_up_port(stream.source), frame.traffic_class};
  }

  /// Sets the route and the meters of a frame of `flow`, and returns the hop index of its source's switch.
  std::uint16_t route_frame(FrameProperties& frame, FlowId flow) {
    frame.stream = stream_ids_[flow];
    const Stream& stream = streams_[frame.stream];
    const StreamProfile& profile = profiles_[stream.profile_index];
    frame.hops = forwarding_.get_hops(stream.first_hop).data();
    frame.shaper_buckets = &buckets_[stream.first_shaper_bucket];
    frame.shaper_cost_ns = profile.shaper_rate.get_duration_ns(frame.wire_bytes);
    frame.shaper_capacity_ns = profile.shaper_capacity_ns;
    frame.route_includes_source = profile.route_includes_source;
    frame.profile_index = stream.profile_index;
    return stream.source_hop_index;
  }

  /// The result is valid until compact_frames().
  [[nodiscard]] const FrameProperties& get_frame(FrameIndex index) const { return frames_[index]; }
  /// Stores a frame so that arrivals can refer to it.
  [[gnu::always_inline]] FrameIndex add_frame(const FrameProperties& frame) {
    if (frame_count_ == frames_.size()) [[unlikely]] {
      grow_frames();
    }
    frames_[frame_count_] = frame;
    return frame_count_++;
  }
  /// Frees the frames to which no arrival refers, and moves the others. Amortised O(1) per frame.
  void compact_frames();

  /// Accepts a frame that `port` sent to the switch that has `hop_index` in the frame's route. `time_ns` includes the
  /// switch delay, and ascends for each port.
  [[gnu::always_inline]] void receive_frame(PortGroup sender_group, PortId port, const FrameOffer& offer,
                                            std::uint16_t hop_index, TimeNs time_ns) {
    const FrameProperties& frame = offer.frame;
    const RouteHop* const hop = frame.hops + hop_index;
    if (sender_group == PortGroup::kSources && !police_frame(port, offer, time_ns)) return;
    if (!shape_frame(port, offer, *hop, time_ns)) return;
    if (sender_group == PortGroup::kDown) {
      return get_arrivals(hop->device, PortGroup::kDown)
          .add_arrival({time_ns, offer.frame_index, hop_index, hop->device});
    }
    bool goes_up = hop->parent_hop_index != kNoHop;
    // The frame goes down if the switch has a child in the route other than the sender.
    bool goes_down =
        hop->end_hop_index !=
        (sender_group == PortGroup::kUp ? hop[1].end_hop_index : hop_index + 1 + int{frame.route_includes_source});
    if (offer.is_unicast()) {
      goes_down = find_child_towards(hop->device, frame.destination) != kNoDevice;
      goes_up = goes_up && !goes_down;
    }
    const auto link = static_cast<DeviceId>(port);
    if (goes_down)
      get_arrivals(hop->device, PortGroup::kDown).add_arrival({time_ns, offer.frame_index, hop_index, link});
    if (goes_up) {
      get_arrivals(hop->device, PortGroup::kUp).add_arrival({time_ns, offer.frame_index, hop->parent_hop_index, link});
    }
  }

  /// Advances time_ns to the frame's eligibility time at the switch of `hop`: the first instant at which it conforms to
  /// its token bucket and follows every earlier frame of its shaper group (same ingress port and class). Returns false,
  /// and only counts a drop, if that wait exceeds the maximum residence time.
  [[gnu::always_inline]] bool shape_frame(PortId port, const FrameOffer& offer, const RouteHop& hop, TimeNs& time_ns) {
    // Duplicates bypass the meters: they exist to test the receivers, and must not displace the originals.
    if (offer.is_duplicate()) return true;
    const FrameProperties& frame = offer.frame;
    MeterBucket& bucket = frame.shaper_buckets[hop.switch_index];
    TimeNs& group_time_ns = group_eligibility_times_ns_[get_class_index(offer.get_class())][port];
    const TimeNs conformance_time_ns = bucket.get_conformance_time(frame.shaper_cost_ns);
    if (time_ns < group_time_ns || time_ns < conformance_time_ns) [[unlikely]] {
      const TimeNs eligibility_time_ns = std::max(group_time_ns, conformance_time_ns);
      if (eligibility_time_ns - time_ns > max_residences_ns_[get_class_index(offer.get_class())]) {
        counters_.count_drop(port, frame, DropReason::kMaxResidence);
        return false;
      }
      time_ns = eligibility_time_ns;
    }
    bucket.consume_tokens(time_ns, frame.shaper_cost_ns, frame.shaper_capacity_ns);
    group_time_ns = time_ns;
    return true;
  }

  /// Returns the index of the child to which the switch of a down arrival forwards its unicast frame, or kNoHop.
  [[nodiscard]] std::uint16_t find_unicast_hop(const FrameProperties& frame, const Arrival& arrival) const;

  /// Discards the frames that the switch holds, and refills its token buckets.
  void reset_switch(DeviceId switch_device);
  template <typename Visitor>
  void visit_frames(const Visitor& visit) const {
    ArrivalTable::visit_entries(arrivals_, [&](const ArrivalList& list) {
      for (const Arrival& arrival : list.get_arrivals()) visit(frames_[arrival.frame_index]);
    });
  }

 private:
  using ArrivalTable = PortGroupTable<ArrivalList>;

  /// What the data path needs of a Flow.
  struct Stream {
    std::uint32_t first_hop = 0;
    /// An index into buckets_. The bucket of the flow's policer precedes it.
    std::uint32_t first_shaper_bucket = 0;
    std::uint16_t profile_index = 0;
    std::uint16_t source_hop_index = 0;
    NodeId source = kNoNode;
    DeviceId source_switch = kNoDevice;
  };

  /// The constants that many streams have in common.
  struct StreamProfile {
    WireRate shaper_rate;
    TimeNs shaper_capacity_ns = 0;
    WireRate policer_rate;
    TimeNs policer_capacity_ns = 0;
    int max_frame_bytes = 0;
    TrafficClass traffic_class = TrafficClass::kControl;
    bool route_includes_source = false;

    auto operator<=>(const StreamProfile&) const = default;
  };

  /// Returns false, and counts a drop, unless the frame has its stream's priority, and is within its maximum size and
  /// its token bucket.
  [[gnu::always_inline]] bool police_frame(PortId port, const FrameOffer& offer, TimeNs time_ns) {
    if (!has_policing_ || offer.is_duplicate()) [[unlikely]] {
      return true;
    }
    const FrameProperties& frame = offer.frame;
    const StreamProfile& profile = profiles_[frame.profile_index];
    MeterBucket& bucket = frame.shaper_buckets[-1];
    const TimeNs cost_ns = profile.policer_rate.get_duration_ns(frame.wire_bytes);
    if (offer.get_class() != profile.traffic_class || frame.wire_bytes > profile.max_frame_bytes ||
        time_ns < bucket.get_conformance_time(cost_ns)) [[unlikely]] {
      counters_.count_drop(port, frame, DropReason::kPoliced);
      return false;
    }
    bucket.consume_tokens(time_ns, cost_ns, profile.policer_capacity_ns);
    return true;
  }

  void grow_frames();
  /// Returns the child of `switch_device` whose subtree contains `node`, or kNoDevice.
  [[nodiscard]] DeviceId find_child_towards(DeviceId switch_device, NodeId node) const;

  const LanTopology& topology_;
  LanCounters& counters_;
  ForwardingTable forwarding_;
  unsigned node_count_;
  int frame_overhead_bytes_;
  TimeNs stack_delay_ns_;
  bool has_policing_;
  std::array<TimeNs, kTrafficClassCount> max_residences_ns_{};
  /// Indexed by FlowId.
  std::vector<LanStreamId> stream_ids_;
  std::vector<Stream> streams_;
  std::vector<StreamProfile> profiles_;
  std::vector<MeterBucket> buckets_;
  /// Indexed by class, then by the port that sends to the switch.
  std::array<std::vector<TimeNs>, kTrafficClassCount> group_eligibility_times_ns_;
  ArrivalTable arrivals_;
  /// The first frame_count_ are in use.
  std::vector<FrameProperties> frames_;
  FrameIndex frame_count_ = 0;
  /// Outgrown buffers of frames_, to which results of get_frame() can still refer.
  std::vector<std::vector<FrameProperties>> retired_frames_;
  /// Those that the last compaction kept.
  std::vector<FrameProperties> surviving_frames_;
};

/// Returns for each flow how much earlier than its token bucket allows the policer accepts a frame. The source's own
/// port and clock add that much jitter after the source shaper, so a stricter policer would drop conforming traffic.
[[nodiscard]] std::vector<TimeNs> compute_policer_tolerances(const PlantConfig& plant, const FlowTable& flows,
                                                             LanId lan);

}  // namespace peerex
