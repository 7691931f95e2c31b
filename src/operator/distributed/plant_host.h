#pragma once

#include "operator/distributed/host_directory.h"

namespace peerex {

/// `are_addresses_known` is false if the host of a gateway has not answered, so that its --address is unknown.
using ReadyFunction = std::function<void(bool are_addresses_known)>;

/// Takes this host's part in every run of a plant on several hosts, until `peerex down` on any of them, or SIGINT or
/// SIGTERM on this one. Calls `on_ready` on another thread, once the host listens for the others and has stored their
/// gateways' addresses, for which it waits at most a second. Returns the exit status of the verdict
/// since `up`.
[[nodiscard]] int run_plant_host(HostDirectory& host, const RunOptions& options, std::size_t max_event_count,
                                 const RunFunction& run, const ReadyFunction& on_ready);

}  // namespace peerex
