#include "simulator/engine/preemption_timer.h"

#include <algorithm>

#include "core/cpus.h"

namespace peerex {
namespace {

/// A program that takes less, such as a second run, sleeps often enough, and a timer would only cost time.
constexpr double kMinStartLoad = 0.6;
/// The kernel adds its timer slack of 50 us.
constexpr std::chrono::microseconds kSleepTime{250};

void run_timer(const std::stop_token& stop, int cpu) {
  pin_thread(cpu);
  request_time_slice(kShortTimeSliceNs);
  while (!stop.stop_requested()) std::this_thread::sleep_for(kSleepTime);
}

}  // namespace

void PreemptionTimers::update_timers(const ForeignLoads& loads, std::span<const int> worker_cpus) {
  // The timer itself lowers a busy loop's load to about 0.5, so it stops at a lower load than it starts.
  std::erase_if(threads_, [&](const auto& entry) {
    return loads.at(entry.first) <= kContendedLoad || std::ranges::count(worker_cpus, entry.first) == 0;
  });
  // A worker that is rarely idle leaves a busy loop less than kMinStartLoad, and its stalls would still delay all.
  const double start_load = has_cpu_bound_load(loads) ? kContendedLoad : kMinStartLoad;
  for (const int cpu : worker_cpus) {
    if (loads.at(cpu) > start_load) threads_.try_emplace(cpu);
  }
}

void PreemptionTimers::set_running(bool is_running) {
  // The threads then end concurrently.
  for (auto& [cpu, thread] : threads_) {
    if (!is_running) thread.request_stop();
  }
  for (auto& [cpu, thread] : threads_) {
    if (thread.joinable() != is_running) thread = is_running ? std::jthread(run_timer, cpu) : std::jthread();
  }
}

bool PreemptionTimers::has_cpu_bound_load(const ForeignLoads& loads) const {
  const auto is_cpu_bound = [&](const auto& entry) { return has_timer(entry.first) || entry.second > kMinStartLoad; };
  return 2 * std::ranges::count_if(loads, is_cpu_bound) >= std::ssize(loads);
}

}  // namespace peerex
