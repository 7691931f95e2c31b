#include "tests/checker/support/machine_rows.h"

namespace peerex {
namespace {

using enum ControlMode;

constexpr int kDurationMs = 12'000;
constexpr double kTransformerReactancePu = 0.14;

/// Two units without active power, which are in `mode`.
std::unique_ptr<SyntheticRun> make_joint_run(ControlMode mode, double target_pu, std::string_view scenario = "") {
  auto run = make_synchronised_run(scenario, kDurationMs, 2);
  for (const char* const bridge : {"u01.b1", "u02.b1"})
    run->edit_rows<Firing>(bridge, 0, kEndMs, [&](Firing& row) { row.setpoint = {1, target_pu, mode}; });
  return run;
}

/// From `start_ms` on, the units' loadings are `spread_pu` apart, and the twin has the same voltages.
void set_station(SyntheticRun& run, double start_ms, double bus_pu, double loading_pu = 0, double spread_pu = 0) {
  for (const auto& [unit, current_pu] : {std::pair("u01", loading_pu), {"u02", loading_pu + spread_pu}}) {
    const double voltage_pu = bus_pu + kTransformerReactancePu * current_pu;
    const auto power_pu = static_cast<float>(voltage_pu * current_pu);
    run.edit_rows<MachineObservation>(unit, start_ms, kEndMs, [&](MachineObservation& row) {
      row.voltage_pu = row.twin_voltage_pu = voltage_pu;
      row.active_power_pu = 0;
      row.reactive_power_pu = power_pu;
    });
  }
}

TEST(JointControl, FailsABusThatDoesNotApproachItsTarget) {
  const auto run = make_joint_run(kBusVoltage, 1.01);
  set_station(*run, 0, 1.0);
  EXPECT_EQ(list_voltage_violations(*run), "station_off_target fail");
  for (int step = 1; step <= 20; ++step) set_station(*run, 100 + 100 * step, 1 + 0.0005 * step);
  EXPECT_EQ(list_voltage_violations(*run), "");
}

TEST(JointControl, AllowsASettledBusAnErrorOfTwoThousandths) {
  const auto run = make_joint_run(kBusVoltage, 1.0, "grid.fluctuation_pu = 0");
  set_station(*run, 0, 1.0);
  set_station(*run, 6000, 1.0019);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 6000, 1.0021);
  EXPECT_EQ(list_voltage_violations(*run), "station_off_target fail");
}

TEST(JointControl, SteadyTrafficDoesNotExcuseTheBus) {
  const auto run = make_joint_run(kBusVoltage, 1.01);
  set_station(*run, 0, 1.0);
  run->edit_rows<Firing>("u01.b1", 200, kEndMs, [](TimeNs time_ns, Firing& row) {
    const auto version = static_cast<std::uint64_t>(time_ns / from_ms(100));
    row.setpoint = {version, version % 2 == 0 ? 1.0105 : 1.0095, kBusVoltage};
  });
  EXPECT_EQ(list_voltage_violations(*run), "station_off_target fail");
}

/// Joint control begins 50 ms after both units' voltage setpoints have risen by `step_pu`. 300 ms later, the bus
/// and the loadings have the given errors for 200 ms.
std::string list_violations_after_step(double step_pu, double bus_error_pu, double spread_pu = 0) {
  const auto run = make_joint_run(kVoltage, 1.0, "grid.fluctuation_pu = 0");
  for (const char* const bridge : {"u01.b1", "u02.b1"}) {
    run->edit_rows<Firing>(bridge, 1000, kEndMs, [&](Firing& row) { row.setpoint = {2, 1 + step_pu, kVoltage}; });
    run->edit_rows<Firing>(bridge, 1050, kEndMs, [](Firing& row) { row.setpoint = {3, 1.0, kBusVoltage}; });
  }
  set_station(*run, 0, 1.0);
  set_station(*run, 1350, 1 + bus_error_pu, 0, spread_pu);
  set_station(*run, 1550, 1.0);
  return list_voltage_violations(*run);
}

TEST(JointControl, ExcusesTheBusInProportionToAnEarlierVoltageStep) {
  EXPECT_EQ(list_violations_after_step(0.02, 0.008), "");
  EXPECT_EQ(list_violations_after_step(0.02, 0.02), "station_off_target fail");
  EXPECT_EQ(list_violations_after_step(0.002, 0.008), "station_off_target fail");
}

TEST(JointControl, ExcusesTheSharingInProportionToAnEarlierVoltageStep) {
  EXPECT_EQ(list_violations_after_step(0.02, 0, 0.08), "");
  EXPECT_EQ(list_violations_after_step(0.002, 0, 0.08), "unequal_sharing fail");
}

TEST(JointControl, ExcuseOfAnEarlierVoltageStepDecays) {
  const auto run = make_joint_run(kVoltage, 1.0, "grid.fluctuation_pu = 0");
  apply_setpoint(*run, 1000, {2, 1.05, kVoltage});
  for (const char* const bridge : {"u01.b1", "u02.b1"})
    run->edit_rows<Firing>(bridge, 1050, kEndMs, [](Firing& row) { row.setpoint = {3, 1.0, kBusVoltage}; });
  set_station(*run, 0, 1.0);
  set_station(*run, 1500, 1.003);
  set_station(*run, 2000, 1.0);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 7000, 1.003);
  EXPECT_EQ(list_voltage_violations(*run), "station_off_target fail");
}

