#include "checker/accumulation.h"

#include "checker/findings_format.h"
#include "checker/metric_table.h"
#include "tests/support/plant_run.h"

namespace peerex {
namespace {

constexpr std::string_view kPlant = R"(
  duration_ms = 56000
  plant.unit_count = 2
  recorder = { pre_trigger_ms = 50, post_trigger_ms = 100 }
)";
/// The checks end at 26, 36 and 46 s. The last two windows then start at 16 and 26 s.
constexpr TimeNs kFirstEndNs = 26 * kSecond;

/// Checks the run as a running plant does, and stores the findings between the checks.
CheckResult check_in_windows(const PlantRun& plant_run) {
  StoredRun run(plant_run.get_directory());
  CheckResult result;
  for (TimeNs end_ns = kFirstEndNs; end_ns <= plant_run.get_scenario().duration_ns; end_ns += 10 * kSecond) {
    const CheckResult earlier = decode_findings(encode_findings(result));
    result = extend_result(earlier, run, {get_next_window_start_ns(earlier, run.get_plant()), end_ns}, 1);
  }
  return result;
}

void expect_equal_assessments(const Assessment& actual, const Assessment& expected) {
  for (const Promise promise : kPromises) {
    SCOPED_TRACE(get_name(promise));
    const PromiseResult& result = actual.get_promise(promise);
    EXPECT_EQ(get_name(result.verdict), get_name(expected.get_promise(promise).verdict));
    EXPECT_EQ(result.violation_count, expected.get_promise(promise).violation_count);
    EXPECT_EQ(result.violations.size(), expected.get_promise(promise).violations.size());
  }
  EXPECT_EQ(actual.get_promise(Promise::kFreshness).check_count, expected.get_promise(Promise::kFreshness).check_count);
  for (const auto& [name, member] : kCountMetrics) EXPECT_EQ(actual.metrics.*member, expected.metrics.*member) << name;
  for (const auto& [name, member] : kMaximumMetrics)
    EXPECT_NEAR((actual.metrics.*member).value, (expected.metrics.*member).value, 1e-6) << name;
}

void expect_result_of_one_check(const PlantRun& run) {
  const CheckResult result = check_in_windows(run);
  ASSERT_EQ(result.evidence_error, "");
  expect_equal_assessments(result, run.get_result());
  for (std::size_t unit = 0; unit < result.units.size(); ++unit)
    expect_equal_assessments(result.units[unit], run.get_result().units[unit]);
  EXPECT_EQ(result.records.size(), run.get_result().records.size());
  EXPECT_EQ(result.rejoins.size(), run.get_result().rejoins.size());
  EXPECT_EQ(result.excursions.size(), run.get_result().excursions.size());
}

TEST(Accumulation, PassesAHealthyPlantWithEventsAcrossEachBoundary) {
  const PlantRun run(std::string(kPlant) + R"(
    operators.rate_per_s = 100
    event = [
      { at_ms = 5999.6, type = "crash", target = "u01.c1", duration_ms = 20, repeat_count = 5, repeat_interval_ms = 10000 },
      { at_ms = 6000.1, type = "crash", target = "u02.s2", duration_ms = 500, repeat_count = 5, repeat_interval_ms = 10000 },
      { at_ms = 5980, type = "trigger_record", target = "u01", repeat_count = 5, repeat_interval_ms = 10000 },
      { at_ms = 15950, type = "grid_fault", reactance_pu = 0.5, duration_ms = 80, repeat_count = 3, repeat_interval_ms = 10000 },
      { at_ms = 1000, type = "crash", target = "u01.b3", duration_ms = 40000 }])");
  ASSERT_TRUE(run.has_passed());
  expect_result_of_one_check(run);
}

TEST(Accumulation, CountsEachBreachOnce) {
  const PlantRun run(std::string(kPlant) + R"(
    event = [
      { at_ms = 500, type = "crash", target = "u01.c*", duration_ms = 200 },
      { at_ms = 35900, type = "crash", target = "u02.c*", duration_ms = 200 }])");
  ASSERT_EQ(run.get_result().verdict, Verdict::kOutside);
  expect_result_of_one_check(run);
}

TEST(Accumulation, CountsRepliesThatAreLaterThanTheLeadIn) {
  const PlantRun run(std::string(kPlant) + R"(
    operators.rate_per_s = 2
    event = [{ at_ms = 1000, type = "pause", target = "gateway1", duration_ms = 48000 },
             { at_ms = 1100, type = "setpoint", target = "u01", value_pu = 1.001, gateway = "gateway1" },
             { at_ms = 1200, type = "setpoint", target = "u01", value_pu = 1.002, gateway = "gateway1", request_id = "a" },
             { at_ms = 2000, type = "setpoint", target = "u01", value_pu = 1.003, gateway = "gateway2" }])");
  ASSERT_EQ(run.get_metrics().setpoints_unknown, 0);
  expect_result_of_one_check(run);
}

TEST(Accumulation, KeepsATripOutsideAfterItsCauseHasLeftTheWindow) {
  const PlantRun run(std::string(kPlant) + R"(
    event = [{ at_ms = 500, type = "wrong_output", target = "u01.c*", value_pu = 1, duration_ms = 8000 },
             { at_ms = 400, type = "load_rejection", target = "u01" }])");
  ASSERT_NE(run.get_result().units[0].trip_ns, kNever);
  ASSERT_EQ(run.get_result().verdict, Verdict::kOutside);
  const CheckResult result = check_in_windows(run);
  EXPECT_EQ(result.verdict, Verdict::kOutside);
  EXPECT_EQ(result.units[0].trip_ns, run.get_result().units[0].trip_ns);
}

TEST(Accumulation, HoldsBackOnlyAVoltageFailureThatALaterTripCanExplain) {
  CheckResult result;
  result.duration_ns = 30 * kSecond;
  result.units.resize(1);
  std::vector<Violation>& violations = result.units[0].get_promise(Promise::kVoltage).violations;
  violations = {{.start_ns = kSecond, .is_within_premise = false}, {.start_ns = 25 * kSecond + 1}};
  EXPECT_TRUE(has_provisional_failure(result));
  violations[1].start_ns = 25 * kSecond;
  EXPECT_FALSE(has_provisional_failure(result));
}

TEST(Accumulation, FailsForALateBreachWithinThePremise) {
  const PlantRun run(std::string(kPlant) + R"(
    event = [{ at_ms = 44000, type = "trigger_record", target = "u01" }])");
  ASSERT_TRUE(run.has_passed());
  std::filesystem::resize_file((run.get_directory() / run.get_result().records[0].path).replace_extension(".dat"), 10);
  const PromiseResult records = check_in_windows(run).get_promise(Promise::kRecords);
  EXPECT_EQ(records.verdict, Verdict::kFail);
  EXPECT_EQ(records.violation_count, 1);
}

}  // namespace
}  // namespace peerex
