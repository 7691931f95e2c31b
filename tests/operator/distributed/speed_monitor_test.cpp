#include "operator/distributed/speed_monitor.h"

#include <gtest/gtest.h>

namespace peerex {
namespace {

struct Window {
  Cycle speed = 0;
  /// The follower's.
  double cycle_time_us = 100;
  double max_speed = 1000;
};

/// Returns the index of the first window after which the monitor reports a slow executor, or -1.
int find_slow_window(const std::vector<Window>& windows) {
  SpeedMonitor monitor;
  SpeedMonitor::Sample sample{.max_speed = 1e9};
  EXPECT_FALSE(monitor.add_sample(sample));
  for (int index = 0; const Window& window : windows) {
    const Cycle cycle_count = window.speed * SpeedMonitor::kWindowNs / kSecond;
    sample = {sample.time_ns + SpeedMonitor::kWindowNs, sample.executor_cycle + cycle_count,
              sample.own_cycle + cycle_count, sample.own_compute_time_ns + cycle_count * from_us(window.cycle_time_us),
              window.max_speed};
    if (monitor.add_sample(sample)) return index;
    ++index;
  }
  return -1;
}

TEST(SpeedMonitor, ReportsOnlyFourSlowWindowsInARow) {
  EXPECT_EQ(find_slow_window({{1000}, {333}, {333}, {333}, {333}}), 4);
  EXPECT_EQ(find_slow_window({{1000}, {0}, {0}, {0}, {0}}), 4);
  EXPECT_EQ(find_slow_window({{1000}, {100}, {100}, {100}, {1000}, {100}, {100}, {100}}), -1);
  EXPECT_EQ(find_slow_window({{1000}, {600}, {600}, {600}, {600}, {600}}), -1);
}

TEST(SpeedMonitor, LoadThatSlowsTheFollowerTooIsNotHeldAgainstTheExecutor) {
  EXPECT_EQ(find_slow_window({{1000}, {200, 400}, {200, 400}, {200, 400}, {200, 400}, {200, 400}}), -1);
  EXPECT_EQ(find_slow_window({{1000}, {100, 400}, {100, 400}, {100, 400}, {100, 400}}), 4);
}

TEST(SpeedMonitor, SpeedThatThePlantDoesNotNeedIsNotExpected) {
  EXPECT_EQ(find_slow_window({{5000}, {1000}, {1000}, {1000}, {1000}}), -1);
  EXPECT_EQ(find_slow_window({{5000, 100, 1e5}, {1000}, {1000}, {1000}, {1000}}), -1);
}

}  // namespace
}  // namespace peerex
