#include "network/egress_ports.h"

#include "core/random.h"

namespace peerex {

EgressPorts::EgressPorts(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed,
                         SwitchIngress& ingress, LanCounters& counters)
    : network_(plant.network),
      topology_(plant.topology[lan]),
      flows_(flows),
      ingress_(ingress),
      counters_(counters),
      seed_(derive_seed(seed, "lan", lan)),
      max_queue_time_ns_(from_ms(network_.max_queue_time_ms)),
      has_priority_queues_(network_.priority_queues),
      has_preemption_(network_.has_preemption()),
      ports_(get_port_count(topology_)),
      storages_(ports_.size()),
      deferred_ports_(ingress.get_group_count()) {
  const int node_count = plant.layout.get_node_count();
  for (PortId port = 0; port < ports_.size(); ++port) {
    Port& state = ports_[port];
    const PortEnds ends = get_port_ends(topology_, port);
    if (!ends.is_connected()) continue;
    const Device& link = topology_.devices[ends.link];
    state.ends = ends;
    state.is_receiver_node = ends.receiver < node_count;
    state.rate = WireRate(link.rate_mbit_s);
    state.delay_ns =
        link.delay_ns + from_us(state.is_receiver_node ? plant.timing.stack_delay_us : network_.switch_delay_us);
    state.queue_capacity_ns = state.rate.get_duration_ns(network_.queue_capacity_bytes);
    const PortGroup switch_group = ends.transmitter == ends.link ? PortGroup::kUp : PortGroup::kDown;
    state.group_index = static_cast<std::uint32_t>(ends.transmitter < node_count
                                                       ? ingress.get_group_index(ends.receiver, PortGroup::kSources)
                                                       : ingress.get_group_index(ends.transmitter, switch_group));
  }
}

void EgressPorts::set_condition(PortId port, const PortCondition& condition, TimeNs now_ns) {
  PortStorage& storage = storages_[port];
  if (!storage.faults)
    storage.faults = std::make_unique<PortFaults>(network_, flows_, copies_, derive_seed(seed_, "port", port));
  storage.faults->set_condition(condition, now_ns);
  ports_[port].is_intercepted = storage.tap || storage.faults->is_impaired();
  update_deferred_state(port);
}

void EgressPorts::set_tap(PortId port, const std::function<void(const Delivery&)>& tap) {
  storages_[port].tap = tap;
  ports_[port].is_intercepted = true;
}

void EgressPorts::clear_port(PortId port) {
  Port& state = ports_[port];
  if (state.preemptable == Preemptable::kTransmitting) state.preemptable = Preemptable::kInterrupted;
  discard_frames(port, kNever, DropReason::kFault);
  if (storages_[port].faults) storages_[port].faults->discard_duplicates();
}

void EgressPorts::visit_queued_frames(TrafficClass traffic_class, const FrameVisitor& visit) const {
  if (has_priority_queues_ && traffic_class == TrafficClass::kControl) return;
  for (const std::vector<PortId>& ports : deferred_ports_) {
    for (const PortId port : ports) {
      const PortStorage& storage = storages_[port];
      std::ranges::for_each(storage.queues[get_queue_index(traffic_class)].frames, std::cref(visit));
      if (ports_[port].preemptable != Preemptable::kNone) visit(storage.preemptable_frame);
    }
  }
}

void EgressPorts::release_packet_copies() {
  if (!copies_.is_collection_due()) return;
  std::vector<const Packet*> referenced_packets;
  const FrameVisitor visit = [&](const TransitFrame& frame) {
    if (frame.is_copy()) referenced_packets.push_back(frame.packet);
  };
  ingress_.visit_frames(visit);
  for (std::size_t class_index = 0; class_index < kTrafficClassCount; ++class_index) {
    visit_queued_frames(static_cast<TrafficClass>(class_index), visit);
  }
  for (const PortStorage& storage : storages_) {
    if (storage.faults) storage.faults->visit_frames(visit);
  }
  copies_.collect_garbage(std::move(referenced_packets));
}

void EgressPorts::prepare_offer(PortId port, const TransitFrame& frame) {
  run_deferred_work(port, frame.time_ns);
  if (storages_[port].faults) storages_[port].faults->set_recent_frame(frame);
}

void EgressPorts::enqueue_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
  Port& state = ports_[port];
  const std::size_t queue_index = get_queue_index(frame.traffic_class);
  Queue& queue = storages_[port].queues[queue_index];
  const TimeNs backlog_ns = queue.backlog_ns + state.get_duration_ns(frame);
  if (backlog_ns > state.queue_capacity_ns) return counters_.count_drop(port, frame, DropReason::kQueueFull);
  counters_.count_backlog(port, frame, backlog_ns);

  const bool was_idle = state.is_idle(frame.time_ns);
  if (queue.frames.full()) queue.frames.set_capacity(2 * queue.frames.capacity() + 2);
  queue.frames.push_back(frame);
  queue.frames.back().hop_index = hop_index;
  queue.backlog_ns = backlog_ns;
  state.queue_mask |= 1U << queue_index;
  if (was_idle) start_queued_frame(port, frame.time_ns);
  update_deferred_state(port);
}

TransitFrame EgressPorts::dequeue_frame(PortId port, int queue_index) {
  Queue& queue = storages_[port].queues[queue_index];
  const TransitFrame frame = queue.frames.front();
  queue.frames.pop_front();
  queue.backlog_ns -= ports_[port].get_duration_ns(frame);
  if (queue.frames.empty()) ports_[port].queue_mask &= ~(1U << queue_index);
  return frame;
}

