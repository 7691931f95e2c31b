#include <fmt/format.h>
#include <gtest/gtest.h>

#include <iterator>
#include <sstream>

#include "campaign/schedule.h"
#include "checker/accumulation.h"
#include "checker/findings_format.h"
#include "checker/metric_table.h"
#include "core/random.h"
#include "simulator/runner/memory_run.h"

// A long run is checked in windows. Its result must be that of one check of the whole history. The environment
// variables PEEREX_WINDOW_SEED, PEEREX_WINDOW_RUN_COUNT and PEEREX_WINDOW_OVERRIDES (KEY=VALUE, separated by spaces)
// select other runs.

namespace peerex {
namespace {

/// Checks the run as HistoryChecker does, at random times, and stores the findings between the checks.
CheckResult check_in_random_windows(StoredRun run, std::uint64_t seed) {
  Random random(seed);
  const TimeNs duration_ns = run.get_window().end_ns;
  CheckResult accepted;
  for (TimeNs end_ns = 20 * kSecond;;) {
    end_ns = std::min(end_ns + random.draw_integer(kSecond, 12 * kSecond), duration_ns);
    const TimeInterval window{get_next_window_start_ns(accepted, run.get_plant()), end_ns};
    CheckResult result = extend_result(accepted, run, window, 1);
    if (end_ns == duration_ns) return result;
    if (!has_provisional_failure(result)) accepted = decode_findings(encode_findings(result));
  }
}

std::map<std::string, std::string> summarise_result(const CheckResult& result, bool omits_voltage_counts) {
  std::map<std::string, std::string> summary{{"evidence_error", result.evidence_error},
                                             {"recovery", std::string(get_name(result.recovery))},
                                             {"excursion_count", std::to_string(result.excursions.size())}};
  for (const Promise promise : kPromises) {
    const PromiseResult& judged = result.get_promise(promise);
    std::set<std::string> clauses;
    for (const Violation& violation : judged.violations)
      clauses.insert(fmt::format("{} {}", violation.clause, get_name(violation.get_verdict())));
    summary[std::string(get_name(promise))] =
        fmt::format("{}, {} breaches: {}", get_name(judged.verdict), judged.violation_count, fmt::join(clauses, ", "));
  }
  for (const auto& [name, member] : kCountMetrics) summary[std::string(name)] = std::to_string(result.metrics.*member);
  for (const auto& [name, member] : kMaximumMetrics)
    summary[std::string(name)] = fmt::format("{:.4g}", (result.metrics.*member).value);
  const auto erase_count = [](std::string& text) { text.erase(text.find(','), text.find(':') - text.find(',')); };
  if (omits_voltage_counts) {
    erase_count(summary["voltage"]);
    summary.erase("excursion_count");
  }
  // A later check does not get an acknowledgement that lost disks have erased, so it stops counting that breach.
  if (std::string& setpoint = summary["setpoint"]; setpoint.find("setpoint_erased") != std::string::npos) {
    erase_count(setpoint);
    summary.erase("max_setpoint_apply_cycles");
  }
  return summary;
}

void expect_equal_results(const Scenario& scenario) {
  const MemoryRun run(scenario, {.job_count = 1});
  const auto is_machine_failure = [](const Violation& violation) {
    return violation.clause == kTrippedClause || violation.clause == kLostSynchronismClause ||
           violation.clause == kOverspeedClause;
  };
  // A machine's failure excuses the 5 s before it, which an earlier check can have counted already.
  const bool has_failure =
      std::ranges::any_of(run.get_result().get_promise(Promise::kVoltage).violations, is_machine_failure);
  for (int index = 0; index < scenario.plant.station_count; ++index) {
    const MemoryRun& station = run.get_station(index);
    auto windowed = summarise_result(check_in_random_windows(station.get_stored_run(), scenario.seed), has_failure);
    for (const auto& [name, expected] : summarise_result(station.get_result(), has_failure))
      EXPECT_EQ(windowed[name], expected) << name << " of station " << index;
  }
}

TEST(WindowedVoltageCheck, KnowsThatAFaultBeforeTheWindowIsNegligible) {
  expect_equal_results(parse_scenario(R"(
    duration_ms = 60000
    plant = { unit_count = 1, sensors_per_unit = 3, bridges_per_unit = 2 }
    timing.cycle_us = 4000
    recorder.sample_rate_hz = 4000
    regulator = { uel_q0_pu = 0, uel_q1_pu = 0 }
    event = [{ at_ms = 100, type = "grid_fault", reactance_pu = 1000 },
             { at_ms = 45000, type = "grid_fault", reactance_pu = 0.2, duration_ms = 50 },
             { at_ms = 45100, type = "setpoint", target = "u01", value_pu = 0.95 }])"));
}

struct RunSelection {
  std::string name;
  std::function<bool(const CampaignSchedule&)> is_selected;
  std::vector<std::string> overrides;
};

std::ostream& operator<<(std::ostream& stream, const RunSelection& selection) { return stream << selection.name; }

int get_environment_value(const char* name, int default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoi(text) : default_value;
}

class WindowedCheck : public testing::TestWithParam<RunSelection> {};

TEST_P(WindowedCheck, EqualsTheWholeCheckOfCampaignRuns) {
  std::vector<std::string> overrides{
      "duration_ms=70000",    "plant.unit_count=2",           "plant.sensors_per_unit=3",   "plant.bridges_per_unit=2",
      "timing.cycle_us=4000", "recorder.sample_rate_hz=4000", "recorder.retention_count=0", "plant.station_count=1"};
  std::ranges::copy(GetParam().overrides, std::back_inserter(overrides));
  if (const char* const text = std::getenv("PEEREX_WINDOW_OVERRIDES")) {
    std::istringstream stream(text);
    overrides.insert(overrides.end(), std::istream_iterator<std::string>(stream), {});
  }
  const int seed = get_environment_value("PEEREX_WINDOW_SEED", 1);
  int run_count = get_environment_value("PEEREX_WINDOW_RUN_COUNT", 6);
  for (int index = 0; run_count > 0; ++index) {
    ASSERT_LT(index, 100'000) << "no schedule is selected";
    CampaignSchedule schedule = generate_schedule(seed, index, overrides);
    if (!GetParam().is_selected(schedule)) continue;
    // These checks read the files of the run's end, so the early ones would miss the records of a wiped archive.
    for (Event& event : schedule.scenario.events) {
      if (event.type == EventType::kCrash &&
          schedule.scenario.plant.layout.get_role(event.target) == NodeRole::kArchive)
        event.disk = DiskState::kKept;
    }
    SCOPED_TRACE(fmt::format("seed {}, run {}", seed, index));
    expect_equal_results(schedule.scenario);
    --run_count;
  }
}

bool is_any_run(const CampaignSchedule&) { return true; }
bool has_joint_control(const CampaignSchedule& schedule) {
  return schedule.features.contains("regulator.joint_control");
}
template <EventType kType>
bool has_event(const CampaignSchedule& schedule) {
  return std::ranges::count(schedule.scenario.events, kType, &Event::type) > 0;
}

INSTANTIATE_TEST_SUITE_P(
    , WindowedCheck,
    testing::Values(RunSelection{"AnyRun", is_any_run}, RunSelection{"JointControl", has_joint_control},
                    RunSelection{"Cascade", is_any_run, {"plant.station_count=2", "plant.unit_count=1"}},
                    RunSelection{"Holdover", has_event<EventType::kGrandmasterLoss>},
                    RunSelection{"SlowRecords",
                                 has_event<EventType::kTriggerRecord>,
                                 {"recorder.dump_rate_mbit_s=1", "recorder.post_trigger_ms=10000"}}),
    [](const auto& selection) { return selection.param.name; });

}  // namespace
}  // namespace peerex
