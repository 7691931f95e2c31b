#include "simulator/engine/load_balancer.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kUpdateInterval{60};
/// A move costs the caches, and the measurements are noisy.
constexpr double kMinSpeedUp = 1.04;

}  // namespace

LoadBalancer::LoadBalancer(const SimulatedPlant& plant, std::deque<NodeGroup>& groups, std::deque<NodeTask>& node_tasks,
                           WorkerPool& pool, const WorkerAssignment& assignment)
    : plant_(plant), groups_(groups), node_tasks_(node_tasks), pool_(pool), node_workers_(plant.nodes.size()) {
  std::vector<int> group_workers;
  group_workers.reserve(groups.size());
  for (const NodeGroup& group : groups)
    group_workers.push_back(assignment.node_workers[group.get_nodes().data() - plant.nodes.data()]);
  move_groups(std::move(group_workers));
}

void LoadBalancer::update_placement() {
  if (node_tasks_.size() == 1 || Clock::now() < update_time_ + kUpdateInterval) return;
  update_time_ = Clock::now();
  const Workload workload = measure_workload();
  if (workload.unit_cost == 0) return;
  std::vector<int> group_workers = balance_groups(workload, group_workers_);
  if (kMinSpeedUp * compute_makespan(workload, group_workers) < compute_makespan(workload, group_workers_))
    move_groups(std::move(group_workers));
}

Workload LoadBalancer::measure_workload() {
  std::vector<double> costs;
  costs.reserve(groups_.size());
  for (NodeGroup& group : groups_) costs.push_back(static_cast<double>(std::exchange(group.busy_time, {}).count()));
  // The median ignores the units that have waited for a disk or a core.
  const auto services = costs.begin() + plant_.scenario.plant.layout.unit_count;
  const auto median = costs.begin() + (services - costs.begin()) / 2;
  std::nth_element(costs.begin(), median, services);
  Workload workload{*median, {services, costs.end()}};
  for (int worker = 0; worker < std::ssize(node_tasks_); ++worker) {
    workload.fixed_costs.push_back(static_cast<double>(pool_.take_central_time(worker).count()));
    workload.speeds.push_back(1);
  }
  return workload;
}

void LoadBalancer::move_groups(std::vector<int> group_workers) {
  group_workers_ = std::move(group_workers);
  std::vector<std::vector<NodeGroup*>> worker_groups(node_tasks_.size());
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    worker_groups[group_workers_[index]].push_back(&groups_[index]);
    for (const SimulatedNode& node : groups_[index].get_nodes())
      node_workers_[&node - plant_.nodes.data()] = group_workers_[index];
  }
  for (std::size_t worker = 0; worker < node_tasks_.size(); ++worker)
    node_tasks_[worker].set_groups(std::move(worker_groups[worker]));
}

}  // namespace peerex
