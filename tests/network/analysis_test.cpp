#include <fmt/core.h>
#include <gmock/gmock.h>

#include "network/analysis/bound_check.h"
#include "network/analysis/periodic_queue.h"
#include "tests/network/support/test_network.h"

namespace peerex {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

TEST(PeriodicQueue, CountsOnlyTheWindowsThatCanOverlap) {
  PeriodicQueue queue({{0, 0, 10}, {0, 0, 10}, {500, 500, 10}, {995, 995, 10}}, {{kUnbounded, 1}}, 1000, 12);
  EXPECT_DOUBLE_EQ(queue.find_latest_departure(0), -5 + 12 + 30);
  EXPECT_DOUBLE_EQ(queue.find_latest_departure(500), 500 + 12 + 10);
  EXPECT_DOUBLE_EQ(queue.find_max_backlog(), 30);
}

TEST(PeriodicQueue, CountsEveryRepetitionOfAWindowLongerThanThePeriod) {
  PeriodicQueue queue({{0, 2000, 10}}, {{kUnbounded, 1}}, 1000, 0);
  EXPECT_DOUBLE_EQ(queue.find_latest_departure(2000), 2030);
}

TEST(PeriodicQueue, FramesFromOneLinkQueueOnlyIfThatLinkIsFaster) {
  const std::vector<ArrivalWindow> windows(6, {0, 100, 10});
  EXPECT_DOUBLE_EQ(PeriodicQueue(windows, {{10, 1}}, 1000, 0).find_latest_departure(100), 110);
  EXPECT_DOUBLE_EQ(PeriodicQueue(windows, {{10, 10}}, 1000, 0).find_latest_departure(100), 100 - 5 + 60);
}

TEST(Analysis, BoundsOfFanInBehindOneFullFrameMatchTheClosedForm) {
  TestNetwork network(4);
  network.plant.timing.cycle_us = 1000;
  for (const NodeId source : {0, 1}) {
    network.flows.push_back({.source = source,
                             .subscribers = {3},
                             .max_frame_bytes = 125,
                             .burst_bytes = 250,
                             .rate_mbit_s = 1.25,
                             .period_cycles = 1});
  }
  network.add_flow(2, {3}, TrafficClass::kRecord);
  network.plant.topology[1] = network.plant.topology[0];
  const BoundPair latency_us = analyze_network(network.plant, network.flows).lans[0].latency_us;
  EXPECT_NEAR(latency_us.scheduled, 1 + 12.336 + 2, 1e-9);
  EXPECT_NEAR(latency_us.unscheduled, 2 + 12.336 + 4, 1e-9);
}

TEST(Analysis, ReferencePlantNeedsAtMostHalfTheDeadline) {
  const TestNetwork network("discovery.scope = 'plant'");
  const NetworkAnalysis analysis = analyze_network(network.plant, network.flows);
  EXPECT_LE(analysis.get_latency_bound_us(), 200);
  EXPECT_EQ(format_deadline_warning(analysis), "");
  EXPECT_TRUE(analysis.single_points_of_failure.empty());
}

TEST(Analysis, SlowLinkIsNamedAndMakesTheOtherLanASinglePointOfFailure) {
  const TestNetwork network("plant.unit_count = 2\nlink.'u02.b3/b'.delay_us = 390");
  const NetworkAnalysis analysis = analyze_network(network.plant, network.flows);
  EXPECT_FALSE(analysis.is_deadline_met());
  EXPECT_THAT(format_deadline_warning(analysis), AllOf(HasSubstr("links:\n  link u02.b3/b"), Not(HasSubstr("LAN A"))));
  EXPECT_THAT(analysis.single_points_of_failure, Contains(Field(&SinglePointOfFailure::name, "a.hall/up")));
  EXPECT_THAT(analysis.single_points_of_failure, Not(Contains(Field(&SinglePointOfFailure::name, "a.u01"))));
}

TEST(Analysis, OverloadAndPossibleOverflowHaveNoBound) {
  for (const char* text :
       {"link.'a.hall/up'.rate_mbit_s = 10", "network.queue_capacity_bytes = 2048\ntiming.stagger = false"}) {
    const TestNetwork network(fmt::format("plant.unit_count = 8\n{}", text));
    EXPECT_EQ(analyze_network(network.plant, network.flows).get_latency_bound_us(), kUnbounded) << text;
  }
}

TEST(BoundCheck, ReportsANetworkSlowerThanTheAnalysedOneUnlessAnEventVoidsTheBound) {
  TestNetwork network("plant.unit_count = 1\nlink.'u01.s1/a'.delay_us = 200");
  network.add_control_cycle(0);
  Lan lan(network.plant, network.flows, 0, 1);
  ASSERT_FALSE(run_lan(lan, network, 2 * kMillisecond).empty());
  const TestNetwork analysed("plant.unit_count = 1");
  const NetworkAnalysis analysis = analyze_network(analysed.plant, analysed.flows);
  const auto check_with_event = [&](const Event& event) { return check_bounds(analysis, 0, lan, {&event, 1}); };

  EXPECT_THAT(check_with_event({.type = EventType::kCrash}).violations,
              testing::ElementsAre(HasSubstr("sample from u01.s1/a")));
  const BoundCheck slow_sensor =
      check_with_event({.type = EventType::kSlow, .target = *network.plant.layout.find_node("u01.s1")});
  EXPECT_EQ(slow_sensor.bound, ApplicableBound::kUnscheduled);
  EXPECT_GT(slow_sensor.check_count, 0);
  EXPECT_EQ(slow_sensor.violation_count, 0);
  EXPECT_EQ(check_with_event({.type = EventType::kLinkNoise, .duplicate_ratio = 1}).check_count, 0);
}

}  // namespace
}  // namespace peerex
