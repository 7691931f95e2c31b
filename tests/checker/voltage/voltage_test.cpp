#include <numbers>

#include "tests/checker/support/machine_rows.h"

namespace peerex {
namespace {

/// What is left of an allowance after one time constant.
constexpr double kRemainder = 1 / std::numbers::e;
constexpr const char* kWithoutStepLimiter = "regulator.limiters_enabled = false";

Verdict check_voltage_verdict(SyntheticRun& run) {
  return run.write_and_check().get_promise(Promise::kVoltage).verdict;
}

void set_limiter(SyntheticRun& run, double start_ms, double end_ms, Limiter limiter) {
  run.edit_rows<ControllerObservation>("u01.c1", start_ms, end_ms,
                                       [&](ControllerObservation& row) { row.limiter_mask = get_mask(limiter); });
}

TEST(Voltage, AllowsOnePercentAndNoMoreWithoutACause) {
  const auto run = make_synchronised_run("", 400);
  expect_voltage_limit(*run, 100, 0.99, -1);
  expect_voltage_limit(*run, 100, 1.01, 1);
  set_voltage(*run, 100, 101, std::nan(""), 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail, twin_deviation fail");
}

TEST(Voltage, IsMeasuredAgainstTheSetpointAndNotAgainstTheTwinsReference) {
  const auto run = make_synchronised_run("", 400);
  run->edit_rows<MachineObservation>("u01", 100, 110,
                                     [](MachineObservation& row) { row.reference_pu = row.twin_reference_pu = 0.95; });
  set_voltage(*run, 100, 110, 0.95);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
  EXPECT_NEAR(run->write_and_check().metrics.max_voltage_error_pct.value, 5, 1e-9);
}

TEST(Voltage, IsCompensatedForDroop) {
  const auto run = make_synchronised_run("regulator.droop_pu = 0.1", 400);
  run->edit_rows<MachineObservation>("u01", 100, 101, [](MachineObservation& row) { row.reactive_power_pu = 0.384; });
  // 0.96 + 0.1 * 0.384 / 0.96 = 1
  set_voltage(*run, 100, 101, 0.96);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_voltage(*run, 100, 101, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
}

TEST(Voltage, StaysWithinAFifthOfAPercentOfTheTwin) {
  const auto run = make_synchronised_run("", 400);
  set_voltage(*run, 100, 110, 1.0019, 1);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_voltage(*run, 100, 110, 1.0021, 1);
  EXPECT_EQ(list_voltage_violations(*run), "twin_deviation fail");
}

/// Returns a run with a wrong sensor, whose voltage is 0.6% from that of a limited twin from 15.2 s on, for 10 ms.
auto make_thermally_limited_run(std::string_view model, std::string_view fault_fields, float overload_pu) {
  auto run = make_synchronised_run(
      fmt::format("regulator = {{model = '{}', oel_limit_pu = 2}}\n"
                  "event = [{{at_ms = 10, type = 'sensor_fault', target = 'u01.s1', mode = 'gain', {}}}]",
                  model, fault_fields),
      15'500);
  set_voltage(*run, 15'200, 15'210, 1.006, 1);
  run->edit_rows<MachineObservation>("u01", 15'200, 15'210, [&](MachineObservation& row) {
    row.twin_limiter_mask = get_mask(Limiter::kOverExcitation);
    row.field_current_pu = 2 + overload_pu;
  });
  return run;
}

TEST(Voltage, ExcusesAThermalLimiterOnlyAfterASensorErrorThatTheVoteTolerates) {
  // SEXS has an independent supply, with which no gain error is excluded.
  for (const auto& [model, fault_fields, expected] :
       {std::tuple("ESST1A", "gain = 1.003", ""),
        {"ESST1A", "gain = 0.5", "twin_deviation fail"},
        {"ESST1A", "gain = 0.5, duration_ms = 5, repeat_count = 2, repeat_interval_ms = 50", ""},
        {"SEXS", "gain = 0.5", ""}}) {
    EXPECT_EQ(list_voltage_violations(*make_thermally_limited_run(model, fault_fields, 0.1F)), expected);
  }
}

TEST(Voltage, ExcusesAThermalLimiterOnlyByTheOverloadThatItRemoves) {
  for (const auto& [overload_pu, expected] :
       {std::pair(0.0041F, ""), {0.0039F, "twin_deviation fail"}, {-0.06F, "twin_deviation fail"}}) {
    EXPECT_EQ(list_voltage_violations(*make_thermally_limited_run("ESST1A", "gain = 1.003", overload_pu)), expected);
  }
  const auto run = make_thermally_limited_run("ESST1A", "gain = 1.003", 0.1F);
  set_voltage(*run, 15'400, 15'410, 1.0079, 1);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_voltage(*run, 15'400, 15'410, 1.0081, 1);
  EXPECT_EQ(list_voltage_violations(*run), "twin_deviation fail");
}

TEST(Voltage, ExcusesASetpointStepInProportionAndLessWithTime) {
  for (const int step_count : {1, 20}) {
    const auto run = make_synchronised_run(kWithoutStepLimiter, 1700);
    for (int index = 1; index <= step_count; ++index) {
      apply_setpoint(*run, 100 - step_count + index,
                     {static_cast<std::uint64_t>(index), 1 + 0.02 * index / step_count});
    }
    set_voltage(*run, 101, kEndMs, 1.02);
    expect_voltage_limit(*run, 100, 0.988, -1);
    expect_voltage_limit(*run, 1600, 1.01 - 0.022 * kRemainder, -1);
    expect_voltage_limit(*run, 1599, 1.03 + 0.002 * kRemainder, 1);
    EXPECT_EQ(run->write_and_check().excursions.at(0).cause, "reference_step");
  }
}

TEST(Voltage, FollowsTheConfiguredRampOrTheStepLimiter) {
  for (const auto& [text, rate_pu_s] : {std::pair("", 0.04), std::pair("regulator.ramp_pu_s = 0.02", 0.02)}) {
    const auto run = make_synchronised_run(text, 1700);
    apply_setpoint(*run, 100, {1, 1.1});
    set_voltage(*run, 100, kEndMs, 1.1);
    // A first-order lag of the ramp, after one time constant.
    const double low_pu = 1 + rate_pu_s * 1.5 * kRemainder;
    expect_voltage_limit(*run, 1600, low_pu - 0.01 - 0.1 * (1.1 - low_pu), -1);
  }
}

TEST(Voltage, AddsANeighboursSetpointChangeOnlyToAnOvershoot) {
  // The neighbours' mean change is 0.05 pu.
  for (const auto& [step_pu, overshoot_pu] : {std::pair(0.01, 0.003), std::pair(0.04, 0.009)}) {
    const auto run = make_synchronised_run(kWithoutStepLimiter, 400, 2);
    run->edit_rows<Firing>("u02.b1", 100, kEndMs, [](Firing& row) { row.setpoint = {1, 1.1}; });
    apply_setpoint(*run, 100, {1, 1 + step_pu});
    expect_voltage_limit(*run, 100, 1.01 + step_pu + overshoot_pu, 1);
  }
}

TEST(Voltage, ExcusesNothingForANeighboursSetpointChange) {
  const auto run = make_synchronised_run(kWithoutStepLimiter, 400, 2);
  run->edit_rows<Firing>("u02.b1", 100, kEndMs, [](Firing& row) { row.setpoint = {1, 1.1}; });
  expect_voltage_limit(*run, 150, 1.01, 1);
}

TEST(Voltage, ExcusesAGridFaultByItsSizeUntilItHasDecayed) {
  const auto run =
      make_synchronised_run("event = [{at_ms = 50, type = 'grid_fault', reactance_pu = 1, duration_ms = 500}]", 2100);
  set_voltage(*run, 50, 550, 0.95);
  run->edit_rows<MachineObservation>("u01", 50, 550, [](MachineObservation& row) { row.active_power_pu = 0.1; });
  expect_voltage_limit(*run, 500, 0.99 - 0.07, -1);
  expect_voltage_limit(*run, 2050, 1.01 + 0.14 * kRemainder, 1);
  const Excursion excursion = run->write_and_check().excursions.at(0);
  EXPECT_EQ(std::tie(excursion.start_ns, excursion.end_ns, excursion.cause),
            std::tuple(from_ms(50), from_ms(550), "grid_event"));
}

TEST(Voltage, DoesNotHoldAnEarlierExcuseThroughANegligibleFault) {
  const auto run = make_synchronised_run(R"(event = [{at_ms = 50, type = 'grid_voltage', value_pu = 0.9},
    {at_ms = 60, type = 'grid_fault', reactance_pu = 100}])",
                                         1600);
  expect_voltage_limit(*run, 1550, 0.99 - 0.1 * kRemainder, -1);
}

TEST(Voltage, ExcusesAChangeOfTheSourceByItsSize) {
  const auto blip =
      make_synchronised_run("event = [{at_ms = 50, type = 'grid_voltage', value_pu = 1.0001, duration_ms = 1}]", 400);
  expect_voltage_limit(*blip, 60, 1.0102, 1);
  const auto ramp =
      make_synchronised_run("event = [{at_ms = 50, type = 'grid_voltage', value_pu = 1.1, ramp_ms = 3000}]", 1600);
  expect_voltage_limit(*ramp, 1550, 1.01 + 0.05 * (1 - kRemainder), 1);
}

TEST(Voltage, ExcusesOnlyAFastFluctuationOfTheSource) {
  expect_voltage_limit(*make_synchronised_run("grid.fluctuation_period_ms = 9999", 400), 100, 1.04, 1);
  expect_voltage_limit(*make_synchronised_run("grid.fluctuation_period_ms = 10000", 400), 100, 1.01, 1);
}

TEST(Voltage, TreatsTheBreakerOfANeighbourAsASwitching) {
  const auto run = make_synchronised_run("", 400, 2);
  set_voltage(*run, 101, 110, 0.95);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
  run->edit_rows<MachineObservation>("u02", 100, kEndMs, [](MachineObservation& row) { row.breaker_closed = 0; });
  EXPECT_EQ(list_voltage_violations(*run), "");
}

TEST(Voltage, IsOutsideAndNamesTheLimiterThatHoldsTheUnit) {
  const auto run = make_synchronised_run("", 2000);
  set_voltage(*run, 100, 200, 0.9);
  set_limiter(*run, 90, 200, Limiter::kSoftStart);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
  set_limiter(*run, 90, 200, Limiter::kStatorCurrent);
  EXPECT_EQ(list_voltage_violations(*run), "limited outside");
  EXPECT_THAT(run->write_and_check().get_promise(Promise::kVoltage).violations.at(0).message,
              testing::HasSubstr("stator_current limiter"));
  set_voltage(*run, 1699, 1700, 0.9902 - 0.09 * kRemainder);
  EXPECT_EQ(list_voltage_violations(*run), "limited outside");
  set_voltage(*run, 1699, 1700, 0.9898 - 0.09 * kRemainder);
  EXPECT_EQ(list_voltage_violations(*run), "limited outside, out_of_band fail");
}

TEST(Voltage, ExcusesSpeedForALimitersRunbackButNotForAConstantExcess) {
  for (const auto& [time_ms, expected] :
       {std::pair(200, "limited outside"), {6000, "limited outside, undamped_oscillation fail"}}) {
    const auto run = make_synchronised_run("", 6100);
    set_voltage(*run, 100, kEndMs, 0.9);
    set_limiter(*run, 90, kEndMs, Limiter::kStatorCurrent);
    run->edit_rows<MachineObservation>("u01", time_ms, time_ms + 1,
                                       [](MachineObservation& row) { row.speed_deviation_pu = 0.0015F; });
    EXPECT_EQ(list_voltage_violations(*run), expected);
  }
}

TEST(Voltage, KeepsALimitedExcessAfterARestartOnlyIfTheLimitActedUntilThen) {
  for (const auto& [limit_end_ms, is_excused] : {std::pair(1000, true), {500, false}}) {
    const auto run =
        make_synchronised_run("event = [{at_ms = 1000, type = 'crash', target = 'u01.b*', duration_ms = 20}]", 3000);
    set_voltage(*run, 100, limit_end_ms, 0.9);
    set_voltage(*run, limit_end_ms, kEndMs, 0.95);
    set_limiter(*run, 90, limit_end_ms, Limiter::kStatorCurrent);
    for (const char* controller : {"u01.c1", "u01.c2", "u01.c3", "u01.c4"})
      run->erase_rows<ControllerObservation>(controller, 1000, 1020);
    EXPECT_EQ(list_voltage_violations(*run).find("out_of_band fail") == std::string::npos, is_excused);
  }
}

TEST(Voltage, CountsTheFieldCeilingAsALimitAfter50Milliseconds) {
  for (const auto& [end_ms, expected] : {std::pair(148, "out_of_band fail"), std::pair(151, "limited outside")}) {
    const auto run = make_synchronised_run("", 400);
    set_voltage(*run, 110, 120, 0.9);
    run->edit_rows<ControllerObservation>("u01.c1", 100, end_ms, [](ControllerObservation& row) { row.command = 1; });
    EXPECT_EQ(list_voltage_violations(*run), expected);
  }
}

TEST(Voltage, MeasuresTheQuantityOfEachMode) {
  struct ModeCase {
    Setpoint setpoint;
    float MachineObservation::*quantity;
    float expected_pu;
  };
  for (const ModeCase& mode :
       {ModeCase{{1, 1.5, ControlMode::kFieldCurrent}, &MachineObservation::field_current_pu, 1.5},
        ModeCase{{1, 0.2, ControlMode::kReactivePower}, &MachineObservation::reactive_power_pu, 0.2},
        ModeCase{{1, -0.8, ControlMode::kPowerFactor}, &MachineObservation::reactive_power_pu, -0.3}}) {
    // A constant error is excused until the ramp towards the setpoint has ended, and that excuse has decayed.
    for (const auto& [error_pu, expected] : {std::pair(0.049F, Verdict::kPass), std::pair(0.06F, Verdict::kFail)}) {
      // The plant must have the rows' load, and an equilibrium at each of the setpoints.
      const auto run = make_synchronised_run("generator.active_power_pu = 0.4\ngrid.voltage_pu = 1.04", 7000);
      apply_setpoint(*run, 0, mode.setpoint);
      run->edit_rows<Firing>("u01.b2", 0, kEndMs, [&](Firing& row) { row.setpoint = mode.setpoint; });
      run->edit_rows<MachineObservation>("u01", 0, kEndMs, [&, error = error_pu](MachineObservation& row) {
        row.active_power_pu = 0.4;
        row.*mode.quantity = mode.expected_pu + error;
      });
      EXPECT_EQ(check_voltage_verdict(*run), expected) << get_name(mode.setpoint.mode);
    }
  }
}

TEST(Voltage, NamesTheRangeOfSetpointsThatKeepsAUnitFromItsReactivePower) {
  for (const auto& [voltage_pu, expected] :
       {std::pair(1.089, "out_of_band fail"), std::pair(1.091, "limited outside")}) {
    const auto run = make_synchronised_run("regulator.transfer_ramp_pu_s = 1", 5000);
    apply_setpoint(*run, 0, {1, 0.3, ControlMode::kReactivePower});
    set_voltage(*run, 0, kEndMs, voltage_pu);
    EXPECT_EQ(list_voltage_violations(*run), expected);
  }
}

TEST(Voltage, ExtendsTheSetpointBoundOnlyByTheGridAllowance) {
  for (const auto& [voltage_pu, expected] : {std::pair(1.08, Verdict::kFail), std::pair(1.085, Verdict::kOutside)}) {
    const auto run = make_synchronised_run(
        "regulator.transfer_ramp_pu_s = 1\nevent = [{at_ms = 4900, type = 'grid_voltage', value_pu = 0.992}]", 5000);
    apply_setpoint(*run, 0, {1, 0.6, ControlMode::kReactivePower});
    set_voltage(*run, 0, kEndMs, 1.1);
    set_voltage(*run, 4910, kEndMs, voltage_pu);
    run->edit_rows<MachineObservation>("u01", 4910, kEndMs,
                                       [](MachineObservation& row) { row.reactive_power_pu = -0.2F; });
    EXPECT_EQ(check_voltage_verdict(*run), expected) << voltage_pu;
  }
}

TEST(Voltage, MayOvershootTheSetpointBoundByATenthOfItsMoveIntoTheRange) {
  for (const auto& [voltage_pu, expected] : {std::pair(0.9175, Verdict::kOutside), {0.9185, Verdict::kFail}}) {
    const auto run = make_synchronised_run("regulator.transfer_ramp_pu_s = 10", 1200);
    set_voltage(*run, 0, kEndMs, 0.82);
    for (const char* bridge : {"u01.b1", "u01.b2"}) {
      run->edit_rows<Firing>(bridge, 0, kEndMs, [](Firing& row) { row.setpoint = {1, 0, ControlMode::kFieldCurrent}; });
    }
    run->edit_rows<MachineObservation>("u01", 0, kEndMs, [](MachineObservation& row) { row.field_current_pu = 0; });
    apply_setpoint(*run, 1190, {2, 0, ControlMode::kReactivePower});
    set_voltage(*run, 1195, kEndMs, voltage_pu);
    run->edit_rows<MachineObservation>("u01", 1195, kEndMs,
                                       [](MachineObservation& row) { row.reactive_power_pu = 0.6F; });
    EXPECT_EQ(check_voltage_verdict(*run), expected) << voltage_pu;
  }
}

TEST(Voltage, DecaysAfterDeExcitation) {
  SyntheticRun run("generator.tdo_p = 1", {"duration_ms=1700"});
  apply_setpoint(run, 100, {1, 0, ControlMode::kOff});
  set_voltage(run, 100, kEndMs, 0);
  expect_voltage_limit(run, 1599, 0.01 + kRemainder, 1);
}

TEST(Voltage, CountsTheCyclesThatOnlyTheRaisedBaseKeepsWithinTheTwinsLimit) {
  for (const auto& [distance_pu, expected_count] : {std::pair(0.00001, 0), std::pair(0.0001, 10)}) {
    SyntheticRun run("generator.tdo_p = 1", {"duration_ms=400"});
    apply_setpoint(run, 100, {1, 0, ControlMode::kOff});
    run.edit_rows<MachineObservation>("u01", 200, 210, [distance = distance_pu](MachineObservation& row) {
      row.reference_pu = row.twin_voltage_pu = 0.01;
      row.voltage_pu = 0.01 + distance;
    });
    EXPECT_EQ(run.write_and_check().metrics.raised_base_count, expected_count);
  }
}

TEST(Voltage, IsUndecidedIfTheLastSecondIsNotSettled) {
  constexpr const char* kGridStep = "event = [{at_ms = 50, type = 'grid_voltage', value_pu = 0.9}]";
  for (const auto& [time_ms, voltage_pu, speed_pu, expected] :
       {std::tuple(499, 0.98, 0.002F, Verdict::kPass), std::tuple(500, 0.9901, 0.00099F, Verdict::kPass),
        std::tuple(500, 0.9899, 0.0F, Verdict::kUndecided), std::tuple(500, 1.0, -0.00101F, Verdict::kUndecided)}) {
    const auto run = make_synchronised_run(kGridStep, 1500);
    set_voltage(*run, time_ms, time_ms + 1, voltage_pu);
    run->edit_rows<MachineObservation>("u01", time_ms, time_ms + 1,
                                       [speed = speed_pu](MachineObservation& row) { row.speed_deviation_pu = speed; });
    const CheckResult result = run->write_and_check();
    EXPECT_EQ(result.verdict, expected);
    EXPECT_EQ(result.get_promise(Promise::kVoltage).open_questions.size(), expected == Verdict::kUndecided);
  }
}

TEST(Voltage, IsOutsideWhileTheMachineSettlesFromFaultsBeyondThePremise) {
  const auto run =
      make_synchronised_run("event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]", 5500);
  set_voltage(*run, 300, 310, 0.95, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band outside");
  set_voltage(*run, 5400, 5410, 0.95, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail, out_of_band outside");
  set_voltage(*run, 1000, 1001, 0.995, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band outside");
}

TEST(Voltage, FailsAfterABreachOfThePremiseThatDidNotMoveTheVoltage) {
  const auto run =
      make_synchronised_run("event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]", 1500);
  set_voltage(*run, 1100, 1110, 0.95, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail, twin_deviation fail");
}

TEST(Voltage, IsOutsideForANeighbourOnlyIfAnUncontrolledUnitMovedTheBus) {
  const auto run = make_synchronised_run("event = [{at_ms = 50, type = 'crash', target = 'u02.b*'}]", 400, 2);
  set_voltage(*run, 300, 310, 0.98, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
  run->edit_rows<MachineObservation>("u02", 200, 400, [](MachineObservation& row) { row.voltage_pu = 0.95; });
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band outside");
  set_voltage(*run, 300, 310, 0.94, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail");
}

TEST(Voltage, IsOutsideForFiveSecondsAfterAnotherStationMovedTheGridButIsStillJudgedAgainstTheTwin) {
  const auto run = make_synchronised_run("", 5200);
  run->edit_rows<MachineObservation>("u01", 100, 101, [](MachineObservation& row) { row.remote_displaced = 1; });
  set_voltage(*run, 5099, 5100, 0.95);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band outside");
  set_voltage(*run, 5099, 5100, 0.95, 0.96);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band outside, twin_deviation fail");
  set_voltage(*run, 5099, 5101, 0.95);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail, out_of_band outside");
}

TEST(Voltage, MustRecoverWithin15SecondsOr60OnARamp) {
  for (const auto& [ramp_pu_s, limit_ms] : {std::pair(0.0, 15'000), std::pair(0.001, 60'000)}) {
    const auto run = make_synchronised_run(
        "event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]", limit_ms + 200);
    set_voltage(*run, 60, kEndMs, 0.95, 1);
    run->edit_rows<MachineObservation>("u01", 0, kEndMs,
                                       [rate_pu_s = ramp_pu_s](TimeNs time_ns, MachineObservation& row) {
                                         row.twin_voltage_pu = row.twin_reference_pu += rate_pu_s * to_seconds(time_ns);
                                       });
    const CheckResult result = run->write_and_check();
    const std::vector<Violation>& violations = result.get_promise(Promise::kVoltage).violations;
    EXPECT_EQ(std::ranges::find(violations, true, &Violation::is_within_premise)->start_ns, from_ms(limit_ms + 70));
    EXPECT_EQ(result.recovery, ramp_pu_s == 0 ? Recovery::kNotRecovered : Recovery::kRecovered);
  }
}

TEST(Voltage, StaysOutsideWhileFaultsHaveErasedTheSetpointInForce) {
  for (const auto& [version, expected] :
       {std::pair(0, "out_of_band outside"), std::pair(1, "out_of_band fail, out_of_band outside")}) {
    const auto run =
        make_synchronised_run("event = [{at_ms = 50, type = 'crash', target = 'u01.b*', duration_ms = 20}]", 15'500);
    apply_setpoint(*run, 20, {1, 1.05});
    run->set_target("", 19, 1, 1.05);
    run->set_target("", 60, version, 1);
    set_voltage(*run, 60, kEndMs, 1, 1.05);
    EXPECT_EQ(list_voltage_violations(*run), expected);
  }
}

TEST(Voltage, DoesNotTakeAColdStartForAFault) {
  const auto run = make_synchronised_run("start = 'cold'", 400);
  set_voltage(*run, 300, 310, 0.95, 1);
  EXPECT_EQ(list_voltage_violations(*run), "out_of_band fail, twin_deviation fail");
}

TEST(Voltage, HasNoVerdictIfARowIsMissing) {
  for (const double time_ms : {0, 100, 399}) {
    SyntheticRun run;
    run.erase_rows<MachineObservation>("u01", time_ms, time_ms + 1);
    expect_no_verdict(run.write_and_check(), "no machines row");
  }
}

TEST(Voltage, IsLimitedOnlyOnTheSideOnWhichTheLimitHoldsIt) {
  for (const double voltage_pu : {0.9, 1.1}) {
    const auto get_expected = [&](bool holds_below) {
      return holds_below == (voltage_pu < 1) ? "limited outside" : "out_of_band fail";
    };
    for (const double command : {-1, 1}) {
      const auto run = make_synchronised_run("", 400);
      set_voltage(*run, 160, 170, voltage_pu);
      run->edit_rows<ControllerObservation>("u01.c1", 100, 200,
                                            [&](ControllerObservation& row) { row.command = command; });
      EXPECT_EQ(list_voltage_violations(*run), get_expected(command > 0)) << command;
    }
    for (const Limiter limiter : {Limiter::kOverExcitation, Limiter::kUnderExcitation, Limiter::kVoltsPerHertz}) {
      const auto run = make_synchronised_run("", 400);
      set_voltage(*run, 160, 170, voltage_pu);
      set_limiter(*run, 100, 200, limiter);
      EXPECT_EQ(list_voltage_violations(*run), get_expected(limiter != Limiter::kUnderExcitation)) << get_name(limiter);
    }
  }
}

TEST(Voltage, JudgesTheBandAfterAPluginHasStoppedTheTwin) {
  const auto run = make_synchronised_run("", 400);
  run->edit_rows<MachineObservation>("u01", 50, kEndMs, [](MachineObservation& row) { row.twin_stopped = 1; });
  set_voltage(*run, 100, 110, 1, 0.9);
  EXPECT_EQ(check_voltage_verdict(*run), Verdict::kUndecided);
  expect_voltage_limit(*run, 200, 0.99, -1);
}

}  // namespace
}  // namespace peerex
