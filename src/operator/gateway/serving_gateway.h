#pragma once

#include "nodes/interface/node.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

struct FrontEndOptions {
  PlantDirectory directory;
  GatewayEndpoints endpoints;
  std::string token;
  bool allow_modbus_writes = false;
};

/// Returns a gateway that also serves HTTP and Modbus TCP, on a thread of its process. Its steps produce exactly what
/// a plain gateway's do, and never wait for that thread. `options` outlives the node.
[[nodiscard]] std::unique_ptr<Node> create_serving_gateway(const BootContext& context, const FrontEndOptions& options);

}  // namespace peerex
