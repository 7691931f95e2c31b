#pragma once

#include <chrono>
#include <map>
#include <span>
#include <vector>

#include "core/time.h"

namespace peerex {

/// Maps a CPU to the share of its time that other programs take.
using ForeignLoads = std::map<int, double>;

/// A CPU is contended above this foreign load. A run's own disk threads stay below it.
inline constexpr double kContendedLoad = 0.25;

/// Measures the foreign load of the CPUs on which the constructing thread may run.
class CoreMonitor {
 public:
  CoreMonitor();

  /// Returns the loads since the last call. `own_times_ns` has the CPU time that the run has used on each CPU since.
  [[nodiscard]] ForeignLoads measure_loads(const std::map<int, TimeNs>& own_times_ns);
  /// Returns the share of the last measured interval for which a hypervisor kept `cpu` waiting.
  [[nodiscard]] double get_stolen_share(int cpu) const { return stolen_shares_.at(cpu); }

 private:
  struct CpuTimes {
    TimeNs idle_ns = 0;
    TimeNs stolen_ns = 0;
  };

  void read_cpu_times();

  std::map<int, CpuTimes> cpu_times_;
  std::map<int, double> stolen_shares_;
  std::chrono::steady_clock::time_point time_;
};

/// Returns on how many CPUs the run should have nodes. Two runs are much faster on half of the CPUs each than with both
/// on all. `has_cpu_bound_load` says that most CPUs have a program that would not leave the other half.
[[nodiscard]] std::size_t choose_cpu_count(const ForeignLoads& loads, bool has_cpu_bound_load);

/// Moves workers from contended CPUs to idle ones, starting the search at first_cpu. If there are too few, the first
/// central_count workers, for which all others wait, exchange their CPUs with later workers.
void avoid_contended_cpus(const ForeignLoads& loads, int first_cpu, std::size_t central_count,
                          std::span<int> worker_cpus);

}  // namespace peerex
