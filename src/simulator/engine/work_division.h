#pragma once

#include <array>
#include <vector>

#include "config/layout.h"

namespace peerex {

/// Controllers, sensors and bridges; they are the first values of NodeRole, and a unit's nodes have that order.
inline constexpr std::size_t kUnitRoleCount = 3;

/// What the parts of a simulation cost, in any one unit of time.
struct Workload {
  /// Of one unit's nodes of each role.
  std::array<double, kUnitRoleCount> role_costs{};
  bool may_divide_units = false;
  /// Of the gateways, and then of each archive.
  std::vector<double> service_costs;
  /// For each worker, that of its LAN or physics, and of waiting for its core.
  std::vector<double> fixed_costs;
  /// For each worker, the cost that it completes in one unit of time.
  std::vector<double> speeds;
  /// Only this many workers, the first ones, may have nodes.
  std::size_t max_worker_count = speeds.size();
};

/// The worker of each piece of a Workload; -1 is no worker yet.
struct WorkDivision {
  using RoleWorkers = std::array<int, kUnitRoleCount>;

  std::vector<RoleWorkers> unit_workers;
  std::vector<int> service_workers;

  [[nodiscard]] std::vector<int> list_node_workers(const Layout& layout) const;
};

/// Returns the time that the slowest worker with nodes needs, or infinity if `workload` does not allow `division`.
[[nodiscard]] double compute_makespan(const Workload& workload, const WorkDivision& division);

/// Returns a division with a short makespan that differs little from `current`. It divides units by role only where
/// that shortens the makespan.
[[nodiscard]] WorkDivision balance_work(const Workload& workload, const WorkDivision& current);

}  // namespace peerex
