#include "simulator/engine/task_placement.h"

#include <sched.h>

#include <algorithm>
#include <numeric>

#include "core/cpus.h"

namespace peerex {
namespace {

/// A plant of 40 units has a further worker for each LAN, the physics and each archive.
constexpr int kUnitsPerExtraWorker = 8;

/// Returns the worker that would finish first with `cost` added to its load.
int find_best_worker(const Workload& workload, std::span<const double> loads, double cost) {
  const auto get_time = [&](std::size_t worker) { return (loads[worker] + cost) / workload.speeds[worker]; };
  std::size_t best_worker = 0;
  for (std::size_t worker = 1; worker < loads.size(); ++worker) {
    if (get_time(worker) < get_time(best_worker)) best_worker = worker;
  }
  return static_cast<int>(best_worker);
}

/// Returns how many units each worker gets on top of `loads`.
std::vector<int> count_units(const Workload& workload, const std::vector<double>& loads, int unit_count) {
  std::vector<double> full_loads = loads;
  double makespan = 0;
  for (int unit = 0; unit < unit_count; ++unit) {
    const int worker = find_best_worker(workload, full_loads, workload.unit_cost);
    makespan = (full_loads[worker] += workload.unit_cost) / workload.speeds[worker];
  }
  std::vector<int> workers(loads.size());
  std::iota(workers.begin(), workers.end(), 0);
  std::ranges::stable_sort(workers, {}, [&](int worker) { return std::pair(-workload.speeds[worker], loads[worker]); });
  std::vector<int> counts(loads.size());
  for (const int worker : workers) {
    const double capacity = (makespan * workload.speeds[worker] - loads[worker]) / workload.unit_cost;
    counts[worker] = std::clamp(static_cast<int>(capacity + 1e-6), 0, unit_count);
    unit_count -= counts[worker];
  }
  return counts;
}

WorkerAssignment assign_workers(const Layout& layout, std::vector<int> cpus, double lan_cost) {
  const auto worker_count = static_cast<int>(cpus.size());
  Workload workload{.service_costs = std::vector(1 + layout.archive_count, lan_cost / 2),
                    .fixed_costs = std::vector(worker_count, 0.0),
                    .speeds = std::vector(worker_count, 1.0)};
  workload.service_costs.front() = lan_cost / 8;
  for (const LanId lan : {0, 1}) workload.fixed_costs[get_lan_worker(lan, worker_count)] += lan_cost;
  workload.fixed_costs[get_physics_worker(worker_count)] += lan_cost / 4;
  const std::vector<int> group_workers =
      balance_groups(workload, std::vector(layout.unit_count + 1 + layout.archive_count, -1));

  WorkerAssignment assignment{std::move(cpus)};
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const int service_index = layout.get_role(node) == NodeRole::kArchive ? 1 + layout.get_role_index(node) : 0;
    const UnitId unit = layout.get_unit(node);
    assignment.node_workers.push_back(group_workers[unit == kNoUnit ? layout.unit_count + service_index : unit]);
  }
  return assignment;
}

}  // namespace

WorkerAssignment assign_threads(const Layout& layout, int job_count) {
  constexpr int kMinUnitsPerWorker = 4;
  const int worker_count = layout.unit_count / kMinUnitsPerWorker + layout.unit_count / kUnitsPerExtraWorker;
  return assign_workers(layout, std::vector(std::clamp(worker_count, 1, job_count), -1), layout.unit_count / 6.0);
}

WorkerAssignment assign_processes(const Layout& layout, int job_count) {
  const auto units_per_worker = ceil_div(layout.unit_count, job_count);
  const auto worker_count =
      ceil_div(layout.unit_count, units_per_worker) + ceil_div(layout.unit_count, kUnitsPerExtraWorker);
  std::vector<int> cpus = get_allowed_cpus();
  // Small plants that run side by side then tend to use different cores.
  std::ranges::rotate(cpus, std::ranges::find(cpus, sched_getcpu()));
  cpus.resize(std::min<std::size_t>(worker_count, job_count), -1);
  return assign_workers(layout, std::move(cpus), layout.unit_count / 60.0);
}

double compute_makespan(const Workload& workload, std::span<const int> group_workers) {
  std::vector<double> loads = workload.fixed_costs;
  const std::size_t unit_count = group_workers.size() - workload.service_costs.size();
  for (std::size_t group = 0; group < group_workers.size(); ++group)
    loads[group_workers[group]] += group < unit_count ? workload.unit_cost : workload.service_costs[group - unit_count];
  std::ranges::transform(loads, workload.speeds, loads.begin(), std::divides());
  return std::ranges::max(loads);
}

std::vector<int> balance_groups(const Workload& workload, std::span<const int> current) {
  std::vector<int> group_workers(current.begin(), current.end());
  const std::span unit_workers = std::span(group_workers).first(current.size() - workload.service_costs.size());
  std::vector<double> loads = workload.fixed_costs;
  for (std::size_t index = workload.service_costs.size(); index-- > 0;) {
    // The gateways are cheap, and share the worker of an archive.
    const int worker =
        index == 0 ? group_workers.back() : find_best_worker(workload, loads, workload.service_costs[index]);
    loads[worker] += workload.service_costs[index];
    group_workers[unit_workers.size() + index] = worker;
  }

  std::vector<int> free_counts = count_units(workload, loads, static_cast<int>(unit_workers.size()));
  for (int& worker : unit_workers) {
    if (worker >= 0 && --free_counts[worker] < 0) worker = -1;
  }
  // Dealing the units in turn gives each worker early and late phases, so that the LANs always have work.
  std::size_t next_worker = 0;
  for (int& worker : unit_workers) {
    for (; worker < 0; next_worker = (next_worker + 1) % loads.size()) {
      if (free_counts[next_worker] > 0 && --free_counts[next_worker] >= 0) worker = static_cast<int>(next_worker);
    }
  }
  return group_workers;
}

}  // namespace peerex
