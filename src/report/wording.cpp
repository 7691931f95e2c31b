#include "report/wording.h"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>
#include <ranges>
#include <set>

#include "checker/checker.h"
#include "history/run_info.h"
#include "report/holdover.h"
#include "report/realtime_report.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxListedItemCount = 4;

struct MachineFinding {
  std::string_view clause;
  std::string_view name;
  std::string_view heading;
};

constexpr auto kMachineFindings = std::to_array<MachineFinding>({
    {kTrippedClause, "trip", "Tripped by protection"},
    {kLostSynchronismClause, "lost synchronism", "Lost synchronism"},
    {kOverspeedClause, "overspeed", "Overspeed"},
    {kUndampedOscillationClause, "undamped oscillation", "Undamped oscillation"},
    {kLimitedClause, "held off the setpoint by a limiter", "Held off the setpoint"},
});

/// Returns each unit's first violation of a clause of `voltage`.
std::vector<const Violation*> list_violations(const CheckResult& result, std::string_view clause) {
  std::vector<const Violation*> violations;
  std::set<std::string_view> units;
  for (const Violation& violation : result.get_promise(Promise::kVoltage).violations) {
    if (violation.clause == clause && units.insert(violation.node).second) violations.push_back(&violation);
  }
  return violations;
}

void add_list_note(std::vector<std::string>& notes, std::string_view heading, const std::vector<std::string>& items) {
  if (items.empty()) return;
  const std::size_t listed_count = std::min(items.size(), kMaxListedItemCount);
  notes.push_back(fmt::format("{}: {}", heading, fmt::join(std::span(items).first(listed_count), ", ")));
  if (items.size() > listed_count) notes.back() += fmt::format(" and {} more", items.size() - listed_count);
}

/// Returns the first error of each node.
std::vector<std::string> list_disk_errors(const StoredRun& run) {
  std::vector<std::string> errors;
  std::vector<bool> is_listed(run.get_layout().get_node_count());
  for (const Event& event : run.get_scenario().events) {
    if (event.failed_requests.empty() || is_listed[event.target]) continue;
    is_listed[event.target] = true;
    const TimeNs time_ns = event.failed_requests.front().completion_ns;
    errors.push_back(fmt::format("{} {} ({})", get_target_name(event, run.get_plant()),
                                 describe_interval(time_ns, time_ns), make_printable(event.cause)));
  }
  return errors;
}

/// Returns each cause of a node's crash once, with the first node that it ended.
std::vector<std::string> list_crash_causes(const StoredRun& run) {
  const std::vector<Event>& events = run.get_scenario().events;
  std::vector<std::string> descriptions;
  std::set<std::string_view> causes;
  for (const Event& event : events) {
    if (event.type != EventType::kCrash || event.cause.empty() || !causes.insert(event.cause).second) continue;
    const auto other_count = std::ranges::count(events, event.cause, &Event::cause) - 1;
    descriptions.push_back(fmt::format(
        "{} {}{} ({})", get_target_name(event, run.get_plant()), describe_interval(event.start_ns, event.start_ns),
        other_count > 0 ? fmt::format(" and {} more", other_count) : "", make_printable(event.cause)));
  }
  return descriptions;
}

std::vector<std::string> list_twin_plugin_failures(const CheckResult& result) {
  std::vector<std::string> descriptions;
  for (std::size_t index = 0; index < result.units.size(); ++index) {
    const UnitAssessment& unit = result.units[index];
    if (unit.twin_plugin_failure.empty()) continue;
    descriptions.push_back(fmt::format("{} by {:.0f} ms ({})", get_unit_name(index), to_ms(unit.twin_plugin_failure_ns),
                                       make_printable(unit.twin_plugin_failure)));
  }
  return descriptions;
}

constexpr auto kPermanentCauses = std::to_array<std::string_view>(
    {kInterruptedText, kUnverifiedReplayText, kTwinStoppedText, kUnstableText, kNoEquilibriumText,
     kProbePluginFailedText, kEventNotStartedText, kOpenLoopText, kUnmeasuredSwitchingText});

bool is_twin_stopped(const PromiseResult& result) { return find_permanent_cause(result) == kTwinStoppedText; }

