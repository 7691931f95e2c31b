#include "checker/checker.h"

#include "checker/accumulation.h"
#include "checker/bridges/bridge_checkers.h"
#include "checker/metric_table.h"
#include "checker/result_merge.h"
#include "checker/voltage/carried_trace.h"
#include "checker/voltage/joint_control.h"
#include "checker/voltage/open_loop.h"
#include "checker/voltage/stability.h"
#include "core/error.h"
#include "core/parallel_tasks.h"
#include "core/trace.h"
#include "history/run_info.h"

namespace peerex {
namespace {

/// A plant has recovered if nothing is wrong in this many final cycles.
constexpr Cycle kFinalCycleCount = 20;
/// Firings are compared with the published commands in slices of this length, which bounds the memory for them.
constexpr Cycle kSliceCycleCount = 16384;

/// What the check of one unit adds to the lists of CheckResult.
struct UnitFindings {
  std::vector<Excursion> excursions;
  std::vector<RejoinInterval> rejoins;
  std::vector<RecordOutcome> records;
};

template <typename Element>
void append_all(std::vector<Element>& destination, const std::vector<Element>& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

TimeInterval get_final_cycles(const UnitEvidence& evidence) {
  const TimeNs end_ns = evidence.station.window.end_ns;
  return {end_ns - kFinalCycleCount * evidence.cycle_ns, end_ns};
}

struct BridgeFindings {
  /// See MachineTrace.
  std::vector<SetpointChange> setpoints;
  IntervalSet holds;
};

BridgeFindings check_bridges(const UnitEvidence& evidence, UnitAssessment& assessment, CarriedEvidence& carried) {
  const StationEvidence& station = evidence.station;
  PromiseLog freshness_log(station, evidence.unit, assessment.get_promise(Promise::kFreshness));
  PromiseLog order_log(station, evidence.unit, assessment.get_promise(Promise::kOrder));
  check_start_up(evidence, assessment.in_service_ns, freshness_log);
  PublishedCommands commands(evidence);
  SetpointCollector setpoints;
  setpoints.add_earlier_setpoint(evidence);
  struct BridgeCheckers {
    NodeId bridge;
    FreshnessChecker freshness;
    OrderChecker order;
    IntervalSet holds;
  };
  std::vector<BridgeCheckers> bridges;
  for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) {
    bridges.push_back({bridge, FreshnessChecker(evidence, bridge, assessment, freshness_log),
                       OrderChecker(evidence, bridge, commands, assessment.metrics, order_log)});
  }
  const TimeNs slice_ns = kSliceCycleCount * station.cycle_ns;
  for (TimeNs start_ns = station.window.start_ns; start_ns < station.window.end_ns; start_ns += slice_ns) {
    const TimeInterval slice{start_ns, std::min(start_ns + slice_ns, station.window.end_ns)};
    commands.load_interval(slice);
    for (BridgeCheckers& checkers : bridges) {
      visit_rows<Firing>(station.history, checkers.bridge, slice, [&](TimeNs time_ns, const Firing& firing) {
        const Cycle cycle = evidence.find_nearest_cycle(time_ns);
        checkers.freshness.add_firing(cycle, firing);
        checkers.order.add_firing(time_ns, cycle, firing);
        setpoints.add_firing(time_ns, firing);
        if (firing.is_held())
          checkers.holds.add({evidence.get_cycle_start_ns(cycle), evidence.get_cycle_start_ns(cycle + 1)});
      });
    }
  }
  IntervalSet control_gaps = ~IntervalSet();
  std::vector<IntervalSet> holds;
  for (BridgeCheckers& checkers : bridges) {
    holds.push_back(std::move(checkers.holds));
    checkers.freshness.finish();
    control_gaps = control_gaps & checkers.freshness.get_unhealthy_misses();
    carried.firings.push_back(checkers.order.get_last_firing());
    if (const auto misses = checkers.freshness.get_miss_count(); misses.raw_cycle_count > 0)
      carried.miss_counts.push_back(misses);
  }
  check_control_gaps(evidence, control_gaps, freshness_log);
  return {setpoints.list_changes(station.plant.units[evidence.unit]), find_overlaps(holds, holds.size() / 2 + 1)};
}

std::int64_t count_discovery_deliveries(const StationEvidence& station, auto nodes) {
  std::int64_t count = 0;
  for (const NodeId node : nodes) {
    visit_rows<DiscoveryObservation>(station.history, node, station.window,
                                     [&](TimeNs, const DiscoveryObservation& row) { count += row.announcement_count; });
  }
  return count;
}

/// Returns what is still wrong with the unit at the end of the run, or an empty string.
std::string find_final_defect(const UnitEvidence& evidence, const UnitAssessment& assessment,
                              const VoltageFindings& voltage) {
  const TimeInterval final_cycles = get_final_cycles(evidence);
  for (const ControllerTrace& trace : evidence.controllers) {
    if (evidence.find_command_gaps(trace).overlaps(final_cycles)) {
      return fmt::format("{} is not driving", evidence.get_node_name(trace.node));
    }
  }

  for (const Promise promise : kPromises) {
    const PromiseResult& result = assessment.get_promise(promise);
    if (result.last_violation_ns >= std::max<TimeNs>(final_cycles.start_ns, 0) &&
        !(promise == Promise::kVoltage && (voltage.is_settling || voltage.has_explained_failure))) {
      return fmt::format("{} still breaches {}", get_unit_name(evidence.unit), get_name(promise));
    }
  }
  return {};
}

/// Judges the promises that do not depend on the other units, and returns what those units need to know of this one.
MachineTrace check_control_path(const UnitEvidence& evidence, UnitAssessment& assessment, CarriedEvidence& carried) {
  assessment.in_service_ns = find_in_service_time(evidence);
  // The deliveries come first: they show that the history covers the whole window before the rest relies on it.
  check_deadline(evidence, assessment);
  BridgeFindings bridges = check_bridges(evidence, assessment, carried);
  MachineTrace trace = read_machine_trace(evidence, std::move(bridges.setpoints), assessment.in_service_ns);
  trace.bridge_holds = std::move(bridges.holds);
  trace.has_missed_cycles = assessment.metrics.missed_cycle_count > 0;
  return trace;
}

/// Continues check_control_path().
UnitFindings check_unit(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                        const JointControlFindings& joint_control, UnitAssessment& assessment,
                        CarriedEvidence& carried) {
  const StationEvidence& station = evidence.station;
  check_setpoint(evidence, assessment);
  check_liveness(evidence, assessment);
  const VoltageFindings voltage = check_voltage(evidence, disturbances, joint_control, assessment);
  check_final_feedback(evidence, get_final_cycles(evidence), assessment.get_promise(Promise::kVoltage));
  joint_control.log_unit(evidence.unit, assessment.get_promise(Promise::kVoltage));
  carried.voltage_states.push_back(voltage.final_state);
  if (station.run.has_later_rows())
    carry_machine_trace(evidence, disturbances, voltage.final_allowance, joint_control.get_held_state(evidence.unit),
                        carried);
  UnitFindings findings{voltage.excursions, check_rejoin(evidence, assessment),
                        check_records(evidence, assessment, /*lists_earlier_records=*/false,
                                      station.run.has_later_rows() ? &carried : nullptr)};
  for (const Excursion& excursion : findings.excursions) {
    raise_maximum(assessment.metrics.max_excused_voltage_error_pct, excursion.max_error_pct, excursion.start_ns,
                  [&] { return get_unit_name(evidence.unit); });
  }
  assessment.metrics.discovery_delivery_count =
      count_discovery_deliveries(station, get_unit_nodes(station.layout, evidence.unit));
  finish_assessment(assessment);

  const IntervalSet beyond_premise = evidence.find_excess_faults() & IntervalSet{station.window};
  assessment.beyond_premise.assign(beyond_premise.begin(), beyond_premise.end());
  const TimeNs end_ns = station.window.end_ns;
  if (!station.faults.get_equipment_faults().overlaps({end_ns - kRecoveryCycleCount * station.cycle_ns, end_ns})) {
    assessment.recovery_message = find_final_defect(evidence, assessment, voltage);
    if (!assessment.recovery_message.empty()) {
      assessment.recovery = Recovery::kNotRecovered;
    } else if (!voltage.has_explained_failure) {
      assessment.recovery = Recovery::kRecovered;
    }
  }
  return findings;
}

void merge_unit(const UnitAssessment& unit, const UnitFindings& findings, CheckResult& result) {
  merge_assessment(unit, result);
  if (unit.recovery > result.recovery) {
    result.recovery = unit.recovery;
    result.recovery_message = unit.recovery_message;
  }
  append_all(result.excursions, findings.excursions);
  append_all(result.rejoins, findings.rejoins);
  append_all(result.records, findings.records);
}

std::shared_ptr<CarriedEvidence> merge_carried(const StationEvidence& station,
                                               const JointControlFindings& joint_control,
                                               std::span<const CarriedEvidence> units) {
  auto total = std::make_shared<CarriedEvidence>(
      CarriedEvidence{.alarms = station.active_alarms, .joint_states = {joint_control.get_envelope_state()}});
  for (const CarriedEvidence& unit : units) {
    append_all(total->attempts, unit.attempts);
    append_all(total->firings, unit.firings);
    append_all(total->miss_counts, unit.miss_counts);
    append_all(total->awaited_records, unit.awaited_records);
    append_all(total->trigger_reports, unit.trigger_reports);
    append_all(total->record_delays, unit.record_delays);
    append_all(total->record_copies, unit.record_copies);
    append_all(total->record_checksums, unit.record_checksums);
    append_all(total->voltage_states, unit.voltage_states);
    append_all(total->trace_states, unit.trace_states);
    append_all(total->trace_intervals, unit.trace_intervals);
  }
  std::ranges::stable_sort(total->record_checksums, {}, &CarriedEvidence::RecordChecksum::get_key);
  return total;
}

}  // namespace

CheckResult check_stored_run(const StoredRun& run, int job_count, const CarriedEvidence* carried,
                             std::span<const StabilityResult> stability_results) {
  const StationEvidence station(run, carried);
  const std::size_t unit_count = station.layout.unit_count;
  const std::size_t segment_count = station.history.get_segment_count();
  CheckResult result;
  result.digest = run.get_digest();
  result.duration_ns = station.window.end_ns;
  result.judged_from_ns = station.window.start_ns;
  result.recovery = Recovery::kRecovered;
  result.units.resize(unit_count);
  std::vector<std::optional<UnitEvidence>> units(unit_count);
  std::vector<MachineTrace> machines(unit_count);
  std::vector<CarriedEvidence> next_carried(unit_count);
  StabilityChecker stability(station, stability_results);
  if (job_count > 1) stability.start_final_test();
  run_parallel_tasks(unit_count, job_count, [&](std::size_t unit) {
    // A local object, because threads would share the cache lines at the edges of the vector's elements.
    UnitAssessment assessment;
    machines[unit] = check_control_path(units[unit].emplace(station, unit), assessment, next_carried[unit]);
    if (run.has_later_rows()) carry_unit_evidence(*units[unit], next_carried[unit]);
    result.units[unit] = std::move(assessment);
  });

  const StationDisturbances disturbances(station, machines,
                                         std::bind_front(&StabilityChecker::is_unstable_at, &stability));
  const JointControlFindings joint_control(units, disturbances, job_count);
  result.joint_control = joint_control.get_final_state();
  std::vector<UnitFindings> findings(unit_count);
  run_parallel_tasks(unit_count, job_count, [&](std::size_t unit) {
    UnitAssessment assessment = std::move(result.units[unit]);
    findings[unit] = check_unit(*units[unit], disturbances, joint_control, assessment, next_carried[unit]);
    result.units[unit] = std::move(assessment);
    trace_event("unit_checked");
  });
  for (std::size_t index = 0; index < segment_count && !run.has_later_rows(); ++index)
    station.history.verify_segment(index, job_count);
  stability.check_final_stability(disturbances, result);

  check_service_liveness(station, result);
  for (const NodeRole role : {NodeRole::kGateway, NodeRole::kArchive}) {
    result.metrics.discovery_delivery_count +=
        count_discovery_deliveries(station, get_role_nodes(station.layout, role));
  }
  for (std::size_t unit = 0; unit < unit_count; ++unit) merge_unit(result.units[unit], findings[unit], result);
  finish_assessment(result);
  if (run.has_later_rows()) result.carried = merge_carried(station, joint_control, next_carried);
  return result;
}

bool Assessment::has_safety_violation() const {
  return std::ranges::any_of(promises, [](const PromiseResult& result) { return result.safety_violation_count > 0; });
}

void mark_undecided(CheckResult& result, const std::string& message) {
  if (result.verdict == Verdict::kNoVerdict) return;
  const auto mark_assessment = [&](Assessment& assessment, const std::string& name) {
    assessment.verdict = std::max(assessment.verdict, Verdict::kUndecided);
    for (PromiseResult& promise : assessment.promises) {
      promise.verdict = std::max(promise.verdict, Verdict::kUndecided);
      if (promise.open_questions.empty()) promise.open_questions.push_back({name, message});
    }
  };
  mark_assessment(result, "plant");
  for (std::size_t unit = 0; unit < result.units.size(); ++unit)
    mark_assessment(result.units[unit], get_unit_name(unit));
}

CheckResult make_no_verdict_result(std::string evidence_error) {
  CheckResult result;
  result.evidence_error = std::move(evidence_error);
  result.verdict = Verdict::kNoVerdict;
  for (PromiseResult& promise : result.promises) promise.verdict = Verdict::kNoVerdict;
  return result;
}

CheckResult check_run(const std::filesystem::path& run_directory, int job_count,
                      std::span<const StabilityResult> stability_results) {
  try {
    StoredRun run(run_directory);
    if (const std::string& original = run.get_info().replayed_run; !original.empty()) {
      throw InputError("{} holds a replayed window, which has no verdict of its own; check the original run, {}",
                       run_directory.string(), original);
    }
    // The report quotes the details, so they are evidence too.
    std::ignore = run.read_details();
    std::ignore = run.read_overview();
    const std::string findings = run.read_findings();
    CheckResult result = findings.empty() ? check_stored_run(run, job_count, nullptr, stability_results)
                                          : extend_stored_findings(run, findings, job_count, stability_results);
    if (const TimeNs planned_ns = run.get_info().planned_duration_ns; planned_ns != 0)
      mark_undecided(result,
                     fmt::format("{} at {} of {} ms", kInterruptedText, to_ms(result.duration_ns), to_ms(planned_ns)));
    return result;
  } catch (const EvidenceError& error) {
    return make_no_verdict_result(error.what());
  }
}

}  // namespace peerex
