#pragma once

#include "network/analysis/analysis.h"
#include "network/analysis/traffic_map.h"

namespace peerex {

/// Returns how long each BackgroundTask takes on one LAN by itself. `ports` has the control load of each port.
[[nodiscard]] BackgroundEstimates estimate_background_tasks(const PlantConfig& plant, LanId lan, const TrafficMap& map,
                                                            std::span<const PortAnalysis> ports);

}  // namespace peerex
