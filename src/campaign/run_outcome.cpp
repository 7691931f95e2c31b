#include "campaign/run_outcome.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "campaign/coverage.h"
#include "simulator/runner/runner.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunDefect, cause, message, unit, time_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunOutcome, defects, counts, maxima)

namespace {

constexpr int kHeartbeatCycleCount = 256;

std::vector<RunDefect> find_defects(const CheckResult& result, bool is_within_premise) {
  if (result.verdict == Verdict::kNoVerdict) return {{"no_verdict", result.evidence_error}};
  std::vector<RunDefect> defects;
  for (const Promise promise : kPromises) {
    for (const Violation& violation : result.get_promise(promise).violations) {
      if (!is_within_premise && !violation.is_within_premise && !violation.is_safety_clause) continue;
      const std::string cause = fmt::format("{}.{}", get_name(promise), violation.clause);
      if (std::ranges::count(defects, cause, &RunDefect::cause) > 0) continue;
      defects.push_back({cause,
                         fmt::format("{} at {:.3f} ms ({}): {}", violation.node, to_ms(violation.start_ns),
                                     get_name(violation.get_verdict()), violation.message),
                         violation.unit, violation.start_ns});
    }
  }
  std::ranges::stable_sort(defects, {}, &RunDefect::time_ns);
  if (result.recovery == Recovery::kNotRecovered) {
    const auto unit = std::ranges::find(result.units, Recovery::kNotRecovered, &UnitAssessment::recovery);
    defects.push_back({"not_recovered", result.recovery_message, static_cast<UnitId>(unit - result.units.begin())});
  }
  return defects;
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

std::string run_schedule(const FaultSchedule& schedule, const std::filesystem::path& run_directory,
                         const NodeFactory& create_node, const Heartbeat& send_heartbeat) {
  RunOptions options{.output_directory = run_directory, .existing_run = ExistingRun::kReplace};
  options.create_node = create_node;
  std::string exceeded_bound;
  options.on_warning = [&](const std::string& line) {
    if (exceeded_bound.empty() && line.starts_with("bound exceeded")) exceeded_bound = line.substr(0, line.find('\n'));
  };
  options.simulation.on_cycle = [&, cycle_count = 0](SimulationControl&) mutable {
    if (++cycle_count % kHeartbeatCycleCount == 0) send_heartbeat();
  };
  const CheckResult result = run_scenario(schedule.scenario, options);

  RunOutcome outcome{find_defects(result, schedule.is_within_premise)};
  if (!exceeded_bound.empty()) outcome.defects.push_back({"bound_exceeded", exceeded_bound});
  if (result.verdict != Verdict::kNoVerdict) outcome.counts = measure_coverage(schedule, run_directory, result);
  if (schedule.is_within_premise && outcome.defects.empty()) outcome.maxima = get_maxima(result.metrics);
  remove_all(run_directory);
  return nlohmann::json(outcome).dump();
}

RunOutcome decode_outcome(const TaskResult& result) {
  if (result.status == TaskStatus::kCompleted) return nlohmann::json::parse(result.text);
  return {{{result.status == TaskStatus::kCrashed ? "crash" : "hang", result.text}}};
}

}  // namespace peerex
