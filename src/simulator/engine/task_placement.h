#pragma once

#include "config/layout.h"
#include "executor/interface/node_executor.h"

namespace peerex {

/// For nodes in the simulator's process. The LANs are the bottleneck from about five units for each worker.
[[nodiscard]] WorkerAssignment assign_threads(const Layout& layout, int job_count);

/// For a process per node. Each worker is pinned, and its nodes' processes with it.
[[nodiscard]] WorkerAssignment assign_processes(const Layout& layout, int job_count, bool divides_units);

/// The LANs and the physics run on the first workers.
inline constexpr int kCentralWorkerCount = kLanCount + 1;
[[nodiscard]] inline int get_lan_worker(LanId lan, int worker_count) { return lan % worker_count; }
[[nodiscard]] inline int get_physics_worker(int worker_count) { return int{kLanCount} % worker_count; }

}  // namespace peerex
