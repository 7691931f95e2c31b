#include <fmt/core.h>

#include <algorithm>

#include "simulator/timeline/node_condition.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

PlantRun run_events(const std::string& events) {
  return PlantRun("duration_ms = 60\nplant.unit_count = 1\nevent = [" + events + "]");
}

TimeInterval get_interval_around(double time_ms) { return {from_ms(time_ms - 0.01), from_ms(time_ms + 0.01)}; }

TEST(EventTiming, ACrashBetweenLatchAndReleaseDiscardsTheStep) {
  const PlantRun run = run_events(R"({ at_ms = 10.5, type = "crash", target = "u01.c1" },
                                     { at_ms = 10.56, type = "crash", target = "u01.c2" })");
  EXPECT_EQ(run.read_rows<ControllerObservation>("u01.c1", get_interval_around(10.55)).size(), 0);
  EXPECT_EQ(run.read_rows<ControllerObservation>("u01.c2", get_interval_around(10.55)).size(), 1);
}

TEST(EventTiming, ABridgePausedAfterChoosingDoesNotFireLate) {
  const PlantRun run = run_events(R"({ at_ms = 10.97, type = "pause", target = "u01.b1", duration_ms = 0.5 })");
  const auto firings = run.read_rows<Firing>("u01.b1", {from_ms(10.5), from_ms(12.5)});
  ASSERT_EQ(firings.size(), 1);
  EXPECT_EQ(firings.front().row.cycle, 12);
}

TEST(EventTiming, EndingsPrecedeStartsAtOneInstant) {
  const PlantRun run = run_events(R"({ at_ms = 20, type = "link_down", target = "b.hall/up" },
                                     { at_ms = 10, type = "link_down", target = "a.hall/up", duration_ms = 10 })");
  const auto rows = run.read_rows<EventRow>("", get_interval_around(20));
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0].row.active, 0);
  EXPECT_EQ(rows[1].row.active, 1);
}

TEST(EventTiming, AnEventCountsFromItsAcknowledgement) {
  const PlantRun run = run_events(R"(
    { at_ms = 5, type = "setpoint", target = "u01", value_pu = 1.001, gateway = "gateway2", request_id = "x" },
    { at_ms = 0.25, type = "crash", target = "u01.c1", after_acknowledgement = "x" })");
  const auto replies = run.read_rows<ClientReply>("gateway2");
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(run.read_rows<EventRow>().back().time_ns, replies.front().time_ns + 250 * kMicrosecond);
}

TEST(EventTiming, AnEventJustBeforeTheEndOfASegmentDoesNotDeadlockTheRun) {
  for (const double at_ms : {63.85, 63.9, 63.95, 63.99}) {
    const PlantRun run(fmt::format(R"(
      duration_ms = 100
      plant.unit_count = 5
      network.trunk_delay_us = 250
      event = [{{ at_ms = {}, type = "pause", target = "u01.c1", duration_ms = 5 }}])",
                                   at_ms));
    EXPECT_TRUE(run.has_passed()) << at_ms;
  }
}

TEST(NodeCondition, TheLongestOfOverlappingDelaysApplies) {
  const Scenario scenario = parse_scenario(R"(event = [
    { at_ms = 1, type = "slow", target = "u01.c1", delay_us = 900 },
    { at_ms = 1, type = "disk_fault", target = "u01.c1", mode = "slow", delay_us = 700 },
    { at_ms = 2, type = "slow", target = "u01.c1", delay_us = 1 },
    { at_ms = 2, type = "disk_fault", target = "u01.c1", mode = "slow", delay_us = 1 }])");
  std::vector<const Event*> events;
  events.reserve(scenario.events.size());
  for (const Event& event : scenario.events) events.push_back(&event);
  const NodeCondition condition = get_node_condition(events.front()->target, events);
  EXPECT_EQ(condition.output_delay_ns, 900 * kMicrosecond);
  EXPECT_EQ(condition.disk.extra_delay_ns, 700 * kMicrosecond);
}

TEST(OperatorTraffic, HasTheConfiguredRateAndSkew) {
  const PlantRun run("duration_ms = 2000\nplant.unit_count = 2\noperators = { rate_per_s = 200, zipf_exponent = 2 }");
  const auto requests = run.read_rows<RequestRow>();
  EXPECT_NEAR(requests.size(), 400, 60);
  EXPECT_NEAR(std::ranges::count_if(requests, [](const auto& timed) { return timed.row.request.unit == 1; }), 80, 27);
}

}  // namespace
}  // namespace peerex
