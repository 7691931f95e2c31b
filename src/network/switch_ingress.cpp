#include "network/switch_ingress.h"

namespace peerex {

std::vector<TimeNs> compute_policer_tolerances(const PlantConfig& plant, const FlowTable& flows, LanId lan) {
  const NetworkConfig& network = plant.network;
  std::vector<TimeNs> tolerances_ns;
  for (const Flow& flow : flows) {
    double backlog_bytes = network.max_payload_bytes + network.frame_overhead_bytes;
    double residual_rate_mbit_s = plant.topology[lan].devices[flow.source].rate_mbit_s;
    for (const Flow& other : std::ranges::equal_range(flows, flow.source, {}, &Flow::source)) {
      if (!network.priority_queues || other.traffic_class <= flow.traffic_class) backlog_bytes += other.burst_bytes;
      if (other.traffic_class < flow.traffic_class) residual_rate_mbit_s -= other.rate_mbit_s;
    }
    double jitter_us = 1000 * network.max_queue_time_ms;
    if (residual_rate_mbit_s > 0) jitter_us = std::min(jitter_us, 8 * backlog_bytes / residual_rate_mbit_s);
    tolerances_ns.push_back(from_us(jitter_us + 2 * plant.timing.clock_error_us));
  }
  return tolerances_ns;
}

SwitchIngress::SwitchIngress(const PlantConfig& plant, const FlowTable& flows, LanId lan, LanCounters& counters)
    : topology_(plant.topology[lan]),
      counters_(counters),
      forwarding_(topology_, flows),
      node_count_(plant.layout.get_node_count()),
      frame_overhead_bytes_(plant.network.frame_overhead_bytes),
      stack_delay_ns_(from_us(plant.timing.stack_delay_us)),
      has_policing_(plant.network.has_policing()),
      has_asynchronous_shaping_(plant.network.has_asynchronous_shaping()),
      stream_ids_(flows.size()),
      arrivals_((topology_.devices.size() - node_count_) * kPortGroupCount) {
  max_residences_ns_.fill(from_us(plant.network.background_max_residence_us));
  max_residences_ns_.front() = from_us(plant.network.control_max_residence_us);
  for (auto& times_ns : group_eligibility_times_ns_) times_ns.assign(get_port_count(topology_), -kNever);

  const std::vector<TimeNs> tolerances_ns = compute_policer_tolerances(plant, flows, lan);
  std::uint32_t bucket_count = 0;
  for (const FlowId flow_id : list_stream_flows(flows)) {
    const Flow& flow = flows[flow_id];
    const Route& route = forwarding_.get_route(flow_id);
    stream_ids_[flow_id] = static_cast<LanStreamId>(streams_.size());
    Stream& stream = streams_.emplace_back();
    stream = {.route = route,
              .first_shaper_bucket = std::exchange(bucket_count, bucket_count + route.hop_count),
              .max_frame_bytes = flow.max_frame_bytes,
              .source = flow.source,
              .source_switch = topology_.devices[flow.source].parent,
              .traffic_class = flow.traffic_class};
    if (!plant.network.shaping) continue;
    stream.committed_rate = WireRate(flow.rate_mbit_s);
    stream.shaper_capacity_ns = stream.committed_rate.get_duration_ns(flow.burst_bytes);
    stream.policer_capacity_ns = stream.shaper_capacity_ns + tolerances_ns[flow_id];
  }
  shaper_buckets_.resize(bucket_count);
}

const TransitFrame& SwitchIngress::add_packet(const Packet& packet, LanStreamId stream_id) {
  const FrameEnvelope& envelope = packet.envelope;
  const Stream& stream = streams_[stream_id];
  prefetch_bytes(std::as_bytes(std::span(&shaper_buckets_[stream.first_shaper_bucket], stream.route.hop_count)));
  prefetch_bytes(std::as_bytes(std::span(&forwarding_.get_hop(stream.route, 0), stream.route.hop_count)));
  return get_arrivals(stream.source_switch, PortGroup::kSources)
      .add_frame({.time_ns = packet.publish_time_ns + envelope.shaper_delay_ns + stack_delay_ns_,
                  .packet = &packet,
                  .stream = stream_id,
                  .wire_bytes = static_cast<std::uint16_t>(envelope.size + frame_overhead_bytes_),
                  .destination = envelope.destination,
                  .hop_index = stream.route.source_hop_index,
                  .ingress_link = stream.source,
                  .traffic_class = stream.traffic_class});
}

void SwitchIngress::reset_switch(DeviceId switch_device) {
  get_arrivals(switch_device, PortGroup::kUp).clear();
  get_arrivals(switch_device, PortGroup::kDown).clear();
  for (const Stream& stream : streams_) {
    for (std::uint16_t hop_index = 0; hop_index < stream.route.hop_count; ++hop_index) {
      if (forwarding_.get_hop(stream.route, hop_index).device != switch_device) continue;
      shaper_buckets_[stream.first_shaper_bucket + hop_index] = {};
    }
  }
  for (Stream& stream : streams_) {
    if (stream.source_switch == switch_device) stream.policer_bucket = {};
  }
  for (PortId port = 0; port < get_port_count(topology_); ++port) {
    if (get_port_ends(topology_, port).receiver != switch_device) continue;
    for (auto& times_ns : group_eligibility_times_ns_) times_ns[port] = -kNever;
  }
}

std::span<const RouteBranch> SwitchIngress::find_branch_towards(const RouteHop& hop, NodeId node) const {
  return std::ranges::equal_range(forwarding_.get_branches(hop), find_child_towards(hop.device, node), {},
                                  &RouteBranch::device);
}

DeviceId SwitchIngress::find_child_towards(DeviceId switch_device, NodeId node) const {
  DeviceId device = node < node_count_ ? node : kNoDevice;
  while (device != kNoDevice && topology_.devices[device].parent != switch_device) {
    device = topology_.devices[device].parent;
  }
  return device;
}

}  // namespace peerex
