#include "campaign/run_outcome.h"

#include <fmt/core.h>

#include "campaign/coverage.h"
#include "campaign/machine_symptoms.h"
#include "campaign/restoration.h"
#include "config/operating_point_error.h"
#include "core/heap.h"
#include "report/first_page.h"
#include "simulator/runner/memory_run.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunOutcome, defects, counts, maxima, figures, digest)

namespace {

bool is_defect(Promise promise, const Violation& violation, const CampaignSchedule& schedule) {
  if (promise == Promise::kVoltage && !schedule.is_plant_healthy) return false;
  if (violation.is_within_premise || violation.is_safety_clause) return true;
  // A limiter acts without any fault.
  return schedule.is_within_premise && violation.clause != kLimitedClause;
}

void add_instability(const CheckResult& result, std::vector<RunDefect>& defects) {
  for (const auto& [node, message] : result.get_promise(Promise::kVoltage).open_questions) {
    // Unlike other open questions, these remain however long the run is.
    const bool is_permanent = message.starts_with(kUnstableText) || message.starts_with(kNoEquilibriumText) ||
                              message.starts_with(kProbePluginFailedText);
    if (!is_permanent) continue;
    defects.push_back({kUnstableCause, fmt::format("{}: {}", node, message)});
    break;
  }
}

std::vector<RunDefect> find_defects(const CheckResult& result, const CampaignSchedule& schedule) {
  if (result.verdict == Verdict::kNoVerdict) return {{"no_verdict", result.evidence_error}};
  std::vector<RunDefect> defects;
  for (const Promise promise : kPromises) {
    for (const Violation& violation : result.get_promise(promise).violations) {
      if (!is_defect(promise, violation, schedule)) continue;
      const std::string cause = fmt::format("{}.{}", get_name(promise), violation.clause);
      if (std::ranges::count(defects, cause, &RunDefect::cause) > 0) continue;
      defects.push_back({cause,
                         fmt::format("{} at {:.3f} ms ({}): {}", violation.node, to_ms(violation.start_ns),
                                     get_name(violation.get_verdict()), violation.message),
                         violation.unit, violation.start_ns});
    }
  }
  for (std::size_t index = 0; index < result.units.size(); ++index) {
    const UnitAssessment& unit = result.units[index];
    if (unit.twin_plugin_failure.empty()) continue;
    defects.push_back({"twin_plugin",
                       fmt::format("the twin of {} at {:.3f} ms: {}", get_unit_name(index),
                                   to_ms(unit.twin_plugin_failure_ns), unit.twin_plugin_failure),
                       static_cast<UnitId>(index), unit.twin_plugin_failure_ns});
    break;
  }
  if (schedule.is_plant_healthy && schedule.is_within_premise) add_instability(result, defects);
  std::ranges::stable_sort(defects, {}, &RunDefect::time_ns);
  const auto unit = std::ranges::find_if(result.units, [&](const UnitAssessment& assessment) {
    return assessment.recovery == Recovery::kNotRecovered &&
           (schedule.is_plant_healthy || !assessment.recovery_message.ends_with(get_name(Promise::kVoltage)));
  });
  if (unit != result.units.end())
    defects.push_back({"not_recovered", unit->recovery_message, static_cast<UnitId>(unit - result.units.begin())});
  return defects;
}

/// Adds a defect if a unit that is visibly unhealthy has passed, and counts the verdicts by the state of the machine.
void compare_with_traces(const StoredRun& run, const CheckResult& result, RunOutcome& outcome) {
  for (std::size_t unit = 0; unit < result.units.size(); ++unit) {
    const Verdict verdict = result.units[unit].get_promise(Promise::kVoltage).verdict;
    const std::string_view symptom = find_machine_symptom(run, unit);
    ++outcome.counts["machines"][fmt::format("{}.{}", symptom.empty() ? "healthy" : symptom, get_name(verdict))];
    if (symptom.empty() || verdict != Verdict::kPass) continue;
    outcome.defects.push_back({"false_pass",
                               fmt::format("{} passed voltage, but its trace shows: {}", get_unit_name(unit), symptom),
                               static_cast<UnitId>(unit)});
  }
}

/// Adds the defects of one station, and what they need of its history.
void add_station_outcome(const MemoryRun& run, const CampaignSchedule& schedule, int station, RunOutcome& outcome) {
  RunOutcome own{.defects = find_defects(run.get_result(), schedule), .counts = std::move(outcome.counts)};
  if (run.get_result().verdict != Verdict::kNoVerdict) compare_with_traces(run.get_stored_run(), run.get_result(), own);
  outcome.counts = std::move(own.counts);
  for (RunDefect& defect : own.defects) {
    if (is_whole_cascade(schedule.scenario)) defect.message.insert(0, get_station_name(station) + ": ");
    outcome.defects.push_back(std::move(defect));
  }
}

std::map<std::string, double> get_maxima(const CheckMetrics& metrics) {
  return {{"max_control_latency_us", metrics.max_control_latency_us.value},
          {"max_miss_run", metrics.max_miss_run.value},
          {"max_twin_deviation_pct", metrics.max_twin_deviation_pct.value},
          {"max_setpoint_apply_cycles", metrics.max_setpoint_apply_cycles.value},
          {"max_rejoin_cycles", metrics.max_rejoin_cycles.value},
          {"max_death_detection_cycles", metrics.max_death_detection_cycles.value}};
}

}  // namespace

