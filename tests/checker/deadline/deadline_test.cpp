#include <fmt/core.h>

#include "tests/checker/support/expectations.h"

namespace peerex {
namespace {

TEST(Deadline, FailsForALateMessageAndReportsItsLatency) {
  SyntheticRun run;
  run.add_delivery_failure("u01.s1", "u01.c2", 100.05, 400'001);
  const CheckResult result = expect_violations(run, {"deadline late fail"});
  EXPECT_EQ(result.metrics.max_control_latency_us.value, 400.001);
  EXPECT_EQ(result.metrics.max_control_latency_us.node, "u01.c2");
  EXPECT_EQ(result.metrics.max_control_latency_us.time_ns, from_ms(100.05));
  EXPECT_EQ(result.metrics.max_control_latency_b_us.value, 45);
}

TEST(Deadline, HasNoVerdictIfALossHasNoFailureRow) {
  SyntheticRun run;
  run.edit_rows<DeliverySummary>("u01", 100, 101, [](DeliverySummary& row) { --row.delivered_count; });
  expect_no_verdict(run.write_and_check(), "no failure row");
}

TEST(Deadline, HasNoVerdictIfACycleHasNoSummary) {
  for (const double start_ms : {0, 100, 390}) {
    SyntheticRun run;
    run.erase_rows<DeliverySummary>("u01", start_ms, start_ms + 10);
    expect_no_verdict(run.write_and_check(), "no deliveries row");
  }
}

struct LossCase {
  const char* name;
  /// Each is active from 100 to 110 ms unless it sets at_ms itself.
  std::vector<std::string> events;
  /// Of the loss of a command from u01.c1 to u01.b1 at 105.55 ms; empty if the command was not owed.
  std::string verdict;
};

class LostCommand : public testing::TestWithParam<LossCase> {};

TEST_P(LostCommand, IsJudgedByHealthPathsAndPremise) {
  std::string events;
  for (const std::string& event : GetParam().events) {
    events += fmt::format("{{{}{}}},", event,
                          event.find("at_ms") == std::string::npos ? ", at_ms = 100, duration_ms = 10" : "");
  }
  SyntheticRun run("event = [" + events + "]", {"plant.unit_count=2"});
  run.add_delivery_failure("u01.c1", "u01.b1", 105.55);
  const std::string& verdict = GetParam().verdict;
  expect_violations(run, verdict.empty() ? std::set<std::string>{} : std::set{"deadline lost " + verdict});
}

const std::string kTrunkADown = "type = 'link_down', target = 'a.hall/up'";

INSTANTIATE_TEST_SUITE_P(
    Deadline, LostCommand,
    testing::ValuesIn(std::vector<LossCase>{
        {"NoFault", {}, "fail"},
        {"OneLanDown", {kTrunkADown}, "fail"},
        {"BothLansCut", {kTrunkADown, "type = 'switch_reboot', target = 'b.rack1'"}, ""},
        {"RootSwitchDown", {kTrunkADown, "type = 'switch_reboot', target = 'b.room'"}, ""},
        {"OtherPairCut", {kTrunkADown, "type = 'switch_reboot', target = 'b.rack2'"}, "outside"},
        {"OtherUnitCut", {kTrunkADown, "type = 'switch_reboot', target = 'b.u02'"}, "fail"},
        {"CutInItsDirection", {kTrunkADown, "type = 'link_down', target = 'u01.b1/b', direction = 'in'"}, ""},
        {"CutInTheOtherDirection",
         {kTrunkADown, "type = 'link_down', target = 'u01.b1/b', direction = 'out'"},
         "outside"},
        {"Lossy", {kTrunkADown, "type = 'link_noise', target = 'b.hall/up', loss_ratio = 0.1"}, ""},
        {"OnlyDuplicating", {kTrunkADown, "type = 'link_noise', target = 'b.hall/up', duplicate_ratio = 0.1"}, "fail"},
        {"CutWhileInTransit", {kTrunkADown, "type = 'link_down', target = 'b.hall/up', at_ms = 105.6"}, ""},
        {"CutAfterTheDeadline", {kTrunkADown, "type = 'link_down', target = 'b.hall/up', at_ms = 106.5"}, "fail"},
        {"UnhealthySender", {"type = 'slow', target = 'u01.c1', delay_us = 500"}, ""},
        {"DelayedOutputsStillLeaving",
         {"type = 'slow', target = 'u01.c1', delay_us = 5000, at_ms = 99, duration_ms = 2"},
         ""},
        {"DelayedOutputsHaveLeft",
         {"type = 'slow', target = 'u01.c1', delay_us = 1000, at_ms = 99, duration_ms = 2"},
         "fail"},
        {"UnhealthyReceiver", {"type = 'pause', target = 'u01.b1'"}, ""},
        {"OneOtherNodeOfEachRole", {"type = 'isolate', target = ['u01.c2', 'u01.s1', 'u01.b2', 'u02.c3']"}, "fail"},
        {"TwoOtherControllers", {"type = 'pause', target = ['u01.c2', 'u01.c3']"}, "outside"},
        {"TwoSensors", {"type = 'crash', target = ['u01.s1', 'u01.s2']"}, "outside"},
        {"SecondControllerStillRejoining",
         {"type = 'pause', target = 'u01.c2'", "type = 'crash', target = 'u01.c3', at_ms = 90, duration_ms = 13"},
         "outside"},
        {"SecondControllerHasRejoined",
         {"type = 'pause', target = 'u01.c2'", "type = 'crash', target = 'u01.c3', at_ms = 90, duration_ms = 9"},
         "fail"},
    }),
    [](const auto& parameter) { return parameter.param.name; });

TEST(Deadline, FailsIfNoControllerPublishesForMoreThanTwoCycles) {
  for (const auto& [end_ms, expected] : {std::pair(102, Verdict::kPass), std::pair(103, Verdict::kFail)}) {
    SyntheticRun run;
    for (const char* const controller : {"u01.c1", "u01.c2", "u01.c3", "u01.c4"})
      run.set_joining(controller, 100, end_ms);
    EXPECT_EQ(run.write_and_check().get_promise(Promise::kDeadline).verdict, expected);
  }
}

TEST(Deadline, CountsALateMessageOnALossyPath) {
  SyntheticRun run("event = [{at_ms = 0, type = 'link_noise', target = '?.hall/up', loss_ratio = 1e-9}]");
  run.add_delivery_failure("u01.s1", "u01.c2", 100.05, 542'000);
  EXPECT_EQ(expect_violations(run, {"deadline late fail"}).metrics.max_control_latency_us.value, 542);
}

TEST(Deadline, ExcusesOnlyTheDelayThatTheFaultOfANodeCanAdd) {
  // The path has 5 links, each of which takes 12.336 us for the largest frame, and 4 switches.
  for (const auto& [fault, limit_us] : std::initializer_list<std::pair<const char*, int>>{
           {"type = 'slow', target = 'u01.s1', delay_us = 30", 430},
           {"type = 'pause', target = 'u01.s1', duration_ms = 0.03, repeat_count = 21, repeat_interval_ms = 5", 430},
           {"type = 'slow', target = 'u01.c2', delay_us = 30", 400},
           {"type = 'clock_error', target = 'u01.s1', offset_us = -20, drift_ppm = -100", 430},
           {"type = 'clock_error', target = 'u01.c2', offset_us = 20", 400},
           {"type = 'babble', target = 'u01.c2', traffic_class = 'status', rate_mbit_s = 1000", 461},
           {"type = 'babble', target = 'u01.s1', rate_mbit_s = 1000", 723}}) {
    for (int latency_us = std::max(limit_us, 401); latency_us <= limit_us + 1; ++latency_us) {
      SCOPED_TRACE(fmt::format("{}: {} us", fault, latency_us));
      SyntheticRun run(fmt::format("event = [{{at_ms = 0, {}}}]", fault));
      run.add_delivery_failure("u01.s1", "u01.c2", 100.05, latency_us * 1000);
      const CheckResult result = run.write_and_check();
      EXPECT_EQ(result.get_promise(Promise::kDeadline).verdict,
                latency_us > limit_us ? Verdict::kFail : Verdict::kPass);
      EXPECT_EQ(result.metrics.max_raw_control_latency_us.value, latency_us);
    }
  }
}

TEST(Deadline, RareBabbleDoesNotExcuseADelayInEveryCycle) {
  for (const auto& [rate_mbit_s, expected] : {std::pair(0.01, Verdict::kFail), std::pair(1.0, Verdict::kPass)}) {
    SyntheticRun run(
        fmt::format("event = [{{at_ms = 0, type = 'babble', target = 'u01.s1', rate_mbit_s = {}}}]", rate_mbit_s));
    for (int time_ms = 100; time_ms < 300; ++time_ms)
      run.add_delivery_failure("u01.s1", "u01.c2", time_ms + 0.05, 410'000);
    EXPECT_EQ(run.write_and_check().get_promise(Promise::kDeadline).verdict, expected);
  }
}

}  // namespace
}  // namespace peerex