void EgressPorts::intercept_frame(PortId port, const TransitFrame& frame, std::uint16_t hop_index) {
  const Port& state = ports_[port];
  PortStorage& storage = storages_[port];
  TransitFrame impaired_frame = frame;
  impaired_frame.hop_index = hop_index;
  if (storage.faults && !storage.faults->impair_frame(impaired_frame, state.busy_until_ns)) {
    return counters_.count_drop(port, frame, DropReason::kFault);
  }
  update_deferred_state(port);  // The frame may have left a duplicate behind.
  if (storage.tap) {
    const TimeNs arrival_time_ns = state.busy_until_ns + topology_.devices[state.ends.link].delay_ns;
    storage.tap(impaired_frame.make_delivery(state.ends.receiver, arrival_time_ns));
  }
  propagate_frame(port, impaired_frame, hop_index);
}

void EgressPorts::preempt_transmission(PortId port, TimeNs time_ns) {
  Port& state = ports_[port];
  PortStorage& storage = storages_[port];
  const TimeNs interruption_ns =
      std::max(time_ns, storage.fragment_start_ns + state.rate.get_duration_ns(kMinBytesBeforePreemption));
  const TimeNs remaining_ns = state.busy_until_ns - interruption_ns;
  if (remaining_ns < state.rate.get_duration_ns(kMinBytesAfterPreemption)) {
    step_transmitter(port, state.busy_until_ns);
    return;
  }
  state.preemptable = Preemptable::kInterrupted;
  storage.remaining_ns = remaining_ns + state.rate.get_duration_ns(kFragmentPreambleBytes);
  state.busy_until_ns = state.background_end_ns = interruption_ns + state.rate.get_duration_ns(kFragmentTrailerBytes);
}

void EgressPorts::run_deferred_work(PortId port, TimeNs limit_ns) {
  PortFaults* faults = storages_[port].faults.get();
  while (true) {
    // A transmission can schedule a duplicate, so the injection time is read again after each one.
    const TimeNs injection_time_ns = faults != nullptr ? faults->get_next_injection_time() : kNever;
    const TimeNs next_offer_ns = std::min(limit_ns, injection_time_ns);
    discard_frames(port, std::min(next_offer_ns, ports_[port].busy_until_ns) - max_queue_time_ns_,
                   DropReason::kExpired);
    if (step_transmitter(port, next_offer_ns)) continue;
    if (faults == nullptr || injection_time_ns >= limit_ns) break;
    const TransitFrame frame = faults->take_injection();
    admit_frame(port, frame, frame.is_duplicate ? frame.hop_index : ingress_.get_source_hop_index(frame.flow));
  }
  update_deferred_state(port);
}

bool EgressPorts::step_transmitter(PortId port, TimeNs limit_ns) {
  Port& state = ports_[port];
  const PortStorage& storage = storages_[port];
  if (state.preemptable == Preemptable::kTransmitting && state.busy_until_ns <= limit_ns) {
    state.preemptable = Preemptable::kNone;
    complete_transmission(port, storage.preemptable_frame, storage.preemptable_frame.hop_index);
    return true;
  }
  if (state.busy_until_ns >= limit_ns || state.is_idle(limit_ns)) return false;
  if (state.preemptable == Preemptable::kInterrupted) {
    start_fragment(port, state.busy_until_ns, storage.remaining_ns);
  } else {
    start_queued_frame(port, state.busy_until_ns);
  }
  return true;
}

void EgressPorts::start_queued_frame(PortId port, TimeNs start_ns) {
  Port& state = ports_[port];
  const TransitFrame frame = dequeue_frame(port, std::countr_zero(state.queue_mask));
  counters_.count_transmission(port, frame, start_ns);
  if (has_preemption_) {
    storages_[port].preemptable_frame = frame;
    return start_fragment(port, start_ns, state.get_duration_ns(frame));
  }
  state.busy_until_ns = state.background_end_ns = start_ns + state.get_duration_ns(frame);
  complete_transmission(port, frame, frame.hop_index);
}

void EgressPorts::start_fragment(PortId port, TimeNs start_ns, TimeNs duration_ns) {
  Port& state = ports_[port];
  state.preemptable = Preemptable::kTransmitting;
  state.busy_until_ns = state.background_end_ns = start_ns + duration_ns;
  storages_[port].fragment_start_ns = start_ns;
}

void EgressPorts::discard_frames(PortId port, TimeNs cutoff_ns, DropReason reason) {
  Port& state = ports_[port];
  const PortStorage& storage = storages_[port];
  for (unsigned mask = state.queue_mask; mask != 0; mask &= mask - 1) {
    const int queue_index = std::countr_zero(mask);
    const auto& frames = storage.queues[queue_index].frames;
    while (!frames.empty() && frames.front().time_ns < cutoff_ns) {
      counters_.count_drop(port, dequeue_frame(port, queue_index), reason);
    }
  }
  if (state.preemptable == Preemptable::kInterrupted && storage.preemptable_frame.time_ns < cutoff_ns) {
    state.preemptable = Preemptable::kNone;
    counters_.count_drop(port, storage.preemptable_frame, reason);
  }
}

void EgressPorts::update_deferred_state(PortId port) {
  Port& state = ports_[port];
  const PortFaults* faults = storages_[port].faults.get();
  state.has_deferred_work =
      !state.is_idle(kNever) || (faults != nullptr && faults->get_next_injection_time() != kNever);
  if (state.has_deferred_work && !state.is_listed) {
    state.is_listed = true;
    deferred_ports_[state.group_index].push_back(port);
  }
}

void EgressPorts::flush_ports(std::vector<PortId>& ports, TimeNs limit_ns) {
  for (const PortId port : ports) {
    if (ports_[port].has_deferred_work) run_deferred_work(port, limit_ns);
    ports_[port].is_listed = ports_[port].has_deferred_work;
  }
  std::erase_if(ports, [&](PortId port) { return !ports_[port].is_listed; });
}

}  // namespace peerex
