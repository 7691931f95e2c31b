#pragma once

#include "config/plant.h"

namespace peerex {

/// Returns the delays of both network stacks and of the links and switches between two nodes, on the slower LAN. It
/// excludes transmission and queueing. It does not allocate.
[[nodiscard]] TimeNs get_path_delay_ns(const PlantConfig& plant, NodeId first, NodeId second);

}  // namespace peerex
