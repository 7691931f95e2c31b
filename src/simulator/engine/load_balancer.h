#pragma once

#include "simulator/engine/core_monitor.h"
#include "simulator/engine/gang_schedule.h"
#include "simulator/engine/group_placement.h"
#include "simulator/engine/preemption_timer.h"
#include "simulator/engine/task_placement.h"

namespace peerex {

/// Moves nodes between the workers when their measured costs make another division faster.
/// It also moves pinned workers away from CPUs that other programs use.
class LoadBalancer {
 public:
  /// The references outlive the balancer.
  LoadBalancer(const SimulatedPlant& plant, GroupPlacement& placement, WorkerPool& pool, const NodeExecutor& executor,
               std::vector<int> worker_cpus, bool is_paced);

  /// Only between segments, and not after an interrupted one. It acts at most ten times a second.
  void update_placement();

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] WorkDivision get_division() const;
  /// Also updates speeds_.
  [[nodiscard]] Workload measure_workload();
  [[nodiscard]] ForeignLoads measure_foreign_loads();
  /// Returns how many workers, the first ones, should have nodes.
  [[nodiscard]] std::size_t move_workers(const ForeignLoads& loads);
  /// Chooses how the first used_count workers share their CPUs. `rate` is the last interval's plant over wall time.
  void select_sharing(const ForeignLoads& loads, std::size_t used_count, double rate);
  /// Passes CPUs and time slices to the pool, and adds to `workload` what contention costs in cycle_count cycles.
  void configure_workers(const ForeignLoads& loads, Workload& workload, double cycle_count);
  /// Uses fewer workers while a hypervisor takes their CPUs away. `busy_share` is the makespan over the wall time.
  void limit_workers(Workload& workload, double busy_share);

  const SimulatedPlant& plant_;
  GroupPlacement& placement_;
  WorkerPool& pool_;
  const NodeExecutor& executor_;
  bool is_paced_;
  CoreMonitor core_monitor_;
  GangSelector gang_selector_;
  std::vector<int> worker_cpus_;
  /// At the last update.
  std::vector<TimeNs> worker_cpu_times_ns_;
  std::vector<TimeNs> node_cpu_times_ns_;
  TimeNs update_plant_time_ns_;
  /// For each worker, a moving average of the median cost of its nodes over their time on it. Cores differ by 25% for
  /// seconds, as when two share a physical core.
  std::vector<double> speeds_;
  PreemptionTimers preemption_timers_;
  /// A moving average for the workers that may have nodes.
  double stolen_share_ = 0;
  double max_worker_count_ = static_cast<double>(worker_cpus_.size());
  bool has_measured_ = false;
  Clock::time_point update_time_ = Clock::now();
};

}  // namespace peerex
