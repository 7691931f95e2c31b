#include "tests/network/support/test_network.h"

#include <algorithm>

namespace peerex {

TestNetwork::TestNetwork(int node_count) {
  plant.layout.gateway_count = node_count;
  plant.network.queue_capacity_bytes = 262'144;
  plant.network.max_payload_bytes = 1542;
  for (int node = 0; node < node_count; ++node) {
    plant.topology[0].devices.push_back({"n" + std::to_string(node), "", get_root(), 1000, 0});
  }
  add_switch(kNoDevice);
}

DeviceId TestNetwork::add_switch(DeviceId parent) {
  auto& devices = plant.topology[0].devices;
  devices.push_back({"s" + std::to_string(devices.size() - get_root()), "", parent, 1000, 0});
  return static_cast<DeviceId>(devices.size() - 1);
}

FlowId TestNetwork::add_flow(NodeId source, std::vector<NodeId> subscribers, TrafficClass traffic_class) {
  flows.push_back({.traffic_class = traffic_class,
                   .source = source,
                   .subscribers = std::move(subscribers),
                   .max_frame_bytes = 1542,
                   .burst_bytes = 1 << 20,
                   .rate_mbit_s = 1000});
  return static_cast<FlowId>(flows.size() - 1);
}

const Packet& TestNetwork::add_packet(TimeNs publish_time_ns, const FrameEnvelope& envelope) {
  const auto tag = static_cast<std::uint32_t>(packets.size());
  const std::vector payload(envelope.size, static_cast<std::byte>(tag | 1));
  return *packets.emplace_back(packet_storage.add_packet({publish_time_ns, envelope, tag}, payload));
}

std::vector<Delivery> run_lan(Lan& lan, const TestNetwork& network, TimeNs end_ns, const std::vector<Event>& events,
                              TimeNs step_ns) {
  std::vector<const Packet*> packets = network.packets;
  std::ranges::stable_sort(packets, {}, &Packet::publish_time_ns);
  auto next_packet = packets.begin();
  std::vector<Delivery> deliveries;
  lan.advance(0, deliveries);
  for (TimeNs now_ns = 0; now_ns < end_ns;) {
    TimeNs limit_ns = std::min(end_ns, now_ns + step_ns);
    std::vector<const Event*> active_events;
    for (const Event& event : events) {
      const TimeNs event_end_ns = event.start_ns + event.duration_ns;
      if (now_ns >= event_end_ns) continue;
      if (now_ns >= event.start_ns) active_events.push_back(&event);
      limit_ns = std::min(limit_ns, now_ns < event.start_ns ? event.start_ns : event_end_ns);
    }
    lan.set_active_events(active_events);
    while (next_packet != packets.end() && (*next_packet)->publish_time_ns < limit_ns) lan.send(**next_packet++);

    const std::size_t first_index = deliveries.size();
    lan.advance(now_ns = limit_ns, deliveries);
    for (Delivery& delivery : std::span(deliveries).subspan(first_index)) {
      const bool is_filler = delivery.packet->get_payload().back() == std::byte{0};
      delivery.packet = is_filler ? nullptr : network.packets[delivery.packet->tag];
    }
  }
  return deliveries;
}

std::vector<TimeNs> get_arrival_times(const std::vector<Delivery>& deliveries, NodeId receiver) {
  std::vector<TimeNs> times_ns;
  for (const Delivery& delivery : deliveries) {
    if (delivery.receiver == receiver) times_ns.push_back(delivery.arrival_time_ns);
  }
  return times_ns;
}

}  // namespace peerex