Scenario make_undisturbed_scenario(Scenario scenario) {
  constexpr Cycle kCycleCount = 10;
  scenario.events.clear();
  scenario.operators = {};
  scenario.start = Scenario().start;
  scenario.duration_ns = kCycleCount * from_us(scenario.plant.timing.cycle_us);
  return parse_scenario(format_scenario(scenario));
}

std::string run_schedule(const CampaignSchedule& schedule, const NodeFactory& create_node, TaskChannel& channel,
                         int thread_count) try {
  reserve_huge_pages(std::size_t{1} << 30);
  RunOptions options{.job_count = thread_count};
  options.create_node = create_node;
  std::string exceeded_bound;
  options.on_warning = [&](const std::string& line) {
    if (exceeded_bound.empty() && line.find("bound exceeded") != std::string::npos)
      exceeded_bound = line.substr(0, line.find('\n'));
  };
  options.simulation.on_cycle = [&](SimulationControl&) { channel.send_heartbeat(); };
  const MemoryRun run(schedule.scenario, options);
  const CheckResult& result = run.get_result();

  RunOutcome outcome{.figures = describe_run_figures(result), .digest = result.digest};
  const int station_count = schedule.scenario.plant.station_count;
  if (result.verdict != Verdict::kNoVerdict)
    outcome.counts = measure_coverage(schedule, run.get_station(schedule.station).get_stored_run(), result);
  for (int offset = 0; offset < station_count; ++offset) {
    const int station = (schedule.station + offset) % station_count;
    add_station_outcome(run.get_station(station), schedule, station, outcome);
  }
  if (!exceeded_bound.empty()) outcome.defects.push_back({"bound_exceeded", exceeded_bound});
  if (schedule.tests_initial_stability && outcome.defects.empty())
    add_instability(MemoryRun(make_undisturbed_scenario(schedule.scenario), options).get_result(), outcome.defects);
  if (schedule.tests_restoration) {
    ++outcome.counts["totals"]["runs_restored"];
    if (const auto defect = test_restoration(schedule.scenario, options, result, channel))
      outcome.defects.push_back(*defect);
  }
  if (schedule.is_within_premise && schedule.is_plant_healthy && outcome.defects.empty())
    outcome.maxima = get_maxima(result.metrics);
  return nlohmann::json(outcome).dump();
} catch (const OperatingPointError& error) {
  return nlohmann::json(RunOutcome{{{"no_operating_point", error.what()}}}).dump();
}

RunOutcome decode_outcome(const TaskResult& result) {
  if (result.status == TaskStatus::kCompleted) return nlohmann::json::parse(result.text);
  return {{{result.status == TaskStatus::kCrashed ? kCrashCause : kHangCause, result.text}}};
}

}  // namespace peerex
