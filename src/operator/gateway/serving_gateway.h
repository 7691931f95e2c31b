#pragma once

#include <set>

#include "nodes/interface/node.h"
#include "nodes/messages/protocol.h"
#include "operator/gateway/executor_link.h"
#include "operator/plant/legacy_request_ids.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

struct FrontEndOptions {
  PlantDirectory directory;
  GatewayEndpoints endpoints;
  std::string token;
  bool allow_modbus_writes = false;
  /// Set in a plant on several hosts: how long a request waits for their log, which covers a failover.
  std::optional<std::chrono::nanoseconds> log_timeout;
  /// By index: the gateways whose ports are not this host's.
  std::set<int> unserved_gateways;
  LegacyRequestIds legacy_request_ids;
  /// Set in a plant on several hosts.
  const ExecutorLink* executor_link = nullptr;
  /// Set on one machine: the run's number, and the snapshot from which it continues, if any.
  int run_number = 0;
  std::string snapshot_name;
  bool allow_iec104_writes = false;
  /// The DNS names that an HTTP request may have as its Host.
  std::vector<std::string> dns_names;
  /// In a cascade: the endpoints of each station, and the index of this one.
  std::vector<GatewayEndpoints> cascade_endpoints;
  int station = 0;

  /// Returns the endpoints of each station of the plant.
  [[nodiscard]] std::span<const GatewayEndpoints> list_endpoints() const {
    return cascade_endpoints.empty() ? std::span(&endpoints, 1) : std::span(cascade_endpoints);
  }
  [[nodiscard]] bool serves_node(const Layout& layout, NodeId node) const {
    return layout.get_role(node) == NodeRole::kGateway && !unserved_gateways.contains(layout.get_role_index(node));
  }
};

/// By gateway index, the time of its newest step.
using GatewayStepTimes = std::array<std::atomic<TimeNs>, kMaxGatewayCount>;
/// By gateway index, how often it has written its file of UnrecordedAttempts.
using AttemptWriteCounts = std::array<std::atomic<std::uint64_t>, kMaxGatewayCount>;

/// It is in memory that the gateways of one run share.
struct SharedGatewayState {
  GatewayStepTimes step_times;
  AttemptWriteCounts attempt_write_counts;
};

/// Returns a gateway that also serves HTTP, Modbus TCP and IEC 60870-5-104, on a thread of its process. Its steps
/// produce exactly what a plain gateway's do, and never wait for that thread. The references outlive the node.
[[nodiscard]] std::unique_ptr<Node> create_serving_gateway(const BootContext& context, const FrontEndOptions& options,
                                                           SharedGatewayState& shared_state);

}  // namespace peerex
