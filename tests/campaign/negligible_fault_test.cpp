#include <fmt/format.h>
#include <gtest/gtest.h>

#include "campaign/campaign.h"
#include "core/temporary_directory.h"
#include "simulator/runner/memory_run.h"

// An excuse is proportional to its cause, so a negligible fault changes no verdict, wherever it is.

namespace peerex {
namespace {

/// s1 has the settings and events of the case, and s2 is healthy.
struct StationCase {
  const char* name;
  int duration_ms;
  const char* settings;
  const char* events;
  const char* expected_voltage;
};

std::ostream& operator<<(std::ostream& stream, const StationCase& test_case) { return stream << test_case.name; }

constexpr std::array kNegligibleFaults{
    R"({ at_ms = 0, type = "grid_fault", target = "s2", reactance_pu = 1000, duration_ms = 10 },
       { at_ms = 0, type = "grid_fault", target = "s1", reactance_pu = 1000, duration_ms = 10 },
       { at_ms = 500, type = "grid_voltage", value_pu = 1.0001 })",
    R"({ at_ms = 40, type = "grid_fault", target = "s2", reactance_pu = 1000, duration_ms = 10, repeat_count = 20, repeat_interval_ms = 100 },
       { at_ms = 505, type = "load_rejection", target = "s2.u01", duration_ms = 100 })",
    R"({ at_ms = 40, type = "grid_fault", target = "s1", reactance_pu = 1000 },
       { at_ms = 40, type = "grid_fault", target = "s2", reactance_pu = 1000 })",
    R"({ at_ms = 0, type = "slow", target = "gateway1", delay_us = 1 },
       { at_ms = 0, type = "babble", target = "gateway1", traffic_class = "setpoint", rate_mbit_s = 1 },
       { at_ms = 700, type = "pause", target = "gateway1", duration_ms = 1 },
       { at_ms = 1300, type = "isolate", target = "gateway1", duration_ms = 1 })",
    R"({ at_ms = 0, type = "slow", target = "u01.c1", delay_us = 1 },
       { at_ms = 0, type = "slow", target = "archive1", delay_us = 1 },
       { at_ms = 0, type = "link_noise", target = "gateway1/?", loss_ratio = 1e-9 })"};

/// Returns the verdict of `voltage` in s1, and the clause and verdict of each kind of violation that is
/// expected or `outside`.
std::string judge_first_station(const StationCase& test_case, std::string_view further_events) {
  const MemoryRun run(
      parse_scenario(fmt::format(R"(
        duration_ms = {}
        plant = {{ unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2, gateway_count = 1 }}
        timing.cycle_us = 4000
        recorder = {{ sample_rate_hz = 4000, pre_trigger_ms = 20, post_trigger_ms = 100 }}
        grid.fluctuation_pu = 0
        event = [{}{}]
        [[station]]
        generator.rating_mva = 1000
        {}
        [[station]]
        generator.rating_mva = 1)",
                                 test_case.duration_ms, test_case.events, further_events, test_case.settings)),
      {.job_count = 1});
  const PromiseResult& voltage = run.get_station(0).get_result().get_promise(Promise::kVoltage);
  std::set<std::string> clauses;
  for (const Violation& violation : voltage.violations) {
    // Which further clauses an oscillation breaches depends on its phase.
    if (!violation.is_within_premise ||
        std::string_view(test_case.expected_voltage).find(violation.clause) != std::string_view::npos)
      clauses.insert(fmt::format(", {} {}", violation.clause, get_name(violation.get_verdict())));
  }
  return fmt::format("{}{}", get_name(voltage.verdict), fmt::join(clauses, ""));
}

class NegligibleFault : public testing::TestWithParam<StationCase> {};

TEST_P(NegligibleFault, ChangesNoVerdict) {
  EXPECT_EQ(judge_first_station(GetParam(), ""), GetParam().expected_voltage);
  for (const char* const events : kNegligibleFaults)
    EXPECT_EQ(judge_first_station(GetParam(), events), GetParam().expected_voltage) << events;
}

INSTANTIATE_TEST_SUITE_P(
    , NegligibleFault,
    testing::Values(
        StationCase{
            "HealthyJointControl", 5000, "",
            R"({ at_ms = 20, type = "station_setpoint", target = "s1", mode = "bus_voltage", value_pu = 1.0 },)",
            "pass"},
        StationCase{"OwnTrip", 3000,
                    "generator.setpoint_pu = 1.05\ngenerator.overvoltage_trip_pu = 1.04\n"
                    "generator.overvoltage_delay_s = 2",
                    "", "fail, tripped fail"},
        StationCase{"LimiterAfterAFault", 12000, "regulator = { uel_q0_pu = 0, uel_q1_pu = 0 }",
                    R"({ at_ms = 200, type = "grid_fault", target = "s1", reactance_pu = 0.5, duration_ms = 50 },
                       { at_ms = 300, type = "setpoint", target = "s1.u01", value_pu = 0.95 },)",
                    "outside, limited outside"},
        StationCase{
            "WeakJointControl", 12000, "regulator = { kpr = 0.1, kir = 0.01 }",
            R"({ at_ms = 20, type = "station_setpoint", target = "s1", mode = "bus_voltage", value_pu = 1.01 },)",
            "fail, station_off_target fail"},
        StationCase{
            "UnstableRegulatorInJointControl", 5000, "regulator = { kpr = 900, tr = 0.05, ta = 0.05 }",
            R"({ at_ms = 20, type = "station_setpoint", target = "s1", mode = "bus_voltage", value_pu = 1.0 },)",
            "fail, undamped_oscillation fail"}),
    [](const auto& parameter) { return parameter.param.name; });

// The system tests run longer campaigns; this one also runs under the sanitizers.
TEST(CascadeCampaign, PassesWithJointControlAndARing) {
  const TemporaryDirectory directory;
  CampaignOptions options{{.output_directory = directory.get_path(), .replace_existing = true}, {.run_count = 24}};
  options.definition.overrides = {"plant.station_count=2",    "plant.unit_count=2",        "plant.sensors_per_unit=3",
                                  "plant.bridges_per_unit=3", "network.topology=hsr-ring", "duration_ms=1500"};
  const CampaignResult result = CampaignResult::parse_json(run_campaign(options).results);
  EXPECT_TRUE(result.has_passed()) << result.failures[0].defect.message;
  EXPECT_GT(result.get_count("features", "regulator.joint_control"), 0);
}

}  // namespace
}  // namespace peerex
