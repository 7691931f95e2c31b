#pragma once

#include "network/analysis/analysis.h"
#include "network/analysis/traffic_map.h"

namespace peerex {

struct PortBounds {
  /// Indexed by PortId. is_on_late_path is not set.
  std::vector<PortAnalysis> ports;
  /// Indexed like TrafficMap::crossings: from the publish call until the port's receiver has processed the frame.
  std::vector<BoundPair> latencies_us;
};

[[nodiscard]] PortBounds compute_port_bounds(const PlantConfig& plant, const FlowTable& flows, LanId lan,
                                             const TrafficMap& map);

}  // namespace peerex