std::string describe_promises(const CheckResult& result) {
  const auto list_promises = [&](Verdict verdict) {
    std::vector<std::string_view> names;
    for (const Promise promise : kPromises) {
      if (result.get_promise(promise).verdict == verdict) names.push_back(get_name(promise));
    }
    return fmt::to_string(fmt::join(names, ", "));
  };
  std::vector<std::string> parts;
  for (const MachineFinding& finding : kMachineFindings) {
    if (!list_violations(result, finding.clause).empty()) parts.emplace_back(finding.name);
  }
  const std::string findings = parts.empty() ? "" : fmt::format("{}; ", fmt::join(parts, ", "));
  if (result.verdict == Verdict::kFail)
    return findings + "breached within the premise: " + list_promises(Verdict::kFail);
  if (result.verdict == Verdict::kOutside) {
    return findings +
           (parts.empty() ? "breached while the faults exceeded the premise: "
                          : "breached beyond the premise or at a physical limit: ") +
           list_promises(Verdict::kOutside);
  }
  const PromiseResult& voltage = result.get_promise(Promise::kVoltage);
  if (result.verdict == Verdict::kUndecided && is_twin_stopped(voltage))
    return fmt::format("{}; not judged to the end: {}", kTwinStoppedText, list_promises(Verdict::kUndecided));
  for (const Promise promise : kPromises) {
    if (const std::string_view cause = find_permanent_cause(result.get_promise(promise));
        result.verdict == Verdict::kUndecided && !cause.empty())
      return fmt::format("{}; undecided: {}", cause, list_promises(Verdict::kUndecided));
  }
  if (result.verdict == Verdict::kUndecided)
    return fmt::format("the run ended before {} could be judged; run longer", list_promises(Verdict::kUndecided));
  const std::string not_exercised = list_promises(Verdict::kNotExercised);
  return not_exercised.empty() ? "all eight promises held" : "no promise was breached; not exercised: " + not_exercised;
}

}  // namespace

std::string describe_verdict(const CheckResult& result) {
  if (result.verdict == Verdict::kNoVerdict) return result.evidence_error;
  if (result.judged_from_ns == 0) return describe_promises(result);
  return fmt::format("retained history only, {}: {}", describe_interval(result.judged_from_ns, result.duration_ns),
                     describe_promises(result));
}

std::vector<std::string> list_machine_findings(const CheckResult& result) {
  std::vector<std::string> findings;
  for (const MachineFinding& finding : kMachineFindings) {
    const std::vector<const Violation*> violations = list_violations(result, finding.clause);
    if (violations.empty()) continue;
    const Violation& first = *violations.front();
    findings.push_back(fmt::format("{}: {} {}: {}", finding.heading, first.node,
                                   describe_interval(first.start_ns, first.start_ns), first.message));
    std::vector<std::string> other_units;
    for (const Violation* const violation : violations | std::views::drop(1)) other_units.push_back(violation->node);
    add_list_note(findings, "  Also", other_units);
  }
  return findings;
}

std::string_view find_permanent_cause(const PromiseResult& result) {
  for (const std::string_view cause : kPermanentCauses) {
    const auto has_cause = [&](const OpenQuestion& question) { return question.message.starts_with(cause); };
    if (std::ranges::any_of(result.open_questions, has_cause)) return cause;
  }
  return {};
}

bool has_permanent_cause(std::string_view finding) {
  return std::ranges::any_of(kPermanentCauses,
                             [&](std::string_view cause) { return finding.find(cause) != std::string_view::npos; });
}

std::string describe_open_questions(const PromiseResult& result) {
  if (result.open_questions.empty()) return {};
  const auto& [node, message] = result.open_questions.front();
  const std::size_t other_count = result.open_questions.size() - 1;
  const std::string others = fmt::format(" (and {} more unit{})", other_count, other_count == 1 ? "" : "s");
  return fmt::format("{}: {}{}", node, message, other_count > 0 ? others : "");
}

std::string describe_run(const StoredRun& run, double wall_s) {
  const RunInfo& info = run.get_info();
  const double restored_ms = nlohmann::json::parse(run.read_details().summary).value("restored_from_ms", 0.0);
  const std::string restoration = restored_ms > 0 ? fmt::format(" from the checkpoint at {} ms", restored_ms) : "";
  return fmt::format("{:g} s of plant time in {:.2f} s{}; {} nodes in {} process{}; {} runtime, {} clock, seed {}",
                     to_seconds(info.duration_ns - info.replay_start_ns), wall_s, restoration,
                     run.get_layout().get_node_count(), info.process_count, info.process_count == 1 ? "" : "es",
                     info.runtime, info.clock, run.get_scenario().seed);
}

