#include "tests/checker/expectations.h"

namespace peerex {
namespace {

constexpr std::string_view kGridFault =
    "event = [{at_ms = 50, type = 'grid_fault', reactance_pu = 1, duration_ms = 50}]";

void set_voltages(SyntheticRun& run, double start_ms, double end_ms, double voltage_pu, double twin_voltage_pu) {
  run.edit_rows<MachineObservation>("u01", start_ms, end_ms, [&](MachineObservation& row) {
    row.voltage_pu = voltage_pu;
    row.twin_voltage_pu = twin_voltage_pu;
  });
}

TEST(Voltage, AllowsOnePercentAndNoMoreWithoutACause) {
  SyntheticRun run;
  set_voltages(run, 100, 110, 0.9901, 1);
  expect_violations(run, {});
  set_voltages(run, 100, 110, 0.9899, 0.9899);
  expect_violations(run, {"voltage out_of_band fail"});
}

TEST(Voltage, ExcusesAndListsAnExcursionThatTheTwinShares) {
  SyntheticRun run(kGridFault);
  set_voltages(run, 100, 110, 0.95, 0.9519);
  const CheckResult result = expect_violations(run, {});
  ASSERT_EQ(result.excursions.size(), 1);
  EXPECT_EQ(result.excursions[0].start_ns, from_ms(100));
  EXPECT_EQ(result.excursions[0].end_ns, from_ms(110));
  EXPECT_EQ(result.excursions[0].cause, "grid_event");
  EXPECT_NEAR(result.metrics.max_voltage_error_pct.value, 5, 1e-9);
  EXPECT_NEAR(result.metrics.max_twin_deviation_pct.value, 0.19, 1e-9);
}

TEST(Voltage, FailsAwayFromTheTwinOrForNan) {
  for (const double voltage_pu : {0.9479, std::nan("")}) {
    SyntheticRun run(kGridFault);
    set_voltages(run, 100, 110, voltage_pu, 0.95);
    expect_violations(run, {"voltage out_of_band fail"});
  }
}

TEST(Voltage, FailsIfTheTwinIsNearItsOwnReference) {
  SyntheticRun run(kGridFault);
  set_voltages(run, 100, 110, 0.95, 0.95);
  run.edit_rows<MachineObservation>("u01", 100, 110, [](MachineObservation& row) { row.twin_reference_pu = 0.957; });
  expect_violations(run, {"voltage out_of_band fail"});
}

TEST(Voltage, ExcusesOnlyFiveSecondsOfALastingEvent) {
  SyntheticRun run("event = [{at_ms = 50, type = 'line_trip', line = 1}]", {"duration_ms=5100"});
  set_voltages(run, 50, 5050, 0.95, 0.95);
  expect_violations(run, {});
  set_voltages(run, 5050, 5051, 0.95, 0.95);
  expect_violations(run, {"voltage out_of_band fail"});
}

TEST(Voltage, ExcusesAReferenceStepOfHalfAPercentOrALimiter) {
  const auto find_cause = [](double reference_pu, std::uint8_t limiter_mask) {
    SyntheticRun run;
    run.edit_rows<MachineObservation>("u01", 90, 400, [&](MachineObservation& row) {
      row.reference_pu = row.twin_reference_pu = reference_pu;
      row.twin_limiter_mask = limiter_mask;
    });
    set_voltages(run, 100, 110, 0.95, 0.95);
    const CheckResult result = run.write_and_check();
    return result.verdict == Verdict::kPass ? result.excursions.at(0).cause : "none";
  };
  EXPECT_EQ(find_cause(1.005, 0), "reference_step");
  EXPECT_EQ(find_cause(1.0049, 0), "none");
  EXPECT_EQ(find_cause(1, 1), "limiter");
}

TEST(Voltage, IsOutsideWhileTheMachineSettlesFromFaultsBeyondThePremise) {
  SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = ['u01.b1', 'u01.b2'], duration_ms = 20}]",
                   {"duration_ms=5500"});
  set_voltages(run, 300, 310, 0.95, 1);
  expect_violations(run, {"voltage out_of_band outside"});
  set_voltages(run, 5400, 5410, 0.95, 1);
  expect_violations(run, {"voltage out_of_band outside", "voltage out_of_band fail"});
  set_voltages(run, 1000, 1001, 0.995, 1);
  expect_violations(run, {"voltage out_of_band outside"});
  set_voltages(run, 300, 310, 0.95, 0.98);
  expect_violations(run, {"voltage out_of_band outside", "voltage out_of_band fail"});
}

