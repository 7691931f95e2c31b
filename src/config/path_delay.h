#pragma once

#include "config/plant.h"

namespace peerex {

/// Returns the delays of both network stacks and of the links and switches between two nodes, on one LAN. It
/// excludes transmission and queueing. It does not allocate.
[[nodiscard]] TimeNs get_lan_path_delay_ns(const PlantConfig& plant, LanId lan_id, NodeId first, NodeId second);
/// Returns that delay on the slower LAN.
[[nodiscard]] TimeNs get_path_delay_ns(const PlantConfig& plant, NodeId first, NodeId second);

}  // namespace peerex
