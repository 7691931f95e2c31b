#include <gmock/gmock.h>

#include "tests/support/plant_run.h"

// Runs whose last second is within every band, while the plant approaches a state that is not healthy.

namespace peerex {
namespace {

/// Returns the open questions of the voltage promise, which must have no breach.
std::string list_open_questions(const std::string& scenario_text) {
  const PlantRun run("plant.unit_count = 1\n" + scenario_text);
  std::string text;
  for (const OpenQuestion& question : run.get_result().get_promise(Promise::kVoltage).open_questions)
    text += question.message + "\n";
  EXPECT_EQ(run.get_verdict(Promise::kVoltage), text.empty() ? Verdict::kPass : Verdict::kUndecided) << text;
  return text;
}

using testing::HasSubstr;

constexpr std::string_view kResynchronisation =
    R"({at_ms = 1000, type = "load_rejection", target = "u01", duration_ms = 500})";

TEST(FinalState, IncludesTheLimiterThatActsAfterAReload) {
  const auto run_with_limit = [](double limit_pu) {
    return list_open_questions(fmt::format(R"(
      duration_ms = 15000
      generator = {{active_power_pu = 0.9, parameter_spread = 0}}
      regulator.oel_limit_pu = {}
      grid.lines = [{{r_pu = 0.02, x_pu = 0.7}}]
      event = [{}])",
                                           limit_pu, kResynchronisation));
  };
  EXPECT_THAT(run_with_limit(1.55), HasSubstr("once the limiters hold the currents"));
  EXPECT_EQ(run_with_limit(3), "");
}

TEST(FinalState, IncludesTheErrorOfAFiniteGainAfterAReload) {
  const auto run_with_gain = [](double gain) {
    return list_open_questions(fmt::format(R"(
      duration_ms = 15000
      regulator = {{model = "SEXS", k = {}, ta_tb = {}, tb = 2, kc = 0}}
      event = [{}, {{at_ms = 1200, type = "grid_voltage", value_pu = 0.86}}])",
                                           gain, 20 / gain, kResynchronisation));
  };
  EXPECT_THAT(run_with_gain(40), HasSubstr("where the voltage is"));
  EXPECT_EQ(run_with_gain(100), "");
}

TEST(FinalState, HasTheLoadThatTheFinalFrequencyGives) {
  const auto run_with_frequency = [](double frequency_hz) {
    return list_open_questions(fmt::format(R"(
      duration_ms = 20000
      governor.enabled = true
      generator = {{active_power_pu = 0.7, parameter_spread = 0}}
      grid.lines = [{{r_pu = 0.02, x_pu = 0.8}}]
      grid_profile.csv = "time_ms,frequency_hz\n0,50\n1000,50\n11000,{}\n")",
                                           frequency_hz));
  };
  EXPECT_THAT(run_with_frequency(49.5), HasSubstr(kUnstableText));
  EXPECT_EQ(run_with_frequency(50.5), "");
}

TEST(FinalState, IsOpenWhileTheTimerOfAProtectionRuns) {
  const auto run_with_setpoint = [](double setpoint_pu) {
    return list_open_questions(fmt::format(R"(
      duration_ms = 8000
      generator = {{overvoltage_trip_pu = 1.08, overvoltage_delay_s = 10}}
      event = [{{at_ms = 100, type = "setpoint", target = "u01", value_pu = {}}}])",
                                           setpoint_pu));
  };
  const std::string questions = run_with_setpoint(1.09);
  EXPECT_THAT(questions, HasSubstr("the overvoltage protection has picked up"));
  EXPECT_THAT(questions, HasSubstr("where the overvoltage protection picks up"));
  EXPECT_EQ(run_with_setpoint(1.06), "");
}

TEST(FinalState, IsOpenWhileAnOverspeedRaisesTheVoltageAtAConstantFieldCurrent) {
  const auto run_with_duration = [](int duration_ms) {
    return list_open_questions(fmt::format(R"(
      duration_ms = {}
      generator.protection_enabled = false
      regulator.limiters_enabled = false
      event = [{{at_ms = 100, type = "setpoint", target = "u01", mode = "field_current", value_pu = 1.25}},
               {{at_ms = 4000, type = "load_rejection", target = "u01"}}])",
                                           duration_ms));
  };
  EXPECT_THAT(run_with_duration(7200), HasSubstr("still rises"));
  EXPECT_EQ(run_with_duration(20000), "");
}

}  // namespace
}  // namespace peerex
