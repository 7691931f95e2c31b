#include "network/egress_ports.h"

#include "core/random.h"

namespace peerex {

EgressPorts::EgressPorts(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed,
                         const PortBundles& bundles, SwitchIngress& ingress, LanCounters& counters)
    : network_(plant.network),
      topology_(plant.topology[lan]),
      flows_(flows),
      bundles_(bundles),
      ingress_(ingress),
      counters_(counters),
      seed_(derive_seed(seed, "lan", lan)),
      node_count_(plant.layout.get_node_count()),
      first_down_port_(get_down_port(topology_, 0)),
      max_queue_time_ns_(from_ms(network_.max_queue_time_ms)),
      has_priority_queues_(network_.priority_queues),
      has_preemption_(network_.has_preemption()),
      ports_(get_port_count(topology_) + bundles.get_bundle_count()),
      details_(get_port_count(topology_)),
      deferred_ports_(topology_, node_count_),
      switches_(list_switches_bottom_up(topology_, node_count_)),
      offer_times_ns_(topology_.devices.size()) {
  for (PortId port = 0; port < details_.size(); ++port) {
    const PortEnds ends = get_port_ends(topology_, port);
    if (!ends.is_connected()) continue;
    ports_[port] = {.rate = WireRate(topology_.devices[ends.link].rate_mbit_s),
                    .delay_ns = static_cast<std::uint32_t>(get_fixed_delay_ns(plant, topology_, port)),
                    .receiver = ends.receiver};
    PortDetail& detail = details_[port];
    const bool is_source = ends.transmitter < node_count_;
    if (!is_source) detail.group = ends.transmitter == ends.link ? PortGroup::kUp : PortGroup::kDown;
    detail.switch_device = is_source ? ends.receiver : ends.transmitter;
  }
  for (PortId port = details_.size(); port < ports_.size(); ++port) {
    const auto [first_member, end] = bundles.get_member_ports(port);
    ports_[port] = ports_[first_member];
    ports_[port].receiver_count = end - first_member;
    ports_[port].is_plain = false;
  }
}

bool EgressPorts::join_bundle(PortId bundle_port, TimeNs time_ns) {
  const auto [first_member, end] = bundles_.get_member_ports(bundle_port);
  const std::span members(&ports_[first_member], end - first_member);
  const auto is_idle = [&](const Port& member) { return member.is_plain && member.busy_until_ns <= time_ns; };
  if (!std::ranges::all_of(members, is_idle)) return false;
  // The bundle's port has not transmitted since the split, so it is idle too.
  for (Port& member : members) member.is_plain = false;
  ports_[bundle_port].is_plain = true;
  return true;
}

void EgressPorts::split_bundle_of(PortId port) {
  const std::optional<PortId> bundle_port = bundles_.find_bundle_port(port);
  if (!bundle_port || !std::exchange(ports_[*bundle_port].is_plain, false)) return;
  for (auto [member, end] = bundles_.get_member_ports(*bundle_port); member != end; ++member) {
    ports_[member].busy_until_ns = ports_[*bundle_port].busy_until_ns;
    ports_[member].background_end_ns = ports_[*bundle_port].background_end_ns;
    ports_[member].is_plain = true;
  }
}

void EgressPorts::set_condition(PortId port, const PortCondition& condition, TimeNs now_ns) {
  split_bundle_of(port);
  PortDetail& detail = details_[port];
  if (!detail.faults)
    detail.faults = std::make_unique<PortFaults>(network_, flows_, copies_, derive_seed(seed_, "port", port));
  detail.faults->set_condition(condition, now_ns);
  update_port_flags(port);
}

void EgressPorts::set_tap(PortId port, const std::function<void(const Delivery&)>& tap) {
  split_bundle_of(port);
  details_[port].tap = tap;
  update_port_flags(port);
}

void EgressPorts::clear_port(PortId port) {
  PortDetail& detail = details_[port];
  if (detail.preemptable == Preemptable::kTransmitting) detail.preemptable = Preemptable::kInterrupted;
  discard_frames(port, kNever, DropReason::kFault);
  if (detail.faults) detail.faults->discard_duplicates();
}

void EgressPorts::visit_queued_frames(TrafficClass traffic_class, const FrameVisitor& visit) const {
  if (is_express(traffic_class)) return;
  PortListTable::visit_entries(deferred_ports_, [&](const std::vector<PortId>& ports) {
    for (const PortId port : ports) {
      const PortDetail& detail = details_[port];
      std::ranges::for_each(detail.queues[get_queue_index(traffic_class)].frames, std::cref(visit));
      if (detail.preemptable != Preemptable::kNone) visit(detail.preemptable_frame);
    }
  });
}

bool EgressPorts::has_pending_injections() const {
  bool has_injections = false;
  PortListTable::visit_entries(deferred_ports_, [&](const std::vector<PortId>& ports) {
    for (const PortId port : ports) has_injections = has_injections || details_[port].has_injections();
  });
  return has_injections;
}

void EgressPorts::release_packet_copies() {
  if (!copies_.is_collection_due()) return;
  std::vector<const Packet*> referenced_packets;
  const FrameVisitor visit = [&](const FrameProperties& frame) {
    if (frame.is_copy) referenced_packets.push_back(frame.packet);
  };
  ingress_.visit_frames(visit);
  for (std::size_t class_index = 0; class_index < kTrafficClassCount; ++class_index) {
    visit_queued_frames(static_cast<TrafficClass>(class_index), visit);
  }
  for (const PortDetail& detail : details_) {
    if (detail.faults) detail.faults->visit_frames(visit);
  }
  copies_.collect_garbage(std::move(referenced_packets));
}

bool EgressPorts::raise_max_backlog(PortId port, const FrameProperties& frame, TimeNs backlog_ns) {
  if (backlog_ns > ports_[port].rate.get_duration_ns(network_.queue_capacity_bytes)) {
    counters_.count_drop(port, frame, DropReason::kQueueFull);
    return false;
  }
  counters_.set_max_backlog(port, frame.traffic_class, backlog_ns);
  return true;
}

bool EgressPorts::offer_to_busy_port(PortId port, const FrameProperties& frame, TimeNs time_ns,
                                     std::uint16_t hop_index) {
  split_bundle_of(port);
  PortDetail& detail = details_[port];
  if (detail.has_deferred_work) run_deferred_work(port, time_ns);
  if (detail.faults) detail.faults->set_recent_frame(frame);
  const bool can_proceed = !detail.is_intercepted() && detail.preemptable == Preemptable::kNone &&
                           !must_enqueue(port, {frame, time_ns, is_express(frame.traffic_class)});
  if (!can_proceed) admit_frame(port, {frame, time_ns, hop_index});
  update_port_flags(port);
  return can_proceed;
}

void EgressPorts::admit_frame(PortId port, const TransitFrame& frame) {
  const FrameOffer offer{frame, frame.time_ns, is_express(frame.traffic_class)};
  const PortDetail& detail = details_[port];
  if (must_enqueue(port, offer)) return enqueue_frame(port, frame);
  if (detail.preemptable == Preemptable::kTransmitting) preempt_transmission(port, frame.time_ns);
  if (reserve_link(port, ports_[port], offer)) complete_transmission(port, frame);
}

void EgressPorts::enqueue_frame(PortId port, const TransitFrame& frame) {
  const Port& state = ports_[port];
  PortDetail& detail = details_[port];
  const std::size_t queue_index = get_queue_index(frame.traffic_class);
  Queue& queue = detail.queues[queue_index];
  const TimeNs backlog_ns = queue.backlog_ns + state.rate.get_duration_ns(frame.wire_bytes);
  if (!accept_backlog(port, {frame, frame.time_ns}, backlog_ns)) return;

  const bool was_idle = detail.is_empty() && state.busy_until_ns <= frame.time_ns;
  if (queue.frames.full()) queue.frames.set_capacity(2 * queue.frames.capacity() + 2);
  queue.frames.push_back(frame);
  queue.backlog_ns = backlog_ns;
  detail.queue_mask |= 1U << queue_index;
  if (was_idle) start_queued_frame(port, frame.time_ns);
}

TransitFrame EgressPorts::dequeue_frame(PortId port, int queue_index) {
  Queue& queue = details_[port].queues[queue_index];
  const TransitFrame frame = queue.frames.front();
  queue.frames.pop_front();
  queue.backlog_ns -= ports_[port].rate.get_duration_ns(frame.wire_bytes);
  if (queue.frames.empty()) details_[port].queue_mask &= ~(1U << queue_index);
  return frame;
}

void EgressPorts::complete_transmission(PortId port, TransitFrame frame) {
  const Port& state = ports_[port];
  const PortDetail& detail = details_[port];
  if (detail.is_intercepted()) {
    if (detail.faults && !detail.faults->impair_frame(frame, state.busy_until_ns)) {
      return counters_.count_drop(port, frame, DropReason::kFault);
    }
    const TimeNs propagation_ns = topology_.devices[get_port_ends(topology_, port).link].delay_ns;
    if (detail.tap) detail.tap(frame.make_delivery(state.receiver, state.busy_until_ns + propagation_ns));
  }
  const FrameIndex frame_index = state.receiver < node_count_ ? 0 : ingress_.add_frame(frame);
  propagate_frame(detail.group, port, state, {.frame = frame, .time_ns = frame.time_ns, .frame_index = frame_index},
                  frame.hop_index);
}

void EgressPorts::preempt_transmission(PortId port, TimeNs time_ns) {
  Port& state = ports_[port];
  PortDetail& detail = details_[port];
  const TimeNs interruption_ns =
      std::max(time_ns, detail.fragment_start_ns + state.rate.get_duration_ns(kMinBytesBeforePreemption));
  const TimeNs remaining_ns = state.busy_until_ns - interruption_ns;
  if (remaining_ns < state.rate.get_duration_ns(kMinBytesAfterPreemption)) {
    step_transmitter(port, state.busy_until_ns);
    return;
  }
  detail.preemptable = Preemptable::kInterrupted;
  detail.remaining_ns = remaining_ns + state.rate.get_duration_ns(kFragmentPreambleBytes);
  state.busy_until_ns = state.background_end_ns = interruption_ns + state.rate.get_duration_ns(kFragmentTrailerBytes);
}

bool EgressPorts::has_backlog(PortId port, const TransitFrame& frame) const {
  if (!is_express(frame.traffic_class))
    return !details_[port].queues[get_queue_index(frame.traffic_class)].frames.empty();
  const Port& state = ports_[port];
  return state.busy_until_ns - std::max(frame.time_ns, state.background_end_ns) >
         state.rate.get_duration_ns(frame.wire_bytes);
}

void EgressPorts::run_deferred_work(PortId port, TimeNs limit_ns) {
  PortFaults* faults = details_[port].faults.get();
  while (true) {
    // A transmission can schedule a duplicate, so the injection time is read again after each one.
    const TimeNs injection_time_ns = faults != nullptr ? faults->get_next_injection_time() : kNever;
    const TimeNs next_offer_ns = std::min(limit_ns, injection_time_ns);
    discard_frames(port, std::min(next_offer_ns, ports_[port].busy_until_ns) - max_queue_time_ns_,
                   DropReason::kExpired);
    if (step_transmitter(port, next_offer_ns)) continue;
    if (faults == nullptr || injection_time_ns >= limit_ns) break;
    TransitFrame frame = faults->take_injection();
    if (!frame.is_duplicate) {
      // A backlog of repetitions would prolong the babble beyond its event.
      if (has_backlog(port, frame)) continue;
      frame.hop_index = ingress_.route_frame(frame, frame.packet->envelope.flow);
    }
    admit_frame(port, frame);
  }
}

bool EgressPorts::step_transmitter(PortId port, TimeNs limit_ns) {
  const Port& state = ports_[port];
  PortDetail& detail = details_[port];
  if (detail.preemptable == Preemptable::kTransmitting && state.busy_until_ns <= limit_ns) {
    detail.preemptable = Preemptable::kNone;
    complete_transmission(port, detail.preemptable_frame);
    return true;
  }
  if (state.busy_until_ns >= limit_ns || detail.is_empty()) return false;
  if (detail.preemptable == Preemptable::kInterrupted) {
    start_fragment(port, state.busy_until_ns, detail.remaining_ns);
  } else {
    start_queued_frame(port, state.busy_until_ns);
  }
  return true;
}

void EgressPorts::start_queued_frame(PortId port, TimeNs start_ns) {
  Port& state = ports_[port];
  const TransitFrame frame = dequeue_frame(port, std::countr_zero(details_[port].queue_mask));
  const TimeNs duration_ns = state.rate.get_duration_ns(frame.wire_bytes);
  counters_.count_transmission(port, {frame, frame.time_ns}, start_ns);
  if (has_preemption_) {
    details_[port].preemptable_frame = frame;
    return start_fragment(port, start_ns, duration_ns);
  }
  state.busy_until_ns = state.background_end_ns = start_ns + duration_ns;
  complete_transmission(port, frame);
}

void EgressPorts::start_fragment(PortId port, TimeNs start_ns, TimeNs duration_ns) {
  Port& state = ports_[port];
  details_[port].preemptable = Preemptable::kTransmitting;
  state.busy_until_ns = state.background_end_ns = start_ns + duration_ns;
  details_[port].fragment_start_ns = start_ns;
}

void EgressPorts::discard_frames(PortId port, TimeNs cutoff_ns, DropReason reason) {
  PortDetail& detail = details_[port];
  for (unsigned mask = detail.queue_mask; mask != 0; mask &= mask - 1) {
    const int queue_index = std::countr_zero(mask);
    const auto& frames = detail.queues[queue_index].frames;
    while (!frames.empty() && frames.front().time_ns < cutoff_ns) {
      counters_.count_drop(port, dequeue_frame(port, queue_index), reason);
    }
  }
  if (detail.preemptable == Preemptable::kInterrupted && detail.preemptable_frame.time_ns < cutoff_ns) {
    detail.preemptable = Preemptable::kNone;
    counters_.count_drop(port, detail.preemptable_frame, reason);
  }
}

void EgressPorts::update_port_flags(PortId port) {
  PortDetail& detail = details_[port];
  detail.has_deferred_work = !detail.is_empty() || detail.has_injections();
  ports_[port].is_plain = !detail.has_deferred_work && !detail.is_intercepted();
  if (detail.has_deferred_work && !detail.is_listed) {
    detail.is_listed = true;
    deferred_ports_.get_entry(detail.switch_device, detail.group).push_back(port);
  }
}

void EgressPorts::flush_ports(std::vector<PortId>& ports, TimeNs limit_ns) {
  for (const PortId port : ports) {
    if (details_[port].has_deferred_work) {
      run_deferred_work(port, limit_ns);
      update_port_flags(port);
    }
    details_[port].is_listed = details_[port].has_deferred_work;
  }
  std::erase_if(ports, [&](PortId port) { return !details_[port].is_listed; });
}

}  // namespace peerex
