#include "network/egress_ports.h"

// The part of EgressPorts that takes frames from the switches' arrival lists and offers them to the ports.

namespace peerex {

void EgressPorts::sweep_ports(TimeNs limit_ns) {
  sweep_limit_ns_ = limit_ns;
  for (const DeviceId device : switches_) {
    sweep_group<PortGroup::kSources>(device, limit_ns);
    sweep_group<PortGroup::kUp>(device, limit_ns);
  }
  for (std::size_t index = switches_.size(); index-- > 0;) sweep_group<PortGroup::kDown>(switches_[index], limit_ns);
}

template <PortGroup Group>
[[gnu::always_inline]] inline void EgressPorts::sweep_group(DeviceId switch_device, TimeNs limit_ns) {
  if (ingress_.get_arrivals(switch_device, Group).get_earliest_time() < limit_ns) {
    forward_arrivals<Group>(switch_device, limit_ns);
  }
  std::vector<PortId>& ports = deferred_ports_.get_entry(switch_device, Group);
  if (!ports.empty()) flush_ports(ports, limit_ns);
}

template <PortGroup Group>
[[gnu::noinline]] void EgressPorts::forward_arrivals(DeviceId switch_device, TimeNs limit_ns) {
  ArrivalList& list = ingress_.get_arrivals(switch_device, Group);
  const std::span<const Arrival> arrivals = list.sort_arrivals(limit_ns, sort_scratch_);
  for (const Arrival& arrival : arrivals) {
    const FrameProperties& frame = ingress_.get_frame(arrival.frame_index);
    if (is_express(frame.traffic_class) && !frame.is_copy && frame.destination == kNoNode) [[likely]] {
      forward_frame<Group>(switch_device, arrival, {frame, arrival.time_ns, true, true, arrival.frame_index});
    } else {
      forward_frame<Group>(switch_device, arrival,
                           {frame, arrival.time_ns, is_express(frame.traffic_class), false, arrival.frame_index});
    }
  }
  list.remove_first_arrivals(arrivals.size());
}

template <PortGroup Group>
[[gnu::always_inline]] inline void EgressPorts::forward_frame(DeviceId switch_device, const Arrival& arrival,
                                                              const FrameOffer& offer) {
  if (Group != PortGroup::kDown) {
    const PortId port = get_up_port(Group == PortGroup::kUp ? switch_device : arrival.ingress_link);
    return offer_frame(Group, port, offer, arrival.hop_index);
  }
  if (!offer.is_unicast()) return multicast_down(arrival, offer);
  const std::uint16_t hop_index = ingress_.find_unicast_hop(offer.frame, arrival);
  if (hop_index != kNoHop) offer_frame(Group, first_down_port_ + offer.frame.hops[hop_index].device, offer, hop_index);
}

[[gnu::always_inline]] inline void EgressPorts::multicast_down(const Arrival& arrival, FrameOffer offer) {
  const RouteHop* const hops = offer.frame.hops;
  const RouteHop* hop = hops + arrival.hop_index;
  const RouteHop* const end = hops + hop->end_hop_index;
  offer_times_ns_[hop->device] = offer.time_ns;
  for (++hop; hop != end;) {
    if (offer_to_hop(*hop, arrival.ingress_link, offer)) {
      ++hop;
    } else {
      hop = hops + hop->end_hop_index;
      if (hop == end) break;
      offer.time_ns = offer_times_ns_[hops[hop->parent_hop_index].device];
    }
  }
}

[[gnu::always_inline]] inline bool EgressPorts::offer_to_hop(const RouteHop& hop, DeviceId ingress_link,
                                                             FrameOffer& offer) {
  if (hop.device == ingress_link) return false;
  const PortId port = first_down_port_ + hop.device;
  Port& state = ports_[port];
  if (state.is_bundle() && !prepare_bundle(port, ingress_link, offer)) return true;
  if (!transmit_frame(port, state, offer, &hop - offer.frame.hops)) return false;
  if (!hop.is_switch()) {
    deliver_frame(state, offer);
    return false;
  }
  const TimeNs arrival_time_ns = state.get_arrival_time();
  TimeNs time_ns = arrival_time_ns;
  if (!ingress_.shape_frame(port, offer, hop, time_ns)) return false;
  // The port's later frames cannot precede one that the shaper did not hold.
  if (time_ns == arrival_time_ns && advance_switch(hop.device, time_ns)) [[likely]] {
    offer.time_ns = offer_times_ns_[hop.device] = time_ns;
    return true;
  }
  ingress_.get_arrivals(hop.device, PortGroup::kDown)
      .add_arrival({time_ns, offer.frame_index, static_cast<std::uint16_t>(&hop - offer.frame.hops), hop.device});
  return false;
}

[[gnu::always_inline]] inline bool EgressPorts::prepare_bundle(PortId port, DeviceId ingress_link,
                                                               const FrameOffer& offer) {
  const Port& state = ports_[port];
  const bool includes_ingress_link = unsigned{ingress_link} - state.receiver < state.receiver_count;
  return !includes_ingress_link && (state.is_plain || join_bundle(port, offer.time_ns)) &&
         can_bypass_queue(state, offer);
}

[[gnu::always_inline]] inline bool EgressPorts::advance_switch(DeviceId switch_device, TimeNs time_ns) {
  // Each call sorts the list, so a long one waits for the switch's turn in the sweep.
  constexpr std::size_t kMaxArrivalCount = 16;
  if (time_ns >= sweep_limit_ns_) return false;
  const ArrivalList& list = ingress_.get_arrivals(switch_device, PortGroup::kDown);
  if (time_ns < list.get_earliest_time()) [[likely]] {
    return true;
  }
  if (list.get_arrivals().size() <= kMaxArrivalCount) forward_arrivals<PortGroup::kDown>(switch_device, time_ns);
  return time_ns < list.get_earliest_time();
}

}  // namespace peerex
