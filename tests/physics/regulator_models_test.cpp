#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/physics/direct_loop.h"

// The exciters with a finite gain, in closed loop. The gain is low, so that an error of that kind is visible.

namespace peerex {
namespace {

class FiniteGain : public testing::TestWithParam<std::string> {
 protected:
  static std::vector<Trajectory> run_plant(int duration_ms, std::string_view settings, std::string_view setpoint = "") {
    const std::string event =
        setpoint.empty() ? ""
                         : fmt::format("event = [{{ at_ms = 100, type = 'setpoint', target = 'u01', {} }}]", setpoint);
    return run_direct_loop(fmt::format(R"(
      duration_ms = {}
      plant.unit_count = 2
      grid.fluctuation_pu = 0
      sensor.noise_rms_pu = 0
      generator.parameter_spread = 0
      regulator = {{ model = '{}', k = 30, ka = 30, tb = 2, ta_tb = 0.5, tc = 1, te = 0.05, ta = 0.05 }}
      {}
      {})",
                                       duration_ms, GetParam(), settings, event));
  }
};

TEST_P(FiniteGain, UnequalUnitsStartFlatAtTheirSetpoints) {
  for (const char* stabiliser : {"PSS2A", "PSS2B", "IEEEST", "STAB2A"}) {
    const std::string settings = fmt::format(R"(
      grid_profile.csv = "time_ms,voltage_pu,frequency_hz\n0,0.98,49.9"
      unit.u01.generator = {{ setpoint_pu = 1.03, active_power_pu = 0.4, rating_mva = 50 }}
      unit.u02.generator = {{ xd = 1.2, rating_mva = 200 }}
      unit.u01.regulator = {{ droop_pu = 0.05, pss_model = '{0}' }}
      unit.u02.regulator = {{ ieeest_input = 'speed', ieeest_ks = 5, pss_model = '{0}' }})",
                                             stabiliser);
    for (const Trajectory& unit : run_plant(3000, settings))
      EXPECT_LE(unit.get_maximum(get_voltage_error), 2e-5) << stabiliser;
  }
}

TEST_P(FiniteGain, VoltageErrorIsTheChangeOfOutputOverTheGain) {
  const Trajectory unit = run_plant(30'000, "unit.u01.regulator.kc = 0", "value_pu = 1.05")[0];
  const auto get_output_pu = [](const MachineObservation& row) {
    return row.field_voltage_pu / (GetParam() == "scrx" ? row.voltage_pu : 1);
  };
  EXPECT_GT(get_voltage_error(unit.back()), 0.005);
  EXPECT_NEAR(get_voltage_error(unit.back()), (get_output_pu(unit.back()) - get_output_pu(unit.front())) / 30, 1e-5);
}

TEST_P(FiniteGain, OtherModesAndLimitersHaveNoSteadyError) {
  EXPECT_NEAR(run_plant(40'000, "", "mode = 'field_current', value_pu = 1.9")[0].back().field_current_pu, 1.9, 1e-4);
  EXPECT_NEAR(run_plant(60'000, "", "mode = 'reactive_power', value_pu = 0.3")[0].back().reactive_power_pu, 0.3, 1e-4);
  EXPECT_NEAR(run_plant(40'000, "unit.u01.regulator.vhz_limit_pu = 1.04", "value_pu = 1.1")[0].back().voltage_pu, 1.04,
              1e-4);
  const std::string_view field_limit = "unit.u01.regulator = { oel_limit_pu = 1.7, oel_peak_time_s = 0.1 }";
  EXPECT_NEAR(run_plant(40'000, field_limit, "value_pu = 1.1")[0].back().field_current_pu, 1.7, 1e-4);
}

TEST_P(FiniteGain, ModeTransferIsBumplessAwayFromTheBias) {
  const std::string_view settings = "unit.u01.regulator.bias_pu = 0.5";
  const MachineObservation start = run_plant(1, settings)[0].front();
  EXPECT_GT(get_voltage_error(start), 0.01);
  for (const std::string& setpoint : {fmt::format("mode = 'field_current', value_pu = {}", start.field_current_pu),
                                      fmt::format("mode = 'reactive_power', value_pu = {}", start.reactive_power_pu)}) {
    const auto get_bump_pu = [&](const MachineObservation& row) { return std::abs(row.voltage_pu - start.voltage_pu); };
    EXPECT_LE(run_plant(3000, settings, setpoint)[0].get_maximum(get_bump_pu), 1e-5) << setpoint;
  }
}

TEST_P(FiniteGain, DeExcitationEndsAtZero) {
  const Trajectory unit = run_plant(15'000, "generator.breaker_closed = false", "mode = 'off', value_pu = 0")[0];
  EXPECT_LE(unit.back().voltage_pu, 1e-4);
  EXPECT_LE(unit.get_maximum(get_twin_deviation), 1e-5);
}

INSTANTIATE_TEST_SUITE_P(, FiniteGain, testing::Values("scrx", "sexs", "esst1a"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace peerex
