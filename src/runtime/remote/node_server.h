#pragma once

#include "runtime/interhost/host_network.h"
#include "runtime/runner/runner.h"

namespace peerex {

/// Runs this host's nodes of `station`, one process each, for the simulator on another host, until the run ends.
/// Uses the output directory, existing_run and transport of `options`; a directory that holds the same run is kept.
/// Throws if the run does not finish.
void serve_remote_nodes(HostNetwork& network, int station, const PlantConfig& plant, const RunOptions& options);

}  // namespace peerex