std::string describe_figures(Promise promise, const CheckResult& result) {
  const Verdict verdict = result.get_promise(promise).verdict;
  if (verdict == Verdict::kNoVerdict || verdict == Verdict::kNotExercised) return {};
  const CheckMetrics& metrics = result.metrics;
  const auto describe_cycles = [](std::string_view label, const Maximum& maximum) {
    return maximum.node.empty() ? ""
                                : fmt::format("{} {} cycle{}", label, maximum.value, maximum.value == 1 ? "" : "s");
  };
  switch (promise) {
    case Promise::kDeadline:
      return fmt::format("worst {:.1f} us (LAN A {:.1f}, LAN B {:.1f})", metrics.max_control_latency_us.value,
                         metrics.max_control_latency_a_us.value, metrics.max_control_latency_b_us.value);
    case Promise::kFreshness:
      return fmt::format("{} missed{}; {} more excused by the premise", metrics.missed_cycle_count,
                         describe_cycles(", longest run", metrics.max_miss_run), metrics.excused_miss_count);
    case Promise::kVoltage:
      return fmt::format("within {:.4f}% of the twin; worst error {:.2f}%, {} excused",
                         metrics.max_twin_deviation_pct.value, metrics.max_voltage_error_pct.value,
                         result.excursions.size());
    case Promise::kOrder:
      return describe_cycles("oldest sample", metrics.max_sample_age_cycles);
    case Promise::kSetpoint:
      return fmt::format("{} acknowledged, {} refused, {} unknown{}", metrics.setpoints_acknowledged,
                         metrics.setpoints_refused, metrics.setpoints_unknown,
                         describe_cycles("; worst lag", metrics.max_setpoint_apply_cycles));
    case Promise::kRejoin:
      return fmt::format("{} rejoined{}", result.rejoins.size(),
                         describe_cycles(", slowest", metrics.max_rejoin_cycles));
    case Promise::kRecords:
      return fmt::format("{} complete, {} lost, {} pending", metrics.records_complete, metrics.records_lost,
                         metrics.records_pending);
    case Promise::kLiveness:
      return fmt::format("{} falsely declared dead{}", metrics.false_death_count,
                         describe_cycles("; deaths declared within", metrics.max_death_detection_cycles));
  }
  return {};
}

std::string describe_interval(TimeNs start_ns, TimeNs end_ns) {
  const auto round_ms = [](TimeNs time_ns) { return std::round(to_us(time_ns)) / 1e3; };
  if (start_ns == end_ns) return fmt::format("at {} ms", round_ms(start_ns));
  return fmt::format("from {} to {} ms", round_ms(start_ns), round_ms(end_ns));
}

bool is_machine_finding(const Violation& violation) {
  return std::ranges::count(kMachineFindings, violation.clause, &MachineFinding::clause) > 0;
}

std::string describe_violation(const Violation& violation) {
  const char* const suffix = is_machine_finding(violation) ? " (outside)" : " (beyond the premise)";
  return fmt::format("{} {}{}: {}", violation.node, describe_interval(violation.start_ns, violation.end_ns),
                     violation.is_within_premise ? "" : suffix, violation.message);
}