TEST(Voltage, TakesPercentagesOfALowReferenceDownToOneTenth) {
  const auto check_error = [](double reference_pu, double error_pu) {
    SyntheticRun run;
    run.edit_rows<MachineObservation>(
        "u01", 0, 400, [&](MachineObservation& row) { row.reference_pu = row.twin_reference_pu = reference_pu; });
    set_voltages(run, 0, 400, reference_pu + error_pu, reference_pu);
    return run.write_and_check().verdict;
  };
  EXPECT_EQ(check_error(0.2, 0.0019), Verdict::kPass);
  EXPECT_EQ(check_error(0.2, 0.0021), Verdict::kFail);
  EXPECT_EQ(check_error(0, 0.0009), Verdict::kPass);
  EXPECT_EQ(check_error(0, 0.0011), Verdict::kFail);
}

TEST(Voltage, FailsAfterABreachOfThePremiseThatDidNotMoveTheVoltage) {
  SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'u01.b[12]', duration_ms = 20}]",
                   {"duration_ms=1500"});
  set_voltages(run, 1100, 1110, 0.95, 1);
  expect_violations(run, {"voltage out_of_band fail"});
}

TEST(Voltage, DoesNotExcuseAChangeOfMode) {
  SyntheticRun run;
  run.edit_rows<ControllerObservation>("u01.c1", 50, 400, [](ControllerObservation& row) {
    row.setpoint = {7, 0.3, ControlMode::kReactivePower};
  });
  set_voltages(run, 100, 110, 0.95, 0.95);
  EXPECT_EQ(run.write_and_check().get_promise(Promise::kVoltage).verdict, Verdict::kFail);
}

TEST(Voltage, IsOutsideForANeighbourOnlyIfAnUncontrolledUnitMovedTheBus) {
  SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'u02.b*'}]", {"plant.unit_count=2"});
  set_voltages(run, 300, 310, 0.98, 1);
  expect_violations(run, {"voltage out_of_band fail"});
  run.edit_rows<MachineObservation>("u02", 200, 400, [](MachineObservation& row) { row.voltage_pu = 0.95; });
  expect_violations(run, {"voltage out_of_band outside"});
  set_voltages(run, 300, 310, 0.94, 1);
  expect_violations(run, {"voltage out_of_band outside", "voltage out_of_band fail"});
  set_voltages(run, 300, 310, 0.98, 0.98);
  expect_violations(run, {"voltage out_of_band outside", "voltage out_of_band fail"});
}

TEST(Voltage, MustRecoverWithin15SecondsOr60OnARamp) {
  for (const auto& [ramp_pu_s, limit_ms] : {std::pair(0.0, 15'000), std::pair(0.001, 60'000)}) {
    const int duration_ms = limit_ms + 200;
    SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]",
                     {fmt::format("duration_ms={}", duration_ms), "plant.bridges_per_unit=2"});
    set_voltages(run, 60, duration_ms, 0.95, 1);
    run.edit_rows<MachineObservation>("u01", 0, duration_ms,
                                      [rate_pu_s = ramp_pu_s](TimeNs time_ns, MachineObservation& row) {
                                        row.twin_voltage_pu = row.twin_reference_pu += rate_pu_s * to_seconds(time_ns);
                                      });
    const CheckResult result = expect_violations(run, {"voltage out_of_band outside", "voltage out_of_band fail"});
    EXPECT_EQ(result.get_promise(Promise::kVoltage).violations.back().start_ns, from_ms(limit_ms + 70));
    EXPECT_EQ(result.recovery, ramp_pu_s == 0 ? Recovery::kNotRecovered : Recovery::kRecovered);
  }
}

TEST(Voltage, StaysOutsideAfterATripOnlyIfThePremiseWasBreached) {
  for (const auto& [trip_ms, verdict, recovery] : {std::tuple(40, Verdict::kFail, Recovery::kNotRecovered),
                                                   std::tuple(1060, Verdict::kOutside, Recovery::kNotJudged),
                                                   std::tuple(1080, Verdict::kFail, Recovery::kNotRecovered)}) {
    SyntheticRun run("event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]",
                     {"duration_ms=15200", "plant.bridges_per_unit=2"});
    set_voltages(run, 60, 15200, 0.5, 1);
    run.edit_rows<MachineObservation>("u01", trip_ms, 15200, [](MachineObservation& row) { row.trip_mask = 1; });
    const CheckResult result = run.write_and_check();
    EXPECT_EQ(result.get_promise(Promise::kVoltage).verdict, verdict);
    EXPECT_EQ(result.recovery, recovery);
  }
}

TEST(Voltage, DoesNotTakeAColdStartForAFault) {
  SyntheticRun run("start = 'cold'");
  set_voltages(run, 300, 310, 0.95, 1);
  expect_violations(run, {"voltage out_of_band fail"});
}

TEST(Voltage, HasNoVerdictIfARowIsMissing) {
  for (const double time_ms : {0, 100, 399}) {
    SyntheticRun run;
    run.erase_rows<MachineObservation>("u01", time_ms, time_ms + 1);
    expect_no_verdict(run.write_and_check(), "no machines row");
  }
}

}  // namespace
}  // namespace peerex
