#pragma once

#include <array>
#include <span>
#include <vector>

#include "config/layout.h"
#include "executor/interface/node_executor.h"

namespace peerex {

/// For nodes in the simulator's process. The LANs are the bottleneck from about five units for each worker.
[[nodiscard]] WorkerAssignment assign_threads(const Layout& layout, int job_count);

/// For a process per node. Each worker is pinned, and its nodes' processes with it.
[[nodiscard]] WorkerAssignment assign_processes(const Layout& layout, int job_count);

/// The LANs and the physics run on the first workers.
inline constexpr int kCentralWorkerCount = kLanCount + 1;
[[nodiscard]] inline int get_lan_worker(LanId lan, int worker_count) { return lan % worker_count; }
[[nodiscard]] inline int get_physics_worker(int worker_count) { return int{kLanCount} % worker_count; }

/// What the parts of a simulation cost, in any one unit of time.
struct Workload {
  /// Of one unit.
  double unit_cost = 1;
  /// Of the gateways, and then of each archive.
  std::vector<double> service_costs;
  /// For each worker, that of its LAN or physics.
  std::vector<double> fixed_costs;
  /// For each worker, the share of its core that it gets.
  std::vector<double> speeds;
};

/// Returns the time that the slowest worker needs. `group_workers` has the worker of each unit and then of each
/// service.
[[nodiscard]] double compute_makespan(const Workload& workload, std::span<const int> group_workers);

/// Returns the group_workers with the least makespan that differ least from `current`, in which -1 is no worker yet.
/// A worker that has other work gets a unit only if that shortens the makespan, because every unit waits for that work.
[[nodiscard]] std::vector<int> balance_groups(const Workload& workload, std::span<const int> current);

}  // namespace peerex
