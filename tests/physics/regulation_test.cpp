#include <fmt/core.h>
#include <gtest/gtest.h>

#include "control/regulator.h"
#include "tests/physics/direct_loop.h"

namespace peerex {
namespace {

constexpr auto kVoltage = &MachineObservation::voltage_pu;

std::string format_setpoint(int at_ms, double value_pu, std::string_view mode = "voltage") {
  return fmt::format("{{ at_ms = {}, type = 'setpoint', target = 'u01', value_pu = {}, mode = '{}' }},", at_ms,
                     value_pu, mode);
}

Trajectory run_unit(int duration_ms, std::string_view settings, std::string_view events) {
  return run_direct_loop(
             fmt::format("duration_ms = {}\nplant.unit_count = 1\ngrid.fluctuation_pu = 0\n{}\nevent = [{}]",
                         duration_ms, settings, events))
      .front();
}

TEST(Regulation, SteadyErrorStaysSmallThroughAGridFluctuationPeriod) {
  EXPECT_LE(run_direct_loop("duration_ms = 30000\nplant.unit_count = 1")[0].get_maximum(get_voltage_error), 0.0005);
}

TEST(Regulation, MissionFaultRecoversWithEveryDefault) {
  for (const Trajectory& unit : run_direct_loop("duration_ms = 7000\nevent = [{ at_ms = 1500, type = 'grid_fault', "
                                                "duration_ms = 100, reactance_pu = 0.1 }]")) {
    EXPECT_GT(unit.get_maximum(get_voltage_error), 0.3);
    EXPECT_LE(unit.get_maximum(get_voltage_error, 1700), 0.03);
    EXPECT_LE(unit.get_maximum(get_voltage_error, 4000), 0.008);
    EXPECT_LE(unit.get_maximum(get_twin_deviation), 0.0005);
  }
}

TEST(Regulation, LineTripSettlesOnlyWithTheStabiliser) {
  const std::string event = "{ at_ms = 0, type = 'line_trip', line = 1 }";
  EXPECT_LE(run_unit(8000, "", event).get_maximum(get_voltage_error, 5000), 0.003);
  EXPECT_GT(run_unit(8000, "regulator.pss_enabled = false", event).get_maximum(get_voltage_error, 5000), 0.01);
}

TEST(Regulation, RampLimitsTheRateOfTheReference) {
  const Trajectory unit = run_unit(5000, "regulator.ramp_pu_s = 0.01", format_setpoint(0, 1.04));
  EXPECT_NEAR(unit[2000].twin_reference_pu, 1.02, 1e-4);
  EXPECT_EQ(unit[2000].reference_pu, 1.04);
  EXPECT_EQ(unit.back().twin_reference_pu, 1.04);
  EXPECT_LE(unit.get_maximum([](const auto& row) { return std::abs(row.voltage_pu - row.twin_reference_pu); }), 0.003);
}

TEST(Regulation, DroopLowersTheVoltageWithReactiveLoad) {
  const MachineObservation row =
      run_unit(8000, "regulator.droop_pu = 0.05", "{ at_ms = 0, type = 'grid_voltage', value_pu = 0.9 }").back();
  EXPECT_GT(row.reactive_power_pu, 0.2);
  EXPECT_NEAR(row.voltage_pu, 1 - 0.05 * row.reactive_power_pu, 0.0015);
  EXPECT_LE(get_voltage_error(row), 0.0005);
}

TEST(Modes, TransferAtThePresentOperatingPointIsBumpless) {
  const MachineObservation row = run_unit(1, "", "").front();
  const double power_factor = row.active_power_pu / std::hypot(row.active_power_pu, row.reactive_power_pu);
  const Trajectory unit = run_unit(5000, "sensor.noise_rms_pu = 0",
                                   format_setpoint(1000, row.field_current_pu, "field_current") +
                                       format_setpoint(2000, row.reactive_power_pu, "reactive_power") +
                                       format_setpoint(3000, power_factor, "power_factor") + format_setpoint(4000, 1));
  EXPECT_EQ(unit[3500].mode, ControlMode::kPowerFactor);
  EXPECT_LE(unit.get_maximum([](const auto& sample) { return std::abs(sample.voltage_pu - 1); }), 1e-6);
}

TEST(Modes, ReturnToVoltageModeRampsFromThePresentVoltage) {
  const Trajectory unit = run_unit(14000, "", format_setpoint(0, 1.6, "field_current") + format_setpoint(6000, 1));
  EXPECT_NEAR(unit[6000].field_current_pu, 1.6, 0.002);
  EXPECT_NEAR(unit[8000].voltage_pu, unit[6000].voltage_pu - 0.02, 0.002);
  EXPECT_NEAR(unit.back().voltage_pu, 1, 0.0005);
}

TEST(Modes, ReturnToVoltageModeDuringAGridFaultDoesNotKeepTheFaultVoltage) {
  const Trajectory unit = run_unit(4000, "",
                                   format_setpoint(0, 1.43, "field_current") + format_setpoint(180, 1) +
                                       "{ at_ms = 100, type = 'grid_fault', duration_ms = 100, reactance_pu = 0.15 }");
  EXPECT_LE(unit.get_maximum([](const auto& row) { return std::abs(row.voltage_pu - 1); }, 1000), 0.03);
  EXPECT_EQ(unit.back().reference_pu, 1);
}

TEST(Modes, ReactivePowerAndPowerFactorReachTheirSetpoints) {
  EXPECT_NEAR(run_unit(15000, "", format_setpoint(0, 0.25, "reactive_power")).back().reactive_power_pu, 0.25, 0.002);
  const MachineObservation row = run_unit(15000, "", format_setpoint(0, -0.995, "power_factor")).back();
  EXPECT_NEAR(row.reactive_power_pu / row.active_power_pu, -std::tan(std::acos(0.995)), 0.004);
}

TEST(Modes, ReactivePowerLoopDoesNotWindUpAgainstALimiter) {
  const Trajectory unit = run_unit(10000, "regulator.vhz_limit_pu = 1.02", format_setpoint(0, 0.5, "reactive_power"));
  EXPECT_NEAR(unit.back().reference_pu, 1.02, 0.001);
}

TEST(Modes, ReactivePowerModeReturnsToRatedVoltageAfterALoadRejection) {
  const Trajectory unit =
      run_unit(8000, "",
               format_setpoint(0, 0.2, "reactive_power") + "{ at_ms = 1000, type = 'load_rejection', target = 'u01' }");
  EXPECT_GT(unit[1000].reference_pu, 1.009);
  EXPECT_NEAR(unit.back().voltage_pu, 1, 0.003);
}

TEST(Modes, LossOfVoltageMeasurementHoldsTheFieldCurrent) {
  const Trajectory unit =
      run_unit(14000, "",
               "{ at_ms = 500, type = 'sensor_fault', target = 'u01.s*', mode = 'nan', duration_ms = 7500 },"
               "{ at_ms = 1000, type = 'grid_voltage', value_pu = 0.97, ramp_ms = 1000 }");
  EXPECT_LE(unit.get_maximum(get_voltage_error, 0, 1000), 0.0005);
  EXPECT_NEAR(unit[7900].field_current_pu, unit[0].field_current_pu, 0.002);
  EXPECT_LT(unit[7900].voltage_pu, 0.99);
  EXPECT_NEAR(unit.back().voltage_pu, 1, 0.0005);
}

TEST(Modes, MeanOfStatesFromDifferentModesIsAValidState) {
  const Regulator regulator(parse_scenario("").plant.units[0], 1e-3);
  const Measurement measurement{1, 0.8, 0.1, 1.45, 1.45};
  const Setpoint voltage{0, 1};
  const Setpoint field_current{1, 2, ControlMode::kFieldCurrent};
  RegulatorState first = regulator.make_initial_state(measurement, voltage);
  RegulatorState second = first;
  const double command = regulator.step(measurement, voltage, first).command;
  regulator.step(measurement, field_current, second);
  for (std::size_t index = 0; index < first.size(); ++index) first[index] = (first[index] + second[index]) / 2;
  EXPECT_NEAR(regulator.step(measurement, field_current, first).command, command, 0.002);
}

TEST(Modes, SetpointLimitsDependOnTheMode) {
  const RegulatorConfig config = parse_scenario("").plant.units[0].regulator;
  for (const auto& [mode, valid_pu, invalid_pu] : {std::tuple{ControlMode::kVoltage, 1.1, 1.11},
                                                   {ControlMode::kFieldCurrent, 2.0, -0.1},
                                                   {ControlMode::kReactivePower, -0.5, -1.1},
                                                   {ControlMode::kPowerFactor, -0.9, 0.0},
                                                   {ControlMode::kOff, 0.0, INFINITY}}) {
    EXPECT_TRUE(is_valid_setpoint(config, mode, valid_pu)) << get_name(mode);
    EXPECT_FALSE(is_valid_setpoint(config, mode, invalid_pu)) << get_name(mode);
    EXPECT_FALSE(is_valid_setpoint(config, mode, NAN)) << get_name(mode);
  }
}

Trajectory run_into_limiter(Limiter limiter, std::string_view settings, double setpoint_pu) {
  Trajectory unit = run_unit(15000, settings, format_setpoint(0, setpoint_pu));
  EXPECT_EQ(unit.back().twin_limiter_mask, get_mask(limiter));
  EXPECT_LE(unit.get_maximum(get_twin_deviation), 0.0005);
  return unit;
}

TEST(Limiters, OverExcitationDelayIsInverseToTheOverload) {
  const auto measure_delay_ms = [](double setpoint_pu) {
    const Trajectory unit =
        run_into_limiter(Limiter::kOverExcitation,
                         "regulator = { oel_limit_pu = 1.5, oel_peak_time_s = 0.6, step_limit_pu = 1 }", setpoint_pu);
    EXPECT_NEAR(unit.back().field_current_pu, 1.5, 0.003);
    return std::ranges::find_if(unit, &MachineObservation::twin_limiter_mask) - unit.begin();
  };
  const auto short_delay_ms = measure_delay_ms(1.1);
  EXPECT_GT(short_delay_ms, 1000);
  EXPECT_GT(measure_delay_ms(1.05), 3 * short_delay_ms);
}

TEST(Limiters, UnderExcitationHoldsReactivePowerOnItsLine) {
  const MachineObservation row =
      run_into_limiter(Limiter::kUnderExcitation, "regulator = { uel_q0_pu = -0.1, uel_q1_pu = 0 }", 0.9).back();
  EXPECT_NEAR(row.reactive_power_pu, -0.1 * (1 - row.active_power_pu) * row.voltage_pu * row.voltage_pu, 0.001);
}

TEST(Limiters, UnderExcitationOnOneLineStaysNearTheTwin) {
  const Trajectory unit = run_unit(40000, "regulator = { uel_q0_pu = 0.05, uel_q1_pu = 0.05 }",
                                   format_setpoint(20, 0.9) + "{ at_ms = 10, type = 'line_trip', line = 1 }");
  EXPECT_EQ(unit.back().twin_limiter_mask, get_mask(Limiter::kUnderExcitation));
  EXPECT_LE(unit.get_maximum(get_twin_deviation), 0.0005);
}

TEST(Limiters, VoltsPerHertzLimitsTheVoltage) {
  EXPECT_NEAR(run_into_limiter(Limiter::kVoltsPerHertz, "regulator.vhz_limit_pu = 1.03", 1.08).back().voltage_pu, 1.03,
              0.0005);
}

TEST(Limiters, VoltsPerHertzLimitFallsWithSpeed) {
  const Limiters limiters(parse_scenario("").plant.units[0], 1e-3);
  std::array<double, Limiters::kStateSize> state{};
  const Measurement measurement{.voltage_pu = 1, .field_current_pu = 1.4, .speed_deviation_pu = -0.2};
  ControlError error;
  for (int cycle = 0; cycle < 1000; ++cycle) error = limiters.step(measurement, 0, state);
  EXPECT_EQ(error.limiter_mask, get_mask(Limiter::kVoltsPerHertz));
  EXPECT_NEAR(error.value_pu, 1.12 * 0.8 - 1, 1e-12);
}

TEST(Limiters, StatorCurrentIsLimitedWhenOverExcitedAndWhenUnderExcited) {
  for (const double setpoint_pu : {1.08, 0.93}) {
    const MachineObservation row =
        run_into_limiter(
            Limiter::kStatorCurrent,
            "regulator = { scl_limit_pu = 0.85, scl_time_s = 0.1 }\ngrid.lines = [{ r_pu = 0, x_pu = 0.005 }]",
            setpoint_pu)
            .back();
    EXPECT_NEAR(std::hypot(row.active_power_pu, row.reactive_power_pu) / row.voltage_pu, 0.85, 0.002);
  }
}

TEST(Limiters, CanBeDisabled) {
  EXPECT_NEAR(run_unit(8000, "regulator = { vhz_limit_pu = 1.03, limiters_enabled = false }", format_setpoint(0, 1.08))
                  .back()
                  .voltage_pu,
              1.08, 0.0005);
}

TEST(Sequences, ColdStartFlashesTheFieldAndRampsWithoutOvershoot) {
  const Trajectory unit = run_unit(14000, "start = 'cold'\ngenerator.breaker_closed = false", "");
  EXPECT_EQ(unit[0].voltage_pu, 0);
  EXPECT_EQ(unit[1000].twin_limiter_mask, get_mask(Limiter::kFieldFlashing));
  EXPECT_NEAR(unit[6000].voltage_pu - unit[5000].voltage_pu, 0.1, 0.01);
  EXPECT_NEAR(unit.get_maximum(kVoltage), 1, 0.001);
  EXPECT_LE(unit.get_maximum([](const auto& row) { return row.twin_limiter_mask != 0 ? 0 : get_voltage_error(row); }),
            0.005);
  EXPECT_EQ(unit.back().twin_limiter_mask, 0);
}

TEST(Sequences, HigherSetpointAtTheEndOfASoftStartDoesNotLowerTheVoltage) {
  const std::string settings = "generator.breaker_closed = false\nsensor.noise_rms_pu = 0";
  const std::string events = format_setpoint(0, 0, "off") + format_setpoint(70, 1);
  const Trajectory undisturbed = run_unit(1500, settings, events);
  int end_ms = 100;
  while (undisturbed.at(end_ms).twin_limiter_mask != 0) ++end_ms;
  const Trajectory unit = run_unit(1500, settings, events + format_setpoint(end_ms - 10, 1.0003));
  EXPECT_GT(unit.at(end_ms + 200).voltage_pu, undisturbed.at(end_ms + 200).voltage_pu);
}

TEST(Sequences, OffDeExcitesOnlyOnceTheBreakerIsOpen) {
  const Trajectory unit = run_unit(25000, "",
                                   format_setpoint(0, 0, "off") + format_setpoint(10000, 1) +
                                       "{ at_ms = 2000, type = 'load_rejection', target = 'u01' }");
  EXPECT_NEAR(unit[1999].voltage_pu, 1, 0.0005);
  EXPECT_LT(unit[9999].voltage_pu, 0.01);
  EXPECT_NEAR(unit.back().voltage_pu, 1, 0.002);
}

TEST(Sequences, DeExcitedUnitResynchronisesOnlyAfterItsSoftStart) {
  const Trajectory unit = run_unit(20000, "",
                                   format_setpoint(0, 0, "off") + format_setpoint(3000, 1) +
                                       "{ at_ms = 0, type = 'load_rejection', target = 'u01', duration_ms = 2000 }");
  EXPECT_EQ(unit[6000].breaker_closed, 0);
  EXPECT_EQ(unit.back().breaker_closed, 1);
  EXPECT_NEAR(unit.back().voltage_pu, 1, 0.008);
}

TEST(Sequences, UnitResynchronisesAndReloadsWhenALoadRejectionEnds) {
  const Trajectory unit =
      run_unit(12000, "", "{ at_ms = 0, type = 'load_rejection', target = 'u01', duration_ms = 2000 }");
  EXPECT_GT(unit[1999].speed_deviation_pu, 0.1);
  EXPECT_NEAR(unit.back().active_power_pu, 0.1, 0.01);
  EXPECT_LE(unit.get_maximum(get_voltage_error, 7000), 0.008);
}

}  // namespace
}  // namespace peerex