TEST(JointControl, FailsAStationThatMissesItsReactivePower) {
  const auto run = make_joint_run(kStationReactivePower, 0.1, "grid.fluctuation_pu = 0");
  set_station(*run, 0, 1.0, 0.1);
  set_station(*run, 6000, 1.0, 0.119);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 6000, 1.0, 0.121);
  EXPECT_EQ(list_voltage_violations(*run), "station_off_target fail");
}

TEST(JointControl, FailsUnequalLoadingsUnlessALimiterHoldsOne) {
  const auto run = make_joint_run(kBusVoltage, 1.0);
  set_station(*run, 0, 1.0, 0, 0.019);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 0, 1.0, 0, 0.03);
  EXPECT_EQ(list_voltage_violations(*run), "unequal_sharing fail");
  run->edit_rows<ControllerObservation>(
      "u02.c1", 0, kEndMs, [](ControllerObservation& row) { row.limiter_mask = get_mask(Limiter::kUnderExcitation); });
  EXPECT_EQ(list_voltage_violations(*run), "");
}

TEST(JointControl, JudgesTheLoadingOfAUnitWhoseControllersRestartedOnALimiter) {
  const auto run =
      make_joint_run(kBusVoltage, 1.0, "event = [{at_ms = 1000, type = 'crash', target = 'u02.c*', duration_ms = 10}]");
  set_station(*run, 0, 1.0, 0, 0.05);
  run->edit_rows<ControllerObservation>(
      "u02.c1", 0, 1000, [](ControllerObservation& row) { row.limiter_mask = get_mask(Limiter::kUnderExcitation); });
  EXPECT_THAT(list_voltage_violations(*run), testing::HasSubstr("unequal_sharing"));
}

TEST(JointControl, LeavesTheVerdictOpenUntilTheBusHasArrived) {
  const auto run = make_joint_run(kBusVoltage, 1.0);
  set_station(*run, 0, 1.0);
  apply_setpoint(*run, kDurationMs - 500, {2, 1.005, kBusVoltage});
  EXPECT_EQ(list_voltage_violations(*run), "");
  const CheckResult result = run->write_and_check();
  EXPECT_THAT(result.get_promise(Promise::kVoltage).open_questions,
              testing::Contains(testing::Field(&OpenQuestion::message, testing::HasSubstr("target is 1.0050"))));
}

TEST(JointControl, FailsAVoltageThatMovesAfterTheEndOfJointControl) {
  const auto run = make_joint_run(kHold, 0);
  set_station(*run, 0, 1.02);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 6000, 1.009);
  EXPECT_THAT(list_voltage_violations(*run), testing::HasSubstr("voltage_not_held fail"));
}

TEST(JointControl, FailsAVoltageThatMovesWhileNoGatewayRuns) {
  const auto run = make_joint_run(kBusVoltage, 1.0, "event = [{at_ms = 1000, type = 'crash', target = 'gateway*'}]");
  set_station(*run, 0, 1.0);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 6000, 1.011);
  EXPECT_THAT(list_voltage_violations(*run), testing::HasSubstr("voltage_not_held fail"));
}

