#include "network/analysis/path_bounds.h"

#include "network/analysis/port_bounds.h"

namespace peerex {

PathBounds::PathBounds(PlantConfig plant) {
  plant.network.priority_queues = true;
  const FlowTable flows = build_flow_table(plant);
  for (const LanId lan : {0, 1}) {
    const TrafficMap map = build_traffic_map(plant, flows, lan);
    const PortBounds bounds = compute_port_bounds(plant, flows, lan, map);
    for (std::size_t index = 0; index < map.crossings.size(); ++index) {
      const PortCrossing& crossing = map.crossings[index];
      const DeviceId receiver = get_port_ends(plant.topology[lan], crossing.port).receiver;
      if (receiver >= plant.layout.get_node_count()) continue;
      double& bound_us = bounds_us_[lan][{flows[crossing.flow].source, receiver}];
      bound_us = std::max(bound_us, bounds.latencies_us[index].scheduled);
    }
  }
}

double PathBounds::get_bound_us(LanId lan, NodeId sender, NodeId receiver) const {
  const auto entry = bounds_us_[lan].find({sender, receiver});
  return entry == bounds_us_[lan].end() ? 0 : entry->second;
}

}  // namespace peerex
