#pragma once

#include <array>
#include <vector>

#include "config/layout.h"
#include "executor/interface/node_executor.h"

namespace peerex {

/// For nodes in the simulator's process. A step is cheaper than moving its frames to another core, so each worker gets
/// whole units.
[[nodiscard]] WorkerAssignment assign_units(const Layout& layout, int job_count);

/// For a process per node. Context switches dominate, so the nodes that are due together are spread over all workers,
/// and each worker is pinned.
[[nodiscard]] WorkerAssignment assign_processes(const Layout& layout, int job_count);

/// The index of the worker that runs each part of the simulation.
struct TaskPlacement {
  /// The LANs and the physics run on the first three workers, which the two assignments keep free if cores are
  /// plentiful.
  TaskPlacement(const Layout& layout, const WorkerAssignment& assignment);

  std::vector<int> node_workers;
  std::array<int, kLanCount> lan_workers{};
  /// A LAN is split if its entry differs from that of lan_workers, which needs the first five workers to have no
  /// nodes, and each unit to have one worker.
  std::array<int, kLanCount> up_stage_workers{};
  int physics_worker = 0;
  /// Indexed by UnitId.
  std::vector<int> tracker_workers;
};

}  // namespace peerex
