#pragma once

#include "simulator/engine/node_task.h"
#include "simulator/engine/task_placement.h"

namespace peerex {

/// Gives the node groups to the workers, and moves them when their measured costs make another division faster.
class LoadBalancer {
 public:
  /// A group starts on the worker of its first node in `assignment`. The other references outlive the balancer.
  LoadBalancer(const SimulatedPlant& plant, std::deque<NodeGroup>& groups, std::deque<NodeTask>& node_tasks,
               WorkerPool& pool, const WorkerAssignment& assignment);

  /// The result follows later moves.
  [[nodiscard]] std::span<const int> get_node_workers() const { return node_workers_; }

  /// Only between segments, and not after an interrupted one. It acts at most once in a few tens of milliseconds.
  void update_placement();

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] Workload measure_workload();
  void move_groups(std::vector<int> group_workers);

  const SimulatedPlant& plant_;
  std::deque<NodeGroup>& groups_;
  std::deque<NodeTask>& node_tasks_;
  WorkerPool& pool_;
  std::vector<int> group_workers_;
  std::vector<int> node_workers_;
  Clock::time_point update_time_ = Clock::now();
};

}  // namespace peerex
