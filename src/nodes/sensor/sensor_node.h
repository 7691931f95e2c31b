#pragma once

#include "nodes/interface/node.h"

namespace peerex {

/// A sensor publishes its measurement in each cycle, and captures, spools and uploads a record of each trigger.
[[nodiscard]] std::unique_ptr<Node> create_sensor_node(const BootContext& context);

}  // namespace peerex
