#include "simulator/engine/task_placement.h"

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "core/cpus.h"

namespace peerex {
namespace {

/// One for each LAN and one for the physics.
constexpr int kCentralWorkerCount = 3;
/// With a second one for each LAN.
constexpr int kSplitCentralWorkerCount = kCentralWorkerCount + kLanCount;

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

/// The nodes of one unit and role. They run on one worker, which then reads their common inputs once.
struct NodeGroup {
  /// When their steps can run, as a fraction of the cycle.
  double phase;
  NodeId first_node;
  int node_count;
  /// Of one step, with its context switch and datagrams.
  int step_cost;
};

/// Returns the groups by ascending phase, for the reference timing. Another timing only spreads the load less evenly.
std::vector<NodeGroup> make_node_groups(const Layout& layout) {
  struct RoleLoad {
    NodeRole role;
    int node_count;
    double phase;
    int step_cost;
  };
  const std::array loads{RoleLoad{NodeRole::kSensor, layout.sensors_per_unit, 0.0, 10},
                         RoleLoad{NodeRole::kController, layout.controllers_per_unit, 0.5, 14},
                         RoleLoad{NodeRole::kBridge, layout.bridges_per_unit, 0.95, 10}};
  std::vector<NodeGroup> groups;
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    for (const RoleLoad& load : loads) {
      groups.push_back({std::fmod(load.phase + static_cast<double>(unit) / layout.unit_count, 1),
                        layout.get_node(load.role, unit, 0), load.node_count, load.step_cost});
    }
  }
  std::ranges::stable_sort(groups, {}, &NodeGroup::phase);
  return groups;
}

/// Gives each group in turn to the least loaded worker from first_worker on, so that every worker's load is spread over
/// the whole cycle. A group is split where a worker reaches its share.
void balance_unit_nodes(const Layout& layout, int first_worker, WorkerAssignment& assignment) {
  const std::vector<NodeGroup> groups = make_node_groups(layout);
  std::vector<int> costs(assignment.worker_cpus.size() - first_worker);
  double mean_cost = 0;
  for (const NodeGroup& group : groups)
    mean_cost += 1.0 * group.node_count * group.step_cost / static_cast<double>(costs.size());
  for (const NodeGroup& group : groups) {
    auto cost = costs.begin();
    for (int index = 0; index < group.node_count; ++index) {
      if (index == 0 || *cost + group.step_cost > mean_cost) cost = std::ranges::min_element(costs);
      *cost += group.step_cost;
      assignment.node_workers[group.first_node + index] = first_worker + static_cast<int>(cost - costs.begin());
    }
  }
}

}  // namespace

WorkerAssignment assign_units(const Layout& layout, int job_count) {
  // The LANs are the bottleneck from about five units per worker.
  constexpr int kMinUnitsPerWorker = 5;
  constexpr int kMinUnitsForSplitLans = 30;
  const int node_worker_count = layout.unit_count / kMinUnitsPerWorker + layout.archive_count;
  int worker_count =
      layout.unit_count < kMinUnitsPerWorker ? 1 : std::min(job_count, node_worker_count + kCentralWorkerCount);
  int central_count = worker_count >= 8 ? kCentralWorkerCount : worker_count >= 5 ? int{kLanCount} : 0;
  if (layout.unit_count >= kMinUnitsForSplitLans && job_count >= node_worker_count + kSplitCentralWorkerCount) {
    central_count = kSplitCentralWorkerCount;
    worker_count = node_worker_count + central_count;
  }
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
  WorkerAssignment assignment{cpus,
                              distribute_nodes(layout, worker_count, worker_count >= 12 ? kCentralWorkerCount : 0, 1)};
  balance_unit_nodes(layout, assignment.node_workers.front(), assignment);
  return assignment;
}

TaskPlacement::TaskPlacement(const Layout& layout, const WorkerAssignment& assignment)
    : node_workers(assignment.node_workers) {
  const auto worker_count = static_cast<int>(assignment.worker_cpus.size());
  lan_workers = {0, 1 % worker_count};
  physics_worker = 2 % worker_count;
  const bool has_free_workers = std::ranges::min(node_workers) >= kSplitCentralWorkerCount;
  up_stage_workers = has_free_workers ? std::array{kCentralWorkerCount, kCentralWorkerCount + 1} : lan_workers;
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    const std::span workers =
        std::span(node_workers).subspan(layout.get_node(NodeRole::kController, unit, 0), layout.get_nodes_per_unit());
    const bool is_spread = std::ranges::count(workers, workers.front()) < std::ssize(workers);
    if (is_spread) up_stage_workers = lan_workers;
    const bool is_physics_worker_free = std::ranges::count(node_workers, physics_worker) == 0;
    tracker_workers.push_back(!is_spread               ? workers.front()
                              : is_physics_worker_free ? physics_worker
                                                       : unit % worker_count);
  }
}

}  // namespace peerex
