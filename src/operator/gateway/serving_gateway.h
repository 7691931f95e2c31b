#pragma once

#include "nodes/interface/node.h"
#include "operator/plant/legacy_request_ids.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

struct FrontEndOptions {
  PlantDirectory directory;
  GatewayEndpoints endpoints;
  std::string token;
  bool allow_modbus_writes = false;
  /// In a plant on several hosts, these describe the run; otherwise run_number is 0.
  std::uint64_t run_number = 0;
  std::string simulator_host;
  Cycle first_cycle = 0;
  LegacyRequestIds legacy_request_ids;
};

/// Returns a gateway that also serves HTTP and Modbus TCP, on a thread of its process. Its steps produce exactly what
/// a plain gateway's do, and never wait for that thread. `options` outlives the node.
[[nodiscard]] std::unique_ptr<Node> create_serving_gateway(const BootContext& context, const FrontEndOptions& options);

}  // namespace peerex
