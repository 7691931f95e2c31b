#include "simulator/engine/load_balancer.h"

namespace peerex {
namespace {

/// The kernel counts idle time in ticks of 10 ms.
constexpr std::chrono::milliseconds kUpdateInterval{100};
/// Another program gets about half of a CPU, and in slices for which all workers wait.
constexpr double kContendedSpeed = 0.35;
/// A program that takes less, such as a second run, sleeps often enough, and a PreemptionTimer would only cost time.
constexpr double kMinPreemptedLoad = 0.6;
/// A move costs the caches, and the measurements are noisy.
constexpr double kMinSpeedUp = 1.04;

}  // namespace

LoadBalancer::LoadBalancer(const SimulatedPlant& plant, std::deque<NodeGroup>& groups, std::deque<NodeTask>& node_tasks,
                           WorkerPool& pool, const NodeExecutor& executor, const WorkerAssignment& assignment)
    : plant_(plant),
      groups_(groups),
      node_tasks_(node_tasks),
      pool_(pool),
      executor_(executor),
      worker_cpus_(assignment.worker_cpus),
      worker_cpu_times_ns_(worker_cpus_.size()),
      node_cpu_times_ns_(plant.nodes.size()),
      node_workers_(plant.nodes.size()) {
  std::vector<int> group_workers;
  group_workers.reserve(groups.size());
  for (const NodeGroup& group : groups)
    group_workers.push_back(assignment.node_workers[group.get_nodes().data() - plant.nodes.data()]);
  move_groups(std::move(group_workers));
}

void LoadBalancer::update_placement() {
  if (Clock::now() < update_time_ + kUpdateInterval) return;
  update_time_ = Clock::now();
  Workload workload = measure_workload();
  // A worker that is alone, or that has nodes on other hosts, does not time them.
  if (workload.unit_cost == 0) return;
  workload.speeds = move_workers();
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
  }
  return workload;
}

std::vector<double> LoadBalancer::move_workers() {
  std::vector<double> speeds(worker_cpus_.size(), 1);
  if (std::ranges::min(worker_cpus_) < 0) return speeds;
  std::map<int, TimeNs> own_times_ns;
  const auto add_own_time = [&](int worker, TimeNs time_ns, TimeNs& previous_ns) {
    // A restarted process counts from 0.
    own_times_ns[worker_cpus_[worker]] += std::max<TimeNs>(time_ns - std::exchange(previous_ns, time_ns), 0);
  };
  for (int worker = 0; worker < std::ssize(worker_cpus_); ++worker)
    add_own_time(worker, pool_.get_cpu_time_ns(worker), worker_cpu_times_ns_[worker]);
  for (std::size_t node = 0; node < node_workers_.size(); ++node)
    add_own_time(node_workers_[node], executor_.get_cpu_time_ns(node), node_cpu_times_ns_[node]);
  const ForeignLoads loads = core_monitor_.measure_loads(own_times_ns);
  // The first interval has the start-up, whose processes have run on any CPU.
  if (!std::exchange(has_measured_, true)) return speeds;

  avoid_contended_cpus(loads, worker_cpus_.back(), kCentralWorkerCount, worker_cpus_);
  for (int worker = 0; worker < std::ssize(worker_cpus_); ++worker) {
    const bool is_contended = loads.at(worker_cpus_[worker]) > kContendedLoad;
    pool_.set_cpu(worker, worker_cpus_[worker], is_contended);
    if (is_contended) speeds[worker] = kContendedSpeed;
    if (loads.at(worker_cpus_[worker]) > kMinPreemptedLoad)
      preemption_timers_.try_emplace(worker_cpus_[worker], worker_cpus_[worker]);
  }
  std::erase_if(preemption_timers_, [&](const auto& entry) {
    return loads.at(entry.first) <= kMinPreemptedLoad || std::ranges::count(worker_cpus_, entry.first) == 0;
  });
  return speeds;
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
