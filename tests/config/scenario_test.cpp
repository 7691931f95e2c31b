#include "config/scenario.h"

#include <gmock/gmock.h>

namespace peerex {
namespace {

using testing::ElementsAre;

const std::filesystem::path kMissionPath = PEEREX_SOURCE_DIRECTORY "/scenarios/mission.toml";

TEST(Scenario, LoadsTheMission) {
  const Scenario scenario = load_scenario(kMissionPath);
  EXPECT_EQ(scenario.duration_ns, 10 * kSecond);
  EXPECT_EQ(scenario.plant.layout.get_node_count(), 724);
  EXPECT_EQ(scenario.plant.discovery.scope, DiscoveryScope::kPlant);
  EXPECT_EQ(scenario.plant.units.at(39).generator.h, 4.741);
  EXPECT_EQ(scenario.plant.grid.lines.at(1).x_pu, 0.4);
  EXPECT_EQ(scenario.operators.units.size(), 40);
  ASSERT_EQ(scenario.events.size(), 92);
  EXPECT_EQ(scenario.events[3].start_ns, 1'550'500'000);
  EXPECT_EQ(scenario.events[3].disk, DiskState::kEmpty);
  EXPECT_EQ(get_target_name(scenario.events[5], scenario.plant), "a.hall/up");
  EXPECT_EQ(get_target_name(scenario.events[7], scenario.plant), "b.room");
}

TEST(Scenario, OverridesApplyToTopLevelAndNestedKeys) {
  const std::vector<std::string> overrides{"seed=18446744073709551615",    "start=cold",
                                           "network.shaping=false",        "network.topology=unit-cells",
                                           "unit.u02.generator.h=3",       "link.u01.c1/b.delay_us=7",
                                           "link.\"u01.c1/a\".delay_us=8", "plant.unit_count=3",
                                           "plant.unit_count=2.0",         "grid.lines=[{x_pu=0.3}]"};
  const Scenario scenario = parse_scenario("seed = 5", overrides);
  EXPECT_EQ(scenario.seed, UINT64_MAX);
  EXPECT_EQ(scenario.start, StartMode::kCold);
  EXPECT_FALSE(scenario.plant.network.shaping);
  ASSERT_EQ(scenario.plant.units.size(), 2);
  EXPECT_EQ(scenario.plant.units[1].generator.h, 3);
  EXPECT_EQ(scenario.plant.topology[1].devices[0].delay_ns, 7000);
  EXPECT_EQ(scenario.plant.topology[0].devices[0].delay_ns, 8000);
  EXPECT_EQ(scenario.plant.grid.lines.size(), 1);
}

TEST(Scenario, OverridesOneKeyOfANumberedTable) {
  const Scenario scenario = load_scenario(
      kMissionPath, std::array<std::string, 3>{"event.4.at_ms=1551", "event.4.disk=old", "grid.lines.2.x_pu=0.3"});
  EXPECT_EQ(scenario.events[3].start_ns, 1551 * kMillisecond);
  EXPECT_EQ(scenario.events[3].disk, DiskState::kOld);
  EXPECT_EQ(scenario.events[3].duration_ns, kSecond);
  EXPECT_EQ(scenario.plant.grid.lines.at(0).x_pu, 0.4);
  EXPECT_EQ(scenario.plant.grid.lines.at(1).x_pu, 0.3);
}

TEST(Scenario, AppendsATableForEachOverrideOfAdd) {
  const Scenario scenario = load_scenario(
      kMissionPath, std::array<std::string, 3>{"event.add={at_ms=1,type='pause',target='u02.c1'}",
                                               "event.add={at_ms=2,type='crash',target='u03.c1'}", "event.14.at_ms=3"});
  ASSERT_EQ(scenario.events.size(), 94);
  EXPECT_EQ(scenario.events[92].start_ns, 3 * kMillisecond);
  EXPECT_EQ(get_target_name(scenario.events[93], scenario.plant), "u03.c1");
}

TEST(Scenario, RejectsAnOverrideOfAMissingTableOrKey) {
  for (const auto& [assignment, expected] :
       {std::pair{"event.0.at_ms=1", "13 [[event]] tables, which are counted from 1"},
        {"event.14.at_ms=1", "13 [[event]] tables"},
        {"event.1=1", "expected a table"},
        {"event.at_ms=1", "event.N.KEY"},
        {"event.1.at_sm=1", "at_ms"}}) {
    const std::array<std::string, 1> overrides{assignment};
    EXPECT_THAT([&] { std::ignore = load_scenario(kMissionPath, overrides); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
  }
}

TEST(Scenario, ShortenedDurationRemovesLaterEvents) {
  EXPECT_EQ(load_scenario(kMissionPath, std::vector<std::string>{"duration_ms=1520"}).events.size(), 3);
}

TEST(Scenario, ExactUnitNameOverridesGlobWhichOverridesSection) {
  const Scenario scenario = parse_scenario(R"(
    generator.h = 2
    unit.u03.generator.h = 4
    unit."u0*".generator = { h = 3, d = 1 })");
  const std::vector<UnitConfig>& units = scenario.plant.units;
  EXPECT_EQ(units[0].generator.h, 3);
  EXPECT_EQ(units[2].generator.h, 4);
  EXPECT_EQ(units[2].generator.d, 1);
  EXPECT_EQ(units[9].generator.h, 2);
}

TEST(Scenario, ExpandsRepetitionsAndOverlappingTargets) {
  const Scenario scenario = parse_scenario(R"([[event]]
    at_ms = 0.5
    type = "pause"
    target = ["u0[12].c1", "u01.c1"]
    repeat_count = 2
    repeat_interval_ms = 10)");
  std::vector<std::pair<TimeNs, int>> occurrences;
  occurrences.reserve(scenario.events.size());
  for (const Event& event : scenario.events) occurrences.emplace_back(event.start_ns, event.target);
  using testing::Pair;
  EXPECT_THAT(occurrences, ElementsAre(Pair(500'000, 0), Pair(500'000, 18), Pair(10'500'000, 0), Pair(10'500'000, 18)));
}

TEST(FormatScenario, MissionIsAFixedPoint) {
  const std::string text = format_scenario(load_scenario(kMissionPath));
  EXPECT_EQ(parse_scenario(text).events.size(), 92);
  EXPECT_EQ(format_scenario(parse_scenario(text)), text);
}

TEST(FormatScenario, WritesOnlyDifferencesAndWritesThemExactly) {
  const std::string text = R"(duration_ms = inf
seed = "18446744073709551615"
start = "cold"

[plant]
unit_count = 3

[timing]
first_cycle = 4294967290

[grid]
lines = [{ r_pu = 0, x_pu = 0.30000000000000004 }]

[generator]
h = 3

[unit.u01.generator]
h = 4.741

[link."u02.b3/b"]
delay_us = 0.001

[operators]
rate_per_s = 5
target = ["u03", "u01"]

[[event]]
at_ms = 8000000000.000001
type = "setpoint"
target = "u02"
value_pu = nan
mode = "reactive_power"
request_id = "\"quoted\"\n\\ é"
gateway = "gateway2"

[[event]]
at_ms = 0
after_acknowledgement = "\"quoted\"\n\\ é"
type = "isolate"
target = "u02.c1"
duration_ms = 0.000001
direction = "in"
from = ["u02.c2", "archive1"]
)";
  EXPECT_EQ(format_scenario(parse_scenario(text)), text);
}

TEST(FormatEvent, PreservesTheParametersOfEveryType) {
  const PlantConfig plant = parse_scenario("").plant;
  for (std::string keys : {
           R"("crash";target = "archive2";disk = "old")",
           R"("pause";target = "u40.b8";duration_ms = 1.25)",
           R"("slow";target = "u01.c1";delay_us = 12.5)",
           R"("babble";target = "u01.s1";traffic_class = "record";rate_mbit_s = 1000)",
           R"("clock_error";target = "gateway1";offset_us = -5;drift_ppm = 100)",
           R"("disk_fault";target = "u01.c1";mode = "slow";delay_us = 9000)",
           R"("disk_fault";target = "u01.c1";mode = "sync_error")",
           R"("sensor_fault";target = "u01.s2";mode = "gain";gain = 0.9;ramp_ms = 50)",
           R"("sensor_fault";target = "u01.s2";mode = "nan")",
           R"("wrong_output";target = "u01.c4";value_pu = -inf)",
           R"("wrong_output";target = "u01.c4";value_pu = -0.0)",
           R"("link_down";target = "b.rack2/up";direction = "out")",
           R"("link_noise";target = "u01.c1/b";loss_ratio = 0.1;corrupt_ratio = 1e-05;duplicate_ratio = 1
duplicate_delay_us = 4)",
           R"("switch_reboot";target = "b.u07")",
           R"("grid_fault";reactance_pu = 0.1)",
           R"("grid_voltage";value_pu = 0.95;ramp_ms = 10)",
           R"("line_trip";line = 2)",
           R"("load_rejection";target = "u05")",
           R"("trigger_record";target = "u06")",
       }) {
    std::ranges::replace(keys, ';', '\n');
    const std::string text = "\n[[event]]\nat_ms = 1\ntype = " + keys + "\n";
    EXPECT_EQ(format_event(parse_events(text, plant).at(0), plant), text);
  }
}

}  // namespace
}  // namespace peerex
