#pragma once

#include <array>

namespace peerex {

// Gang scheduling: all workers yield their CPUs during the same intervals, and stay runnable in between.
//
// Linux gives a CPU-bound program that shares a CPU a whole tick, 4 ms, at a time. If that happens on each CPU at
// another instant, some worker is nearly always stalled, and all others wait for it. A thread that is runnable while
// the other program runs earns an equally long interval, in which that program is not eligible; a sleeping thread earns
// nothing. See journal/busy-machines.md.

/// Yields until the end of the other programs' interval, if that is now. They get every second interval of 4 ms.
void yield_foreign_interval();

/// Enables gang scheduling while it is faster than PreemptionTimers. That depends on the kernel and the other programs.
class GangSelector {
 public:
  /// `rate` is the plant time for each unit of wall time since the last call. `has_cpu_bound_load` says that most
  /// workers now share their CPU with a CPU-bound program.
  void add_measurement(double rate, bool has_cpu_bound_load);
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

 private:
  /// The expected rates without and with gang scheduling; 0 is unknown.
  std::array<double, 2> rates_{};
  bool had_cpu_bound_load_ = false;
  bool is_enabled_ = false;
};

}  // namespace peerex
