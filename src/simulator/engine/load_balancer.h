#pragma once

#include "simulator/engine/core_monitor.h"
#include "simulator/engine/node_task.h"
#include "simulator/engine/preemption_timer.h"
#include "simulator/engine/task_placement.h"

namespace peerex {

/// Gives the node groups to the workers, and moves them when their measured costs make another division faster.
/// It also moves pinned workers away from CPUs that other programs use.
class LoadBalancer {
 public:
  /// A group starts on the worker of its first node in `assignment`. The other references outlive the balancer.
  LoadBalancer(const SimulatedPlant& plant, std::deque<NodeGroup>& groups, std::deque<NodeTask>& node_tasks,
               WorkerPool& pool, const NodeExecutor& executor, const WorkerAssignment& assignment);

  /// The result follows later moves.
  [[nodiscard]] std::span<const int> get_node_workers() const { return node_workers_; }

  /// Only between segments, and not after an interrupted one. It acts at most ten times a second.
  void update_placement();

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] Workload measure_workload();
  /// Returns the share of its CPU that each worker can expect.
  [[nodiscard]] std::vector<double> move_workers();
  void move_groups(std::vector<int> group_workers);

  const SimulatedPlant& plant_;
  std::deque<NodeGroup>& groups_;
  std::deque<NodeTask>& node_tasks_;
  WorkerPool& pool_;
  const NodeExecutor& executor_;
  CoreMonitor core_monitor_;
  std::vector<int> worker_cpus_;
  /// At the last update.
  std::vector<TimeNs> worker_cpu_times_ns_;
  std::vector<TimeNs> node_cpu_times_ns_;
  std::vector<int> group_workers_;
  std::vector<int> node_workers_;
  /// By CPU.
  std::map<int, PreemptionTimer> preemption_timers_;
  bool has_measured_ = false;
  Clock::time_point update_time_ = Clock::now();
};

}  // namespace peerex
