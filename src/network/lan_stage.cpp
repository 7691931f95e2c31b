#include "network/lan_stage.h"

#include "core/error.h"

namespace peerex {

SharedLanState::SharedLanState(const PlantConfig& plant_config, const FlowTable& flow_table, LanId lan_id,
                               std::uint64_t run_seed)
    : plant(plant_config),
      flows(flow_table),
      lan(lan_id),
      seed(run_seed),
      topology(plant.topology[lan]),
      bundles(topology, plant.layout),
      forwarding(topology, flows, bundles),
      ports(make_ports(plant, lan, bundles)),
      counters(plant, flows, lan, bundles, ports),
      schedule_monitor(plant, flows, lan) {}

LanStage::LanStage(SharedLanState& shared, std::span<const PortDirection> directions, TimeNs now_ns)
    : shared_(shared),
      directions_(directions),
      now_ns_(now_ns),
      ingress_(shared.plant, shared.flows, shared.lan, shared.forwarding, shared.counters),
      egress_(shared.plant, shared.flows, shared.lan, shared.seed, shared.bundles, shared.ports, ingress_,
              shared.counters) {}

void LanStage::send(std::span<const PacketDescriptor> packets) {
  ScheduleMonitor& schedule_monitor = shared_.schedule_monitor;
  const std::size_t flow_count = shared_.flows.size();
  for (const PacketDescriptor& packet : packets) {
    check_invariant(packet.publish_time_ns >= now_ns_, "publish_time_ns is not before the last advance() limit");
    check_invariant(packet.envelope.flow < flow_count, "envelope.flow is an index into the flow table");
    const LanStreamId stream = ingress_.get_stream_id(packet.envelope.flow);
    schedule_monitor.prefetch_stream(stream);
    ingress_.prefetch_stream(stream);
    shared_.counters.prefetch_stream(stream);
  }
  FrameIndex frame_index = ingress_.get_frames().allocate_frames(packets.size());
  for (const PacketDescriptor& packet : packets) {
    schedule_monitor.observe_packet(packet, ingress_.get_stream_id(packet.envelope.flow));
    prefetch_for_write(&shared_.ports[ingress_.add_packet(packet, frame_index++)]);
  }
}

void LanStage::advance(TimeNs limit_ns, std::vector<Delivery>& deliveries) {
  sweep_until(limit_ns, &deliveries);
  egress_.compact_frames();
}

void LanStage::advance_up(TimeNs limit_ns, std::vector<DownboundFrame>& frames) {
  sweep_until(limit_ns, nullptr);
  ingress_.get_groups().visit_active_groups([&](PortGroup& group) {
    if (group.kind != GroupKind::kDown) return;
    for (const Arrival& arrival : group.arrivals)
      frames.emplace_back(ingress_.get_frames().get_frame(arrival.frame_index), arrival);
    group.arrivals.clear();
    ingress_.get_groups().deactivate_if_empty(group);
  });
  egress_.compact_frames();
}

void LanStage::receive_frames(std::span<const DownboundFrame> frames) {
  PortGroups& groups = ingress_.get_groups();
  FrameIndex frame_index = ingress_.get_frames().allocate_frames(frames.size());
  for (const auto& [attributes, arrival] : frames) {
    FrameProperties& frame = ingress_.get_frames().get_frame(frame_index);
    static_cast<FrameAttributes&>(frame) = attributes;
    ingress_.route_frame(frame, attributes.stream);
    if (frame.is_copy) frame.packet = egress_.copy_packet(*frame.packet);
    prefetch_for_write(frame.shaper_buckets);
    groups.add_arrival(groups.get_group(frame.hops[arrival.hop_index].device, GroupKind::kDown),
                       {arrival.time_ns, frame_index++, arrival.hop_index, arrival.ingress_link});
  }
}

void LanStage::sweep_until(TimeNs limit_ns, std::vector<Delivery>* deliveries) {
  update_disturbance();
  egress_.release_packet_copies();
  const auto sweep_ports = [&](TimeNs end_ns) {
    sweep_start_ns_.store(std::exchange(now_ns_, end_ns), std::memory_order_release);
    egress_.sweep_ports(end_ns, deliveries);
    for (const PortDirection direction : directions_) shared_.counters.update_record_peak(direction);
  };
  LanCounters& counters = shared_.counters;
  while (counters.get_next_sample_time(directions_.front()) <= limit_ns) {
    sweep_ports(counters.get_next_sample_time(directions_.front()));
    for (const PortDirection direction : directions_) counters.sample_load(direction);
  }
  if (limit_ns > now_ns_) sweep_ports(limit_ns);
}

void LanStage::update_disturbance() {
  const TimeNs end_ns = get_disturbance_end();
  const bool is_disturbed =
      now_ns_ < end_ns || (shared_.counters.is_disturbed(directions_.front()) &&
                           std::min(up_oldest_control_ns_, find_oldest_publish_time(TrafficClass::kControl)) < end_ns);
  for (const PortDirection direction : directions_) shared_.counters.set_disturbed(direction, is_disturbed);
}

void LanStage::set_condition(const LanCondition& condition, const LanCondition& previous) {
  for (const auto& [port, port_condition] : previous.ports) {
    if (has_port(port) && !condition.ports.contains(port)) egress_.set_condition(port, {}, now_ns_);
  }
  for (const auto& [port, port_condition] : condition.ports) {
    if (has_port(port)) egress_.set_condition(port, port_condition, now_ns_);
  }
  for (const DeviceId device : condition.unpowered_devices) {
    if (std::ranges::count(previous.unpowered_devices, device) == 0) cut_power(device);
  }
}

void LanStage::set_tap(PortId port, const std::function<void(const Delivery&)>& tap) {
  if (has_port(port)) egress_.set_tap(port, tap);
}

void LanStage::cut_power(DeviceId device) {
  if (device < shared_.plant.layout.get_node_count()) {
    std::erase_if(
        ingress_.get_groups().get_group(shared_.topology.devices[device].parent, GroupKind::kSources).arrivals,
        [&](const Arrival& arrival) { return arrival.ingress_link == device; });
    egress_.clear_port(get_up_port(device));
    return;
  }
  ingress_.reset_switch(device);
  for (PortId port = 0; port < get_port_count(shared_.topology); ++port) {
    if (get_port_ends(shared_.topology, port).transmitter == device) egress_.clear_port(port);
  }
}

TimeNs LanStage::find_oldest_publish_time(TrafficClass traffic_class) const {
  TimeNs oldest_ns = now_ns_;
  ingress_.get_groups().visit_active_groups([&](const PortGroup& group) {
    if (traffic_class == TrafficClass::kControl && !ingress_.can_hold_control_before(group, now_ns_)) return;
    egress_.visit_frames(group, traffic_class, [&](const FrameProperties& frame) {
      if (frame.traffic_class != traffic_class || frame.is_copy) return;
      oldest_ns = std::min(oldest_ns, frame.publish_time_ns);
    });
  });
  return oldest_ns;
}

bool LanStage::holds_control_copies() const {
  if (!egress_.has_packet_copies()) return false;
  bool holds_copy = egress_.has_pending_injections();
  egress_.visit_frames(TrafficClass::kControl, [&](const FrameProperties& frame) {
    holds_copy = holds_copy || (frame.is_copy && frame.traffic_class == TrafficClass::kControl);
  });
  return holds_copy;
}

}  // namespace peerex
