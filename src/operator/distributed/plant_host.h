#pragma once

#include "operator/distributed/host_directory.h"

namespace peerex {

/// Takes this host's part in every run of a plant on several hosts, until `peerex down` on any of them, or SIGINT or
/// SIGTERM on this one. Calls `on_ready` once the host listens for the others. Returns the exit status of the verdict
/// since `up`.
[[nodiscard]] int run_plant_host(HostDirectory& host, const RunOptions& options, std::size_t max_event_count,
                                 const RunFunction& run, const std::function<void()>& on_ready);

}  // namespace peerex
