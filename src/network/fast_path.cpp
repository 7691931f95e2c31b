#include "network/fast_path.h"

namespace peerex {
namespace {

/// After this test, emplace_back() compiles without a call.
bool is_at_capacity(const auto& items) { return items.data() + items.size() == items.data() + items.capacity(); }

}  // namespace

/// What a port would do with an express frame.
class FastPath::Departure {
 public:
  [[gnu::always_inline]] Departure(Port& port, TimeNs offer_time_ns, std::int64_t wire_bytes)
      : port_(port),
        wire_bytes_(wire_bytes),
        queue_delay_ns_(std::max<TimeNs>(port.busy_until_ns - offer_time_ns, 0)),
        residence_ns_(queue_delay_ns_ + port.rate.get_duration_ns(wire_bytes)),
        end_ns_(offer_time_ns + residence_ns_) {}

  [[nodiscard]] [[gnu::always_inline]] bool is_ordinary(const FastPath& path, const FrameProperties& frame) const {
    if (residence_ns_ <= port_.residence_limit_ns) [[likely]] {
      return true;
    }
    // The wait for a background frame is no backlog, and no queued frame can start while the port is busy.
    return queue_delay_ns_ < kMinTracedWaitNs &&
           std::min(residence_ns_, end_ns_ - port_.background_end_ns) <= port_.control_usage.max_backlog_ns &&
           (port_.is_plain() || (port_.mode == PortMode::kQueueing && queue_delay_ns_ > 0) ||
            (port_.mode == PortMode::kNoisy && path.passes_noise(port_, frame)));
  }
  [[nodiscard]] TimeNs get_arrival_time() const { return end_ns_ + port_.delay_ns; }

  [[gnu::always_inline]] void transmit_frame(LanCounters& counters, std::size_t port_id) const {
    port_.busy_until_ns = end_ns_;
    counters.count_short_control_delay(port_, port_id, wire_bytes_, queue_delay_ns_);
  }

