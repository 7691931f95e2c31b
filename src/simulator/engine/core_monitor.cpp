#include "simulator/engine/core_monitor.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "core/cpus.h"

namespace peerex {

CoreMonitor::CoreMonitor() {
  for (const int cpu : get_allowed_cpus()) cpu_times_[cpu] = {};
  read_cpu_times();
}

void CoreMonitor::read_cpu_times() {
  time_ = std::chrono::steady_clock::now();
  std::ifstream statistics("/proc/stat");
  std::string line;
  std::getline(statistics, line);
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    int cpu = 0;
    TimeNs user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0, steal = 0;
    std::istringstream(line.substr(3)) >> cpu >> user >> nice >> system >> idle >> io_wait >> irq >> soft_irq >> steal;
    const TimeNs tick_ns = kSecond / sysconf(_SC_CLK_TCK);
    if (cpu_times_.contains(cpu)) cpu_times_[cpu] = {(idle + io_wait) * tick_ns, steal * tick_ns};
  }
}

ForeignLoads CoreMonitor::measure_loads(const std::map<int, TimeNs>& own_times_ns) {
  const auto previous_time = time_;
  const std::map<int, CpuTimes> previous_cpu_times = cpu_times_;
  read_cpu_times();
  const auto interval_ns = static_cast<double>(std::chrono::nanoseconds(time_ - previous_time).count());
  ForeignLoads loads;
  for (const auto& [cpu, times] : cpu_times_) {
    const CpuTimes& previous = previous_cpu_times.at(cpu);
    const TimeNs own_ns = own_times_ns.contains(cpu) ? own_times_ns.at(cpu) : 0;
    stolen_shares_[cpu] = static_cast<double>(times.stolen_ns - previous.stolen_ns) / interval_ns;
    loads[cpu] = 1 - stolen_shares_[cpu] - static_cast<double>(times.idle_ns - previous.idle_ns + own_ns) / interval_ns;
  }
  return loads;
}

std::size_t choose_cpu_count(const ForeignLoads& loads, bool has_cpu_bound_load) {
  // On fewer, whole CPUs are too coarse a share.
  constexpr std::size_t kMinCpuCount = 8;
  // Within this share of one half, the uncontended CPUs are taken for what another run has left to this one.
  constexpr double kTolerance = 0.125;
  const auto uncontended_count =
      std::ranges::count_if(loads, [](const auto& entry) { return entry.second <= kContendedLoad; });
  const double uncontended_share = static_cast<double>(uncontended_count) / static_cast<double>(loads.size());
  if (loads.size() < kMinCpuCount || uncontended_share > 0.5 + kTolerance) return loads.size();
  if (uncontended_share >= 0.5 - kTolerance) return uncontended_count;
  return has_cpu_bound_load ? loads.size() : loads.size() / 2;
}

void avoid_contended_cpus(const ForeignLoads& loads, int first_cpu, std::size_t central_count,
                          std::span<int> worker_cpus) {
  const auto is_contended = [&](int cpu) { return loads.at(cpu) > kContendedLoad; };
  std::vector<int> idle_cpus;
  for (const auto& [cpu, load] : loads) {
    if (!is_contended(cpu) && std::ranges::count(worker_cpus, cpu) == 0) idle_cpus.push_back(cpu);
  }
  std::ranges::rotate(idle_cpus, std::ranges::lower_bound(idle_cpus, first_cpu));
  auto idle_cpu = idle_cpus.begin();
  for (std::size_t worker = 0; worker < worker_cpus.size(); ++worker) {
    if (!is_contended(worker_cpus[worker])) continue;
    if (idle_cpu != idle_cpus.end()) {
      worker_cpus[worker] = *idle_cpu++;
    } else if (worker < central_count && central_count < worker_cpus.size()) {
      const auto partner = std::ranges::find_if_not(worker_cpus.subspan(central_count), is_contended);
      if (partner != worker_cpus.end()) std::swap(worker_cpus[worker], *partner);
    }
  }
}

}  // namespace peerex
