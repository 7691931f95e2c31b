#pragma once

#include "cluster/replication/replication.h"
#include "operator/distributed/host_monitor.h"
#include "operator/plant/control_socket.h"

namespace peerex {

/// Checks a request for which is_host_command() is true, proposes its change, and returns its reply. It does not wait.
/// A repetition of the request must have the "start_time" of the first reply.
[[nodiscard]] nlohmann::json execute_host_command(SimulatorCommand command, const nlohmann::json& request,
                                                  const HostNetwork& network, Replication& replication,
                                                  const HostMonitor& monitor);

}  // namespace peerex
