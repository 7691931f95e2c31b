#include "network/port_model.h"

namespace peerex {

TimeNs get_fixed_delay_ns(const PlantConfig& plant, const LanTopology& topology, PortId port) {
  const PortEnds ends = get_port_ends(topology, port);
  const bool is_receiver_node = ends.receiver < plant.layout.get_node_count();
  return topology.devices[ends.link].delay_ns +
         from_us(is_receiver_node ? plant.timing.stack_delay_us : plant.network.switch_delay_us);
}

std::vector<DeviceId> list_switches_bottom_up(const LanTopology& topology, int node_count) {
  std::vector<DeviceId> switches;
  std::vector<int> depths(topology.devices.size());
  for (std::size_t device = node_count; device < topology.devices.size(); ++device) {
    switches.push_back(static_cast<DeviceId>(device));
    for (DeviceId ancestor = switches.back(); ancestor != kNoDevice; ancestor = topology.devices[ancestor].parent) {
      ++depths[device];
    }
  }
  std::ranges::stable_sort(switches, std::greater{}, [&](DeviceId device) { return depths[device]; });
  return switches;
}

}  // namespace peerex
