#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "tests/support/plant_run.h"

// Discovery, liveliness and duplicate elimination in the real nodes, on the emulated LANs.

namespace peerex {
namespace {

template <typename Row>
std::vector<Timed<Row>> read_rows_of_all_nodes(const PlantRun& run, TimeInterval window) {
  const Layout& layout = run.get_scenario().plant.layout;
  std::vector<Timed<Row>> rows;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    std::ranges::copy(run.read_rows<Row>(layout.get_node_name(node), window), std::back_inserter(rows));
  }
  return rows;
}

std::int64_t count_changes(const PlantRun& run, Alarm alarm, bool is_active, TimeInterval window = {}) {
  return std::ranges::count_if(read_rows_of_all_nodes<AlarmChange>(run, window), [&](const auto& timed) {
    return timed.row.alarm == alarm && (timed.row.active != 0) == is_active;
  });
}

std::int64_t count_deaths(const PlantRun& run, double from_time_ms = 0) {
  return count_changes(run, Alarm::kNodeDead, true, {from_ms(from_time_ms), kNever});
}

std::int64_t count_announcements(const PlantRun& run, double from_time_ms = 0) {
  std::int64_t count = 0;
  for (const auto& timed : read_rows_of_all_nodes<DiscoveryObservation>(run, {from_ms(from_time_ms), kNever})) {
    count += timed.row.announcement_count;
  }
  return count;
}

/// Expects that every node processes an announcement of every other within 100 ms, and that none follows.
void expect_one_rediscovery(const PlantRun& run, double time_ms) {
  const Layout& layout = run.get_scenario().plant.layout;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const auto rows =
        run.read_rows<DiscoveryObservation>(layout.get_node_name(node), {from_ms(time_ms), from_ms(time_ms + 100)});
    std::int64_t count = 0;
    for (const auto& timed : rows) count += timed.row.announcement_count;
    ASSERT_GE(count, layout.get_node_count() - 1) << node;
    ASSERT_EQ(rows.back().row.missing_node_count, (std::array<std::uint16_t, kLanCount>{})) << node;
  }
  EXPECT_EQ(count_announcements(run, time_ms + 100), 0);
}

TEST(PubsubPlant, ColdStartHasLinearDiscoveryTrafficAndNoDeath) {
  const PlantRun small_run("start = 'cold'\nduration_ms = 200\nplant.unit_count = 1");
  const PlantRun full_run("start = 'cold'\nduration_ms = 200");
  EXPECT_GE(count_announcements(small_run), 2 * 22 * 21);
  EXPECT_LE(count_announcements(full_run), 40 * count_announcements(small_run));
  EXPECT_EQ(count_deaths(full_run), 0);
}

TEST(PubsubPlant, CrashLoopLeavesControlLatencyUnchanged) {
  const std::string plant = "duration_ms = 400\nplant.unit_count = 2\ndiscovery.scope = 'plant'\n";
  const PlantRun reference_run(plant);
  const PlantRun run(plant + R"(
    [[event]]
    at_ms = 10
    type = "crash"
    target = "u01.c2"
    duration_ms = 3
    repeat_count = 40
    repeat_interval_ms = 7.35)");
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(run.get_metrics().missed_cycle_count, 0);
  // An announcement in transmission blocks a port for less than 2 µs, and a path has five ports.
  EXPECT_LE(run.get_metrics().max_control_latency_us.value,
            reference_run.get_metrics().max_control_latency_us.value + 10);
}

TEST(PubsubPlant, RestartInsideTheLeaseSurvivesDelayedFramesOfOldIncarnations) {
  // With policing, the first switch eliminates the duplicates of the control frames that u01.c2 sends.
  for (const char* setting : {"network.policing = true", "network.policing = false"}) {
    SCOPED_TRACE(setting);
    const PlantRun run(std::string(setting) + R"(
    duration_ms = 300
    plant.unit_count = 1
    event = [{ at_ms = 0, type = "link_noise", target = "u01.c2/*", duplicate_ratio = 1, duplicate_delay_us = 80000 },
             { at_ms = 50, type = "crash", target = "u01.c2", duration_ms = 2, repeat_count = 3, repeat_interval_ms = 20 }])");
    EXPECT_TRUE(run.has_passed());
    EXPECT_EQ(count_deaths(run), 0);
    const auto firings = run.read_rows<Firing>("u01.b1", {from_ms(115), kNever});
    ASSERT_FALSE(firings.empty());
    for (const auto& timed : firings) ASSERT_EQ(timed.row.heard_mask, 0b1111) << to_ms(timed.time_ns);
  }
}

TEST(PubsubPlant, RestartSurvivesDelayedFramesOfOldIncarnationsOnEveryReceiversLink) {
  const PlantRun run(R"(
    duration_ms = 300
    plant.unit_count = 1
    event = [{ at_ms = 0, type = "link_noise", target = "u01.*/a", duplicate_ratio = 0.5, duplicate_delay_us = 30000 },
             { at_ms = 50, type = "crash", target = ["u01.c2", "u01.s1"], duration_ms = 2, repeat_count = 3, repeat_interval_ms = 20 }])");
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(count_deaths(run), 0);
}

