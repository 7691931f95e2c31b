#pragma once

#include "cluster/cascade/cascade.h"

// What run, host and check share for a cascade. Both functions return the exit status.

namespace peerex {

[[nodiscard]] int print_cascade_summary(const CascadeReport& report);
/// Runs this host's stations, or all if `network` is null, with a progress bar, and prints the summary.
[[nodiscard]] int run_cascade_share(const Scenario& scenario, const RunOptions& options, HostNetwork* network);

}  // namespace peerex
