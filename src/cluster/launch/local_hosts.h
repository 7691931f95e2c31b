#pragma once

#include <functional>
#include <optional>

#include "cluster/link/placement.h"

namespace peerex {

/// Returns the result of `run_host` for a host that has ended normally but had only nodes. `verdict_status` is the exit
/// status of the verdict, if the host knows it.
[[nodiscard]] int encode_node_host_status(std::optional<int> verdict_status);

/// Returns `count` ports of a loopback address that only this process uses.
[[nodiscard]] std::vector<HostAddress> make_loopback_addresses(std::size_t count);

/// Runs one host. `has_exited` tells whether another host's process has ended.
using HostFunction = std::function<int(HostId host, const std::function<bool(HostId)>& has_exited)>;

/// Forks a process for each host, which exits with the result of `run_host`, and waits for them. Requires a process
/// without threads. The host of station 1 keeps the terminal, and each other one writes to `log_directory`/NAME.log.
///
/// Returns the status of the first host, in the order of the stations and then of the names, that has a verdict of
/// `pass` or a breach; or else that of the verdict that a host of nodes has learned; or else of the earliest to exit
/// with an error. Throws if there is none. A host that exits with `bad_input_status` ends all, because the others would
/// wait for it.
[[nodiscard]] int run_local_hosts(const Placement& placement, const std::filesystem::path& log_directory,
                                  int bad_input_status, const HostFunction& run_host);

}  // namespace peerex
