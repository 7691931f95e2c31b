#pragma once

#include "cluster/link/host_network.h"
#include "report/cascade_report.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Runs this host's stations of `cascade`, or all of them if `network` is null, and writes the merged reports.
/// `on_progress` receives the plant time of each exchange, on the calling thread.
/// Throws InputError before any station starts if the plant has no operating point or the directory is unusable.
[[nodiscard]] CascadeReport run_cascade(const Scenario& cascade, const RunOptions& options, HostNetwork* network,
                                        const std::function<void(TimeNs)>& on_progress);

}  // namespace peerex