TEST(JointControl, FailsAUnitThatIsSkippedAlthoughItsModePermitsTheRequest) {
  for (const ControlMode mode : {kBusVoltage, kHold}) {
    SyntheticRun run;
    run.add_request("station", 100, 1.0, SetpointResult::kRefused, 0);
    run.edit_rows<RequestRow>("", 0, kEndMs, [mode](RequestRow& row) { row.request.mode = mode; });
    run.edit_rows<ClientReply>("gateway1", 0, kEndMs,
                               [](ClientReply& reply) { reply.reason = ReplyReason::kNotParticipating; });
    EXPECT_EQ(run.write_and_check().get_promise(Promise::kSetpoint).verdict,
              mode == kHold ? Verdict::kPass : Verdict::kFail);
  }
}

void set_limited(SyntheticRun& run, double start_ms, double end_ms) {
  for (const char* const controller : {"u01.c1", "u02.c1"}) {
    run.edit_rows<ControllerObservation>(controller, start_ms, end_ms, [](ControllerObservation& row) {
      row.limiter_mask = get_mask(Limiter::kOverExcitation);
    });
  }
}

TEST(JointControl, NamesALimiterThatKeepsAUnitFromItsHeldVoltage) {
  // The limiter acts from the start, so that no interval shows the held voltage, or only later.
  for (const auto& [mode, start_ms] : {std::pair(kHold, 0), {kHold, 6000}, {kOff, 6000}}) {
    const auto run = make_joint_run(mode, 0);
    set_station(*run, 0, 1.0);
    set_limited(*run, start_ms, kEndMs);
    set_station(*run, start_ms, 0.995);
    EXPECT_EQ(list_voltage_violations(*run), "");
    set_station(*run, start_ms, 0.95);
    EXPECT_EQ(list_voltage_violations(*run), "limited outside") << get_name(mode) << " from " << start_ms;
  }
}

TEST(JointControl, KeepsTheHeldVoltageThroughALimitedInterval) {
  const auto run = make_joint_run(kHold, 0);
  set_station(*run, 0, 1.0);
  set_limited(*run, 5900, 6000);
  set_station(*run, 5950, 1.02);
  EXPECT_THAT(list_voltage_violations(*run), testing::HasSubstr("voltage_not_held fail"));
}

TEST(JointControl, JudgesAHeldVoltageNearTheEndOfTheSetpointRange) {
  const auto run = make_joint_run(kHold, 0);
  set_station(*run, 0, 1.095);
  EXPECT_EQ(list_voltage_violations(*run), "");
  set_station(*run, 6000, 1.08);
  EXPECT_EQ(list_voltage_violations(*run), "voltage_not_held fail");
}

TEST(JointControl, JudgesATargetInTheLastPartOfAnInterval) {
  const auto run = make_synchronised_run("", 5090, 2);
  set_station(*run, 0, 1.0);
  apply_setpoint(*run, 0, {1, 1.0, kBusVoltage});
  EXPECT_EQ(run->write_and_check().get_promise(Promise::kVoltage).verdict, Verdict::kPass);
  apply_setpoint(*run, 5013, {2, 1.05, kBusVoltage});
  const CheckResult result = run->write_and_check();
  EXPECT_EQ(result.get_promise(Promise::kVoltage).verdict, Verdict::kUndecided);
  EXPECT_EQ(result.joint_control.value_or(JointControlState{}).target_pu, 1.05);
}

TEST(JointControl, ReportsTheErrorOfTheBusAndListsItsExcuse) {
  const auto run = make_joint_run(kBusVoltage, 1.0,
                                  "event = [{at_ms = 3000, type = 'grid_fault', reactance_pu = 1, duration_ms = 100}]");
  set_station(*run, 0, 1.0);
  set_station(*run, 3000, 0.92, 0.2);
  set_station(*run, 3100, 1.0);
  const CheckResult result = run->write_and_check();
  EXPECT_NEAR(result.metrics.max_voltage_error_pct.value, 8, 1e-3);
  ASSERT_EQ(result.excursions.size(), 2);
  EXPECT_EQ(result.excursions.front().cause, "grid_event");
}

}  // namespace
}  // namespace peerex
