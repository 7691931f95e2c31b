#include <gmock/gmock.h>

#include <thread>

#include "core/cpus.h"
#include "simulator/engine/core_monitor.h"
#include "simulator/engine/gang_schedule.h"
#include "simulator/engine/preemption_timer.h"
#include "simulator/engine/work_division.h"

namespace peerex {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Lt;
using testing::UnorderedElementsAre;
using RoleWorkers = WorkDivision::RoleWorkers;

/// Each unit costs 1.
Workload make_workload(std::vector<double> fixed_costs, bool may_divide_units) {
  std::vector<double> speeds(fixed_costs.size(), 1);
  return {{0.4, 0.25, 0.35}, may_divide_units, {0, 0}, std::move(fixed_costs), std::move(speeds)};
}

WorkDivision place_whole_units(const std::vector<int>& workers) {
  WorkDivision division{.service_workers = {0, 0}};
  for (const int worker : workers) division.unit_workers.push_back({worker, worker, worker});
  return division;
}

std::ptrdiff_t count_divided_units(const WorkDivision& division) {
  return std::ranges::count_if(division.unit_workers, [](const RoleWorkers& workers) {
    return std::ranges::min(workers) != std::ranges::max(workers);
  });
}

TEST(BalanceWork, GivesUnitsToWorkersWithOtherWorkOnlyIfThatIsFaster) {
  const Workload workload = make_workload({0.5, 0.5, 0, 0, 0}, false);
  EXPECT_THAT(balance_work(workload, place_whole_units({-1, -1})).unit_workers, UnorderedElementsAre(Each(2), Each(3)));
  const WorkDivision division = balance_work(workload, place_whole_units(std::vector(5, -1)));
  EXPECT_THAT(division.unit_workers, UnorderedElementsAre(Each(0), Each(1), Each(2), Each(3), Each(4)));
  EXPECT_DOUBLE_EQ(compute_makespan(workload, division), 1.5);
}

TEST(BalanceWork, MovesOnlyTheUnitsOfASlowWorker) {
  Workload workload = make_workload({0, 0, 0}, false);
  workload.speeds[2] = 0.3;
  EXPECT_THAT(balance_work(workload, place_whole_units({0, 1, 2, 0, 1, 2})).unit_workers,
              ElementsAre(Each(0), Each(1), Each(Lt(2)), Each(0), Each(1), Each(Lt(2))));
}

TEST(BalanceWork, DividesUnitsOnlyIfThatIsFaster) {
  const Workload workload = make_workload({0, 0, 0}, true);
  const WorkDivision division = balance_work(workload, place_whole_units({0, 1, 2, 0, 1, 2, 0}));
  EXPECT_EQ(count_divided_units(division), 1);
  EXPECT_DOUBLE_EQ(compute_makespan(workload, division), 2.42);
  EXPECT_EQ(balance_work(workload, division).unit_workers, division.unit_workers);
  EXPECT_EQ(count_divided_units(balance_work(workload, place_whole_units(std::vector(6, -1)))), 0);
  EXPECT_EQ(count_divided_units(balance_work(workload, place_whole_units(std::vector(4, -1)))), 0);
}

TEST(BalanceWork, ReplacesADivisionThatIsNoLongerAllowed) {
  Workload workload = make_workload({0, 0, 0}, true);
  const WorkDivision divided = balance_work(workload, place_whole_units(std::vector(7, -1)));
  workload.may_divide_units = false;
  const WorkDivision whole = balance_work(workload, divided);
  EXPECT_EQ(count_divided_units(whole), 0);
  EXPECT_LT(compute_makespan(workload, whole), compute_makespan(workload, divided));

  workload.max_worker_count = 1;
  const WorkDivision limited = balance_work(workload, whole);
  EXPECT_THAT(limited.unit_workers, Each(Each(0)));
  EXPECT_LT(compute_makespan(workload, limited), compute_makespan(workload, whole));
}

TEST(AvoidContendedCpus, UsesIdleCpusAndThenSparesTheCentralWorkers) {
  std::vector worker_cpus{0, 1, 2, 3};
  avoid_contended_cpus({{0, 0.5}, {1, 0.5}, {2, 0.5}, {3, 0.1}, {4, 0.9}, {5, 0}}, 0, 2, worker_cpus);
  EXPECT_THAT(worker_cpus, ElementsAre(5, 3, 2, 1));
}

TEST(PreemptionTimers, RunFromAHighLoadUntilTheCpuIsUncontendedOrHasNoWorker) {
  const int cpu = get_allowed_cpus().front();
  PreemptionTimers timers;
  const auto has_timer_after = [&](double load, const std::vector<int>& worker_cpus) {
    timers.update_timers({{cpu, load}}, worker_cpus);
    timers.set_running(true);
    return timers.has_timer(cpu);
  };
  EXPECT_FALSE(has_timer_after(0.5, {cpu}));
  EXPECT_TRUE(has_timer_after(0.8, {cpu}));
  EXPECT_TRUE(has_timer_after(0.5, {cpu}));
  EXPECT_FALSE(has_timer_after(0.1, {cpu}));
  EXPECT_TRUE(has_timer_after(0.8, {cpu}));
  EXPECT_FALSE(has_timer_after(0.8, {}));
}

TEST(ChooseCpuCount, LeavesHalfOfTheCpusToAnotherRun) {
  const auto choose_count = [](int contended_count, bool has_cpu_bound_load) {
    ForeignLoads loads;
    for (int cpu = 0; cpu < 32; ++cpu) loads[cpu] = cpu < contended_count ? 0.5 : 0;
    return choose_cpu_count(loads, has_cpu_bound_load);
  };
  EXPECT_EQ(choose_count(4, false), 32);
  EXPECT_EQ(choose_count(25, false), 16);
  EXPECT_EQ(choose_count(17, true), 15);
  EXPECT_EQ(choose_count(32, true), 32);
  EXPECT_EQ(choose_cpu_count({{0, 0.5}, {1, 0.5}}, false), 2);
}

TEST(GangSelector, KeepsTheFasterModeAndRetriesTheOther) {
  const auto count_enabled_intervals = [](double gang_rate) {
    GangSelector selector;
    int enabled_count = 0;
    for (int index = 0; index < 100; ++index) {
      selector.add_measurement(selector.is_enabled() ? gang_rate : 1, true);
      enabled_count += static_cast<int>(selector.is_enabled());
    }
    selector.add_measurement(gang_rate, false);
    EXPECT_FALSE(selector.is_enabled());
    return enabled_count;
  };
  EXPECT_THAT(count_enabled_intervals(2), testing::AllOf(testing::Gt(95), Lt(99)));
  EXPECT_THAT(count_enabled_intervals(0.5), testing::AllOf(testing::Gt(1), Lt(5)));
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