std::vector<std::string> list_notes(const StoredRun& run, const CheckResult& result) {
  std::vector<std::string> notes;
  if (const TimeNs planned_ns = run.get_info().planned_duration_ns; planned_ns != 0)
    notes.push_back("Not run, because the run was interrupted: " + describe_interval(result.duration_ns, planned_ns));
  if (result.judged_from_ns > 0) {
    notes.push_back("Not judged, because retention deleted its history: " +
                    describe_interval(0, result.judged_from_ns));
  }
  if (const std::string& original = run.get_info().replayed_run; !original.empty()) {
    notes.push_back(fmt::format(
        "A replay: the history and the charts are {}. The verdicts and figures are those of the whole run in {}",
        describe_interval(run.get_window().start_ns, run.get_window().end_ns), make_printable(original)));
  } else if (result.judged_from_ns == 0 && run.get_window().start_ns > 0) {
    notes.push_back("Judged while the plant ran, and then deleted: the history " +
                    describe_interval(0, run.get_window().start_ns));
    const std::vector<TimeInterval> intervals = run.list_detailed_intervals();
    std::vector<std::string> descriptions;
    for (const auto& [start_ns, end_ns] : std::span(intervals).first(intervals.size() - 1))
      descriptions.push_back(describe_interval(start_ns, end_ns));
    add_list_note(notes, "Kept in full, around breaches and events", descriptions);
  }
  // A replay's result has the duration of the original run.
  if (run.get_info().replayed_run.empty() && run.get_scenario().is_stopped_early &&
      run.get_scenario().duration_ns < result.duration_ns) {
    notes.push_back("Because of --max-events, replay.toml repeats only the time " +
                    describe_interval(0, run.get_scenario().duration_ns));
  }
  if (const std::optional<JointControlState>& state = result.joint_control) {
    notes.push_back(
        fmt::format("Joint control at the end: {} {:.4f} pu for a target of {:.4f} pu; {} of {} units at a limit",
                    get_name(state->mode), state->value_pu, state->target_pu,
                    state->unit_count - state->free_unit_count, state->unit_count));
    if (state->free_unit_count > 1)
      notes.back() += fmt::format("; the others' reactive loadings within {:.4f} pu", state->spread_pu);
  }
  add_list_note(notes, "Errors of the host's disk", list_disk_errors(run));
  add_list_note(notes, "Failed nodes", list_crash_causes(run));
  add_list_note(notes,
                is_twin_stopped(result.get_promise(Promise::kVoltage))
                    ? "The twin stopped, because its plug-in failed"
                    : "The twin repeated a step in which its plug-in failed",
                list_twin_plugin_failures(result));
  std::vector<std::string> beyond_premise;
  std::vector<std::string> out_of_service;
  for (std::size_t index = 0; index < result.units.size(); ++index) {
    const UnitAssessment& unit = result.units[index];
    const std::string name = get_unit_name(index);
    for (const TimeInterval& interval : unit.beyond_premise) {
      beyond_premise.push_back(fmt::format("{} {}", name, describe_interval(interval.start_ns, interval.end_ns)));
    }
    if (unit.in_service_ns == kNever) out_of_service.push_back(name);
  }
  std::vector<std::string> lost_records;
  for (const RecordOutcome& record : result.records) {
    if (record.stage != RecordStage::kLost) continue;
    lost_records.push_back(fmt::format("{} ({})", run.get_layout().get_node_name(record.sensor), record.reason));
  }
  add_list_note(notes, "Never in service", out_of_service);
  if (result.is_stability_untested)
    notes.emplace_back(
        "Stability not tested, because the run stored no result for its plug-in; repeat it from replay.toml");
  const nlohmann::ordered_json holdovers = list_holdovers(run, result);
  for (std::size_t index = 0; index < std::min(holdovers.size(), kMaxListedItemCount); ++index)
    notes.push_back(describe_holdover(holdovers[index]));
  add_list_note(notes, "Faults beyond the premise", beyond_premise);
  add_list_note(notes, "Lost records", lost_records);
  if (result.recovery == Recovery::kNotRecovered)
    notes.push_back("Not recovered at the end: " + result.recovery_message);
  add_realtime_notes(run, result, notes);
  return notes;
}

std::string make_printable(std::string_view text) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  constexpr boost::locale::utf::code_point kReplacement = 0xfffd;
  std::string printable;
  for (const auto* next = text.begin(); next != text.end();) {
    const auto code = Utf8::decode(next, text.end());
    const bool is_control = code < 0x20 || (code >= 0x7f && code < 0xa0) || code == 0xfffe || code == 0xffff;
    Utf8::encode(is_control || !boost::locale::utf::is_valid_codepoint(code) ? kReplacement : code,
                 std::back_inserter(printable));
  }
  return printable;
}

std::string escape_markup(std::string_view text) {
  std::string escaped;
  for (const char character : make_printable(text)) {
    if (character == '&' || character == '<' || character == '>' || character == '"' || character == '\'') {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace peerex
