#pragma once

#include <map>
#include <span>
#include <thread>

#include "simulator/engine/core_monitor.h"

namespace peerex {

/// Threads that each wake every 0.3 ms on a CPU that a worker shares with a CPU-bound program, and do nothing.
///
/// Once Linux has given that CPU to the other program, it decides again only at a wake-up or at its next tick, up to
/// 4 ms later. Every worker would wait for each of those slices. With such a thread they are short, and each program
/// still gets its fair share.
class PreemptionTimers {
 public:
  /// Decides which CPUs have a timer. `loads` has every CPU that is or was in `worker_cpus`.
  void update_timers(const ForeignLoads& loads, std::span<const int> worker_cpus);
  /// Starts or stops the threads of those timers.
  void set_running(bool is_running);
  [[nodiscard]] bool has_timer(int cpu) const { return threads_.contains(cpu); }
  /// Returns whether at least half of the CPUs have a timer, or a load that would start one.
  [[nodiscard]] bool has_cpu_bound_load(const ForeignLoads& loads) const;

 private:
  /// By CPU.
  std::map<int, std::jthread> threads_;
};

}  // namespace peerex
