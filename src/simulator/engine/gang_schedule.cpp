#include "simulator/engine/gang_schedule.h"

#include <chrono>
#include <thread>
#include <utility>

namespace peerex {
namespace {

/// Ticks fall on multiples of their period on the steady clock, and this is a multiple of that at 250 and 1,000 Hz.
constexpr std::chrono::microseconds kInterval{4000};
/// A worker that gets its CPU back this early keeps it, because a yield forfeits the time that it has earned.
constexpr std::chrono::microseconds kTickTolerance{500};
/// The rate of the mode that is not in use grows by this factor with each measurement, so that it is tried again.
constexpr double kRetryFactor = 1.02;

}  // namespace

void yield_foreign_interval() {
  while (std::chrono::steady_clock::now().time_since_epoch() % (2 * kInterval) < kInterval - kTickTolerance)
    std::this_thread::yield();
}

void GangSelector::add_measurement(double rate, bool has_cpu_bound_load) {
  if (!has_cpu_bound_load) {
    *this = {};
    return;
  }
  // The interval that revealed the load had no timers yet.
  if (!std::exchange(had_cpu_bound_load_, true)) return;
  const auto mode = static_cast<std::size_t>(is_enabled_);
  rates_[mode] = rate;
  rates_[1 - mode] *= kRetryFactor;
  is_enabled_ = rates_[1] == 0 || rates_[1] > rates_[0];
}

}  // namespace peerex
