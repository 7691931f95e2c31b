#pragma once

#include "checkpoint/checkpoint.h"
#include "executor/interface/node_executor.h"

namespace peerex {

/// Returns checkpoint.disks. Throws StateError unless it has one disk for each node, and only confined paths.
[[nodiscard]] const std::vector<SavedFiles>& get_valid_disks(const Checkpoint& checkpoint, const Layout& layout);

/// Gives each node's data directory exactly the checkpoint's files, synced, whatever it holds now. A file that already
/// has its content stays. After an interruption it can be called again. Throws StateError or std::system_error.
void restore_node_directories(const HostEnvironment& environment, const Checkpoint& checkpoint);

}  // namespace peerex
