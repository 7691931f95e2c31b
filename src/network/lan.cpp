#include "network/lan.h"

#include "core/error.h"
#include "network/lan_state.h"

namespace peerex {

void Lan::State::sweep_ports(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
  sweep_start_ns = std::exchange(now_ns, limit_ns);
  egress.sweep_ports(limit_ns, deliveries);
  counters.update_record_peak();
}

void Lan::State::cut_power(DeviceId device) {
  if (device < node_count) {
    ingress.get_groups()
        .get_group(topology.devices[device].parent, GroupKind::kSources)
        .remove_arrivals_if([&](const Arrival& arrival) { return arrival.ingress_link == device; });
    egress.clear_port(get_up_port(device));
    return;
  }
  ingress.reset_switch(device);
  for (PortId port = 0; port < get_port_count(topology); ++port) {
    if (get_port_ends(topology, port).transmitter == device) egress.clear_port(port);
  }
}

Lan::Lan(const PlantConfig& plant, const FlowTable& flows, LanId lan, std::uint64_t seed)
    : state_(std::make_unique<State>(plant, flows, lan, seed)) {}

Lan::~Lan() = default;

void Lan::send(std::span<const PacketDescriptor> packets) {
  State& state = *state_;
  for (const PacketDescriptor& packet : packets) {
    check_invariant(packet.publish_time_ns >= state.now_ns, "publish_time_ns is not before the last advance() limit");
    check_invariant(packet.envelope.flow < state.flow_count, "envelope.flow is an index into the flow table");
    const LanStreamId stream = state.ingress.get_stream_id(packet.envelope.flow);
    state.schedule_monitor.prefetch_stream(stream);
    state.ingress.prefetch_stream(stream);
  }
  FrameIndex frame_index = state.ingress.get_frames().allocate_frames(packets.size());
  for (const PacketDescriptor& packet : packets) {
    state.schedule_monitor.observe_packet(packet, state.ingress.get_stream_id(packet.envelope.flow));
    state.ingress.add_packet(packet, frame_index++);
  }
}

void Lan::advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
  State& state = *state_;
  LanCounters& counters = state.counters;
  const TimeNs disturbance_end_ns = get_disturbance_end();
  counters.set_disturbed(
      state.now_ns < disturbance_end_ns ||
      (counters.is_disturbed() && find_oldest_publish_time(TrafficClass::kControl) < disturbance_end_ns));
  state.egress.release_packet_copies();
  // A window this long touches nearly all of the control traffic's state, and the nodes that share the thread have
  // evicted it. Sequential prefetches are much faster than the scattered misses of the sweep.
  if (limit_ns - state.now_ns >= state.cycle_ns / 2) {
    counters.prefetch_control_counters();
    state.ingress.prefetch_control_state();
  }
  while (counters.get_load_series().get_next_sample_time() <= limit_ns) {
    state.sweep_ports(counters.get_load_series().get_next_sample_time(), deliveries);
    counters.sample_load();
  }
  if (limit_ns > state.now_ns) state.sweep_ports(limit_ns, deliveries);
  state.egress.compact_frames();
}

void Lan::set_active_events(std::span<const Event* const> events) {
  State& state = *state_;
  state.schedule_monitor.observe_events(events, state.now_ns);
  const LanCondition previous =
      std::exchange(state.condition, resolve_lan_condition(state.topology, state.lan, events));
  state.counters.set_down_ports(find_down_ports(state.topology, state.condition));
  for (const auto& [port, port_condition] : previous.ports) {
    if (!state.condition.ports.contains(port)) state.egress.set_condition(port, {}, state.now_ns);
  }
  for (const auto& [port, port_condition] : state.condition.ports) {
    state.egress.set_condition(port, port_condition, state.now_ns);
  }
  for (const DeviceId device : state.condition.unpowered_devices) {
    if (std::ranges::count(previous.unpowered_devices, device) == 0) state.cut_power(device);
  }
}

TimeNs Lan::find_oldest_publish_time(TrafficClass traffic_class) const {
  const State& state = *state_;
  TimeNs oldest_ns = state.now_ns;
  state.ingress.get_groups().visit_active_groups([&](const PortGroup& group) {
    if (traffic_class == TrafficClass::kControl && !state.ingress.can_hold_control_before(group, state.now_ns)) return;
    state.egress.visit_frames(group, traffic_class, [&](const FrameProperties& frame) {
      if (frame.traffic_class != traffic_class || frame.is_copy) return;
      oldest_ns = std::min(oldest_ns, frame.publish_time_ns);
    });
  });
  return oldest_ns;
}

bool Lan::holds_control_copies() const {
  const EgressPorts& egress = state_->egress;
  if (!egress.has_packet_copies()) return false;
  bool holds_copy = egress.has_pending_injections();
  egress.visit_frames(TrafficClass::kControl, [&](const FrameProperties& frame) {
    holds_copy = holds_copy || (frame.is_copy && frame.traffic_class == TrafficClass::kControl);
  });
  return holds_copy;
}

TimeNs Lan::get_disturbance_end() const { return state_->schedule_monitor.get_disturbance_end(); }

void Lan::set_link_tap(DeviceId device, const LinkTap& tap) {
  std::function<void(const Delivery&)> port_tap;
  if (tap) port_tap = [this, tap](const Delivery& delivery) { tap(delivery, state_->sweep_start_ns); };
  state_->egress.set_tap(get_up_port(device), port_tap);
  state_->egress.set_tap(get_down_port(state_->topology, device), port_tap);
}

const LanCounters& Lan::get_counters() const { return state_->counters; }

LanCounters& Lan::get_counters() { return state_->counters; }

const ScheduleMonitor& Lan::get_schedule_monitor() const { return state_->schedule_monitor; }

}  // namespace peerex
