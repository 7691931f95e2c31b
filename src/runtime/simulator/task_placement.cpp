#include "runtime/simulator/task_placement.h"

#include <sched.h>

#include <algorithm>

#include "core/cpus.h"

namespace peerex {
namespace {

/// One for each LAN and one for the physics.
constexpr int kCentralWorkerCount = 3;

/// Every node waits for the slowest step, and during a dump that is an archive's. With enough workers, each archive
/// therefore shares a worker only with a gateway. The other nodes go round the remaining workers in groups.
std::vector<int> distribute_nodes(const Layout& layout, int worker_count, int central_count, int group_size) {
  constexpr int kMinWorkersForOwnArchives = 12;
  const int archive_count = worker_count >= kMinWorkersForOwnArchives ? layout.archive_count : 0;
  const int first_unit_worker = central_count + archive_count;
  std::vector<int> node_workers;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const bool is_service = layout.get_unit(node) == kNoUnit;
    const int group_index = is_service ? node : node / group_size;
    node_workers.push_back(is_service && archive_count > 0
                               ? central_count + layout.get_role_index(node) % archive_count
                               : first_unit_worker + group_index % (worker_count - first_unit_worker));
  }
  return node_workers;
}

}  // namespace

WorkerAssignment assign_units(const Layout& layout, int job_count) {
  // The LANs are the bottleneck from about five units per worker.
  constexpr int kMinUnitsPerWorker = 5;
  const int worker_count =
      layout.unit_count < kMinUnitsPerWorker
          ? 1
          : std::min(job_count, layout.unit_count / kMinUnitsPerWorker + kCentralWorkerCount + layout.archive_count);
  const int central_count = worker_count >= 8 ? kCentralWorkerCount : worker_count >= 5 ? int{kLanCount} : 0;
  return {std::vector(worker_count, -1),
          distribute_nodes(layout, worker_count, central_count, layout.get_nodes_per_unit())};
}

WorkerAssignment assign_processes(const Layout& layout, int job_count) {
  constexpr int kMinNodesPerWorker = 12;
  // A disk thread that finds no idle core preempts a pinned worker, and so stalls the whole plant.
  constexpr int kCoresPerIdleCore = 16;
  const int worker_count =
      std::clamp(layout.get_node_count() / kMinNodesPerWorker, 1, job_count - job_count / kCoresPerIdleCore);
  std::vector<int> cpus = get_allowed_cpus();
  // Small plants that run side by side then tend to use different cores.
  std::ranges::rotate(cpus, std::ranges::find(cpus, sched_getcpu()));
  cpus.resize(worker_count, -1);
  return {cpus, distribute_nodes(layout, worker_count, worker_count >= 12 ? kCentralWorkerCount : 0, 1)};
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
