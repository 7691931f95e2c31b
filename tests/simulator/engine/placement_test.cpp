#include <gmock/gmock.h>

#include <thread>

#include "core/cpus.h"
#include "simulator/engine/core_monitor.h"
#include "simulator/engine/task_placement.h"

namespace peerex {
namespace {

using testing::ElementsAre;

TEST(BalanceGroups, GivesUnitsToWorkersWithOtherWorkOnlyIfThatIsFaster) {
  const Workload workload{.service_costs = {0.1, 0.2}, .fixed_costs = {0.5, 0.5, 0, 0, 0}, .speeds = {1, 1, 1, 1, 1}};
  EXPECT_THAT(balance_groups(workload, std::vector(4, -1)), ElementsAre(3, 4, 2, 2));
  const std::vector<int> group_workers = balance_groups(workload, std::vector(7, -1));
  EXPECT_THAT(group_workers, ElementsAre(0, 1, 2, 3, 4, 2, 2));
  EXPECT_DOUBLE_EQ(compute_makespan(workload, group_workers), 1.5);
}

TEST(BalanceGroups, MovesOnlyTheUnitsOfASlowWorker) {
  const Workload workload{.service_costs = {0, 0}, .fixed_costs = {0, 0, 0}, .speeds = {1, 1, 0.3}};
  const std::vector<int> group_workers = balance_groups(workload, std::vector{0, 1, 2, 0, 1, 2, 0, 0});
  EXPECT_THAT(std::span(group_workers).first(6), ElementsAre(0, 1, 0, 0, 1, 1));
}

TEST(AvoidContendedCpus, UsesIdleCpusAndThenSparesTheCentralWorkers) {
  std::vector worker_cpus{0, 1, 2, 3};
  avoid_contended_cpus({{0, 0.5}, {1, 0.5}, {2, 0.5}, {3, 0.1}, {4, 0.9}, {5, 0}}, 0, 2, worker_cpus);
  EXPECT_THAT(worker_cpus, ElementsAre(5, 3, 2, 1));
}

TEST(CoreMonitor, CountsABusyThreadThatIsNotTheRunsOwn) {
  const int cpu = get_allowed_cpus().front();
  CoreMonitor monitor;
  const auto start_time = std::chrono::steady_clock::now();
  std::jthread([&] {
    pin_thread(cpu);
    while (std::chrono::steady_clock::now() < start_time + std::chrono::milliseconds(500))
      std::ignore = get_pinned_cpu();
  }).join();
  CoreMonitor copy = monitor;
  EXPECT_GT(monitor.measure_loads({}).at(cpu), kContendedLoad);
  const TimeNs own_time_ns = std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time).count();
  EXPECT_LT(copy.measure_loads({{cpu, own_time_ns}}).at(cpu), kContendedLoad);
}

}  // namespace
}  // namespace peerex