TEST(PubsubPlant, EndpointsWorkAfterOutagesAroundEveryTimeout) {
  for (const std::string_view direction : {"in", "out", "both"}) {
    std::string events;
    int time_ms = 10;
    for (const int outage_ms : {5, 7, 13, 14, 15, 33, 41, 130, 170, 180}) {
      events += fmt::format(
          "[[event]]\nat_ms = {}\ntype = 'isolate'\ntarget = ['u01.c3', 'u01.s1', 'u01.b1', 'gateway1', 'archive1']\n"
          "direction = '{}'\nduration_ms = {}\n",
          time_ms, direction, outage_ms);
      time_ms += outage_ms + 60;
    }
    const PlantRun run(fmt::format("duration_ms = {}\nplant.unit_count = 1\n{}", time_ms, events));
    EXPECT_TRUE(run.has_passed()) << direction;
    EXPECT_EQ(count_changes(run, Alarm::kNodeDead, false), count_deaths(run));
    EXPECT_EQ(run.read_rows<Firing>("u01.b1").back().row.heard_mask, 0b1111);
    EXPECT_EQ(run.read_rows<ControllerObservation>("u01.c3").back().row.sensor_mask, 0b111111);
  }
}

TEST(PubsubPlant, ClockStepsCauseNoDeath) {
  const PlantRun run(R"(
    duration_ms = 700
    plant.unit_count = 1
    [[event]]
    at_ms = 10
    type = "clock_error"
    target = ["u01.c1", "u01.s1", "gateway1"]
    offset_us = 500300
    duration_ms = 250
    [[event]]
    at_ms = 350
    type = "clock_error"
    target = ["u01.c1", "u01.s1", "gateway1"]
    offset_us = -500300
    duration_ms = 250)");
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(count_deaths(run), 0);
}

TEST(PubsubPlant, GatewaysDeclare702CrashedNodesDead) {
  const PlantRun run(R"(
    duration_ms = 900
    event = [{ at_ms = 1, type = "crash", target = ["u0*.*", "u1*.*", "u2*.*", "u3*.*"] }])");
  EXPECT_EQ(run.get_metrics().false_death_count, 0);
  std::map<TimeNs, int> step_death_counts;
  const auto changes = run.read_rows<AlarmChange>("gateway1");
  for (const auto& timed : changes) ASSERT_LE(++step_death_counts[timed.time_ns], 16);
  EXPECT_EQ(changes.size(), 702);
}

TEST(PubsubPlant, ComplementaryLossLosesNothing) {
  std::string scenario = "duration_ms = 300\nplant.unit_count = 1\n";
  // Each outage covers one sample and one command; the trunks are idle when it moves to the other LAN.
  for (const auto& [link, time_ms] : {std::pair("a.hall/up", 10), std::pair("b.hall/up", 11)}) {
    scenario += fmt::format(
        "[[event]]\nat_ms = {}\ntype = 'link_noise'\ntarget = '{}'\nloss_ratio = 1\nduration_ms = 0.9\n"
        "repeat_count = 140\nrepeat_interval_ms = 2\n",
        time_ms, link);
  }
  const PlantRun run(scenario);
  EXPECT_TRUE(run.has_passed());
  EXPECT_EQ(count_deaths(run), 0);
  for (const auto& timed : run.read_rows<Firing>("u01.b1")) ASSERT_EQ(timed.row.heard_mask, 0b1111);
  for (const auto& timed : run.read_rows<ControllerObservation>("u01.c1")) ASSERT_EQ(timed.row.sensor_mask, 0b111111);
}

TEST(PubsubPlant, RoomSwitchRebootCausesOneRediscovery) {
  const PlantRun run(R"(
    duration_ms = 550
    plant.unit_count = 4
    discovery.scope = "plant"
    event = [{ at_ms = 10, type = "switch_reboot", target = "b.room", duration_ms = 300 }])");
  EXPECT_TRUE(run.has_passed());
  expect_one_rediscovery(run, 310);
  EXPECT_EQ(count_deaths(run), 0);
  EXPECT_GT(count_changes(run, Alarm::kPathDown, true), 0);
  EXPECT_EQ(count_changes(run, Alarm::kPathDown, false), count_changes(run, Alarm::kPathDown, true));
}

TEST(PubsubPlant, ControllersDriveSoonAfterBothRoomSwitchesReturn) {
  const PlantRun run(R"(
    duration_ms = 550
    plant.unit_count = 4
    discovery.scope = "plant"
    event = [{ at_ms = 10, type = "switch_reboot", target = "*.room", duration_ms = 300 }])");
  EXPECT_TRUE(run.is_safe());
  expect_one_rediscovery(run, 310);
  EXPECT_EQ(count_deaths(run), 0);
  EXPECT_EQ(count_changes(run, Alarm::kObserverIsolated, true), run.get_scenario().plant.layout.get_node_count());
  for (const auto& timed : read_rows_of_all_nodes<ControllerObservation>(run, {from_ms(410), kNever})) {
    ASSERT_EQ(timed.row.state, ControllerState::kDriving);
  }
}

}  // namespace
}  // namespace peerex