 private:
  Port& port_;
  std::int64_t wire_bytes_;
  TimeNs queue_delay_ns_;
  TimeNs residence_ns_;
  TimeNs end_ns_;
};

[[gnu::noinline]] bool FastPath::passes_noise(const Port& port, const FrameProperties& frame) const {
  const std::uint64_t frame_key = get_control_frame_key(frame.publish_time_ns, ingress_.get_flow(frame));
  return noises_[&port - up_ports_].draw_effect(frame_key, /*payload_size=*/1).is_empty();
}

template <GroupKind Kind>
const Arrival* FastPath::forward_up(DeviceId switch_device, const Arrival* arrival, const Arrival* end) {
  constexpr bool kIsSource = Kind == GroupKind::kSources;
  Port* const ports = up_ports_;
  const FrameProperties* const frames = &ingress_.get_frames().get_frame(0);
  const TimeNs hold_end_ns = ingress_.get_control_hold_end();
  PortGroups& groups = ingress_.get_groups();
  const DeviceId receiver = kIsSource ? switch_device : ports[switch_device].receiver;
  PortGroup& down_group = groups.get_group(receiver, GroupKind::kDown);
  PortGroup& up_group = groups.get_group(receiver, GroupKind::kUp);
  for (; arrival != end; ++arrival) {
    const FrameProperties& frame = frames[arrival->frame_index];
    const DeviceId link = kIsSource ? arrival->ingress_link : switch_device;
    const Departure departure(ports[link], arrival->time_ns, frame.wire_bytes);
    const TimeNs time_ns = departure.get_arrival_time();
    const RouteHop& hop = frame.hops[arrival->hop_index];
    MeterBucket& bucket = frame.shaper_buckets[hop.switch_index];
    if (!frame.uses_fast_path || !departure.is_ordinary(*this, frame) || !bucket.is_full(time_ns) ||
        time_ns < hold_end_ns || (kIsSource && !frame.get_policer_bucket().is_full(time_ns))) [[unlikely]] {
      break;
    }
    departure.transmit_frame(counters_, link);
    bucket.consume_from_full(time_ns, frame.shaper_cost_ns);
    if constexpr (kIsSource) {
      const TimeNs policer_cost_ns = ingress_.get_profile(frame).policer_rate.get_duration_ns(frame.wire_bytes);
      frame.get_policer_bucket().consume_from_full(time_ns, policer_cost_ns);
      prefetch_for_write(frame.record);
    }
    if (arrival->hop_index <= frame.branch_hop_index) {
      groups.add_arrival(down_group, {time_ns, arrival->frame_index, arrival->hop_index, link});
    }
    if (hop.parent_hop_index != kNoHop)
      groups.add_arrival(up_group, {time_ns, arrival->frame_index, hop.parent_hop_index, link});
  }
  return arrival;
}

template const Arrival* FastPath::forward_up<GroupKind::kSources>(DeviceId, const Arrival*, const Arrival*);
template const Arrival* FastPath::forward_up<GroupKind::kUp>(DeviceId, const Arrival*, const Arrival*);

[[gnu::always_inline]] inline const RouteHop* FastPath::forward_frame_down(const FrameProperties& frame,
                                                                           std::size_t ingress_link,
                                                                           const RouteHop* hop, const RouteHop* end,
                                                                           TimeNs limit_ns,
                                                                           std::vector<Delivery>& deliveries) {
  Port* const ports = down_ports_;
  LanCounters& counters = counters_;
  const std::int64_t wire_bytes = frame.wire_bytes;
  const TimeNs latency_limit_ns = counters.get_short_latency_limit(frame.stream);
  while (hop != end) {
    std::size_t device = hop->device;
    if (device == ingress_link) {
      hop = frame.hops + hop->end_hop_index;
      continue;
    }
    TimeNs time_ns = offer_times_ns_[frame.hops[hop->parent_hop_index].device];
    for (; hop->is_switch(); device = (++hop)->device) {
      const Departure departure(ports[device], time_ns, wire_bytes);
      if (!departure.is_ordinary(*this, frame)) [[unlikely]] {
        return hop;
      }
      time_ns = departure.get_arrival_time();
      MeterBucket& bucket = frame.shaper_buckets[hop->switch_index];
      if (!bucket.is_full(time_ns) || time_ns >= limit_ns || time_ns >= down_groups_[device].earliest_time_ns)
          [[unlikely]] {
        return hop;
      }
      departure.transmit_frame(counters, first_down_port_ + device);
      bucket.consume_from_full(time_ns, frame.shaper_cost_ns);
      offer_times_ns_[device] = time_ns;
    }
    Port& port = ports[device];
    const Departure departure(port, time_ns, wire_bytes);
    if (!departure.is_ordinary(*this, frame)) [[unlikely]] {
      return hop;
    }
    const TimeNs latency_ns = departure.get_arrival_time() - frame.publish_time_ns;
    if (latency_ns > latency_limit_ns) [[unlikely]] {
      return hop;
    }
    if (frame.record != nullptr && !port.is_bundle()) [[likely]] {
      departure.transmit_frame(counters, first_down_port_ + device);
      counters.count_short_latency(TrafficClass::kControl, latency_ns, 1);
      frame.record->set_latencies(port.role_index, 1, latency_ns);
      ++hop;
      continue;
    }
    if (port.has_receiver(ingress_link) || is_at_capacity(deliveries)) [[unlikely]] {
      return hop;
    }
    departure.transmit_frame(counters, first_down_port_ + device);
    counters.count_short_latency(TrafficClass::kControl, latency_ns, port.receiver_count);
    if (frame.record != nullptr) {
      frame.record->set_latencies(port.role_index, port.receiver_count, latency_ns);
    } else {
      deliveries.emplace_back(frame.packet, frame.publish_time_ns + latency_ns, port.receiver).receiver_count =
          port.receiver_count;
    }
    hop = frame.hops + hop->end_hop_index;
  }
  return end;
}

FastPath::Cursor FastPath::forward_down(Cursor cursor, const Arrival* end, TimeNs limit_ns,
                                        std::vector<Delivery>& deliveries) {
  const FrameProperties* const frames = &ingress_.get_frames().get_frame(0);
  const TimeNs hold_end_ns = ingress_.get_control_hold_end();
  for (auto [arrival, hop] = cursor; arrival != end; ++arrival, hop = nullptr) {
    const FrameProperties& frame = frames[arrival->frame_index];
    const RouteHop* const switch_hop = frame.hops + arrival->hop_index;
    if (hop == nullptr) {
      offer_times_ns_[switch_hop->device] = arrival->time_ns;
      hop = switch_hop + 1;
    }
    if (!frame.uses_fast_path || arrival->time_ns < hold_end_ns) [[unlikely]] {
      return {arrival, hop};
    }
    const RouteHop* const end_hop = frame.hops + switch_hop->end_hop_index;
    hop = forward_frame_down(frame, arrival->ingress_link, hop, end_hop, limit_ns, deliveries);
    if (hop != end_hop) [[unlikely]] {
      return {arrival, hop};
    }
  }
  return {end, nullptr};
}

}  // namespace peerex
