#include "runtime/simulator/task_placement.h"

#include <sched.h>

#include <algorithm>

#include "core/cpus.h"

namespace peerex {
namespace {

/// One for each LAN and one for the physics.
constexpr int kCentralWorkerCount = 3;

}  // namespace

WorkerAssignment assign_units(const Layout& layout, int job_count) {
  constexpr int kMinUnitsPerWorker = 2;
  const int useful_count = layout.unit_count / kMinUnitsPerWorker;
  const int worker_count = useful_count < 2 ? 1 : std::min(job_count, useful_count + kCentralWorkerCount);
  const int reserved_count = worker_count >= 8 ? kCentralWorkerCount : worker_count >= 5 ? int{kLanCount} : 0;
  WorkerAssignment assignment{std::vector(worker_count, -1)};
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const int group_index = layout.get_unit(node) == kNoUnit ? node : layout.get_unit(node);
    assignment.node_workers.push_back(reserved_count + group_index % (worker_count - reserved_count));
  }
  return assignment;
}

WorkerAssignment assign_processes(const Layout& layout, int job_count) {
  constexpr int kMinNodesPerWorker = 12;
  const int worker_count = std::clamp(layout.get_node_count() / kMinNodesPerWorker, 1, job_count);
  const int reserved_count = worker_count >= 12 ? kCentralWorkerCount : 0;
  WorkerAssignment assignment{get_allowed_cpus()};
  // Small plants that run side by side then tend to use different cores.
  std::ranges::rotate(assignment.worker_cpus, std::ranges::find(assignment.worker_cpus, sched_getcpu()));
  assignment.worker_cpus.resize(worker_count, -1);
  for (int node = 0; node < layout.get_node_count(); ++node) {
    assignment.node_workers.push_back(reserved_count + node % (worker_count - reserved_count));
  }
  return assignment;
}

TaskPlacement::TaskPlacement(const Layout& layout, const WorkerAssignment& assignment)
    : node_workers(assignment.node_workers) {
  const auto worker_count = static_cast<int>(assignment.worker_cpus.size());
  lan_workers = {0, 1 % worker_count};
  physics_worker = 2 % worker_count;
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    const std::span workers =
        std::span(node_workers).subspan(layout.get_node(NodeRole::kController, unit, 0), layout.get_nodes_per_unit());
    const bool is_spread = std::ranges::count(workers, workers.front()) < std::ssize(workers);
    const bool is_physics_worker_free = std::ranges::count(node_workers, physics_worker) == 0;
    tracker_workers.push_back(!is_spread               ? workers.front()
                              : is_physics_worker_free ? physics_worker
                                                       : unit % worker_count);
  }
}

}  // namespace peerex
