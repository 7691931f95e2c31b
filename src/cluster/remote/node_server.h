#pragma once

#include "cluster/remote/remote_protocol.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Claims the run directory of a host of `nodes`, and keeps their data if it belongs to the same run. Only a new run
/// gets initial files: an empty disk must never look like a new plant.
[[nodiscard]] FileDescriptor claim_node_directories(const HostEnvironment& environment, std::span<const NodeId> nodes,
                                                    ExistingRun existing_run, std::uint64_t run_id, bool is_new_run);

/// Runs this host's nodes of `station`, one process each, for the simulator on another host, until the run ends.
/// Uses the output directory, existing_run and transport of `options`; a directory that holds the same run is kept.
/// Also returns once `options.stop` is requested. With `run`, it instead returns once this host no longer serves that
/// run.
void serve_remote_nodes(HostNetwork& network, int station, const PlantConfig& plant, const RunOptions& options,
                        const ContinuedRun* run = nullptr);

}  // namespace peerex
