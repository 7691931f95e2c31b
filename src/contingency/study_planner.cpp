#include "contingency/study_planner.h"

#include <fmt/format.h>

#include "batch/run_result.h"
#include "config/station_file.h"
#include "contingency/case_result.h"
#include "contingency/pair_classes.h"
#include "contingency/premise_forecast.h"
#include "core/error.h"
#include "history/checksum.h"

namespace peerex {
namespace {

/// The longest time from the end of a fault to a breach is that of `death_not_cleared`, 150 cycles, and the checker
/// judges the recovery after kRecoveryCycleCount.
constexpr Cycle kTailCycleCount = kRecoveryCycleCount + 50;
/// A moment lies in the middle of its interval, but at most this long after the start of a rest or a grid fault.
constexpr TimeNs kMaxLeadNs = 100 * kMillisecond;

TimeNs round_down_ms(TimeNs time_ns) { return time_ns - time_ns % kMillisecond; }

/// Returns the middle of `interval`, on a whole millisecond if that is inside it.
TimeNs find_middle(TimeInterval interval, TimeNs max_lead_ns) {
  const TimeNs middle_ns = interval.start_ns + std::min(interval.get_duration_ns() / 2, max_lead_ns);
  return round_down_ms(middle_ns) > interval.start_ns ? round_down_ms(middle_ns) : middle_ns;
}

class MomentSelector {
 public:
  explicit MomentSelector(StudyPlan& plan)
      : plan_(plan), scenario_(plan.base.scenario), spans_(plan.base.list_spans()) {}

  void select_moments() {
    for (const TimeNs start_ns : plan_.definition.moments_ns) add_moment("given", start_ns);
    if (!plan_.moments.empty()) return;
    add_rest_moment();
    const auto fault =
        std::ranges::find(spans_, EventType::kGridFault, [](const EventSpan& span) { return span.event->type; });
    if (fault != spans_.end()) {
      add_moment("grid_fault", find_middle(fault->interval, kMaxLeadNs));
    } else {
      plan_.warnings.emplace_back("The scenario has no grid_fault, so no failure is injected in one.");
    }
    if (plan_.base.dump) {
      add_moment("dump", find_middle(*plan_.base.dump, kNever));
      add_station_dump_moments();
    } else {
      plan_.warnings.emplace_back("The scenario triggers no record, so no failure is injected in a dump.");
    }
    if (plan_.moments.empty()) throw InputError("the scenario has no rest, grid fault or dump; pass --at-ms");
  }

 private:
  [[nodiscard]] TimeNs find_recovery_time(TimeNs start_ns) const {
    const TimeNs end_ns =
        start_ns + plan_.get_failure_duration_ns() + kTailCycleCount * from_us(scenario_.plant.timing.cycle_us);
    return ceil_div(end_ns, kMillisecond) * kMillisecond;
  }

  Moment& add_moment(std::string_view name, TimeNs start_ns) {
    return plan_.moments.emplace_back(
        Moment{name, start_ns, std::max(scenario_.duration_ns, find_recovery_time(start_ns))});
  }

  /// A station of a cascade can dump at another time than the others.
  void add_station_dump_moments() {
    for (int station = 0; const std::optional<TimeInterval>& dump : plan_.base.station_dumps) {
      const std::string name = get_station_name(station++);
      const auto is_in_dump = [&](const Moment& moment) {
        return moment.name == "dump" && dump->start_ns <= moment.start_ns && moment.start_ns < dump->end_ns;
      };
      if (!dump) {
        plan_.warnings.push_back(
            fmt::format("{} has no record, so no failure is injected in a dump of its own.", name));
      } else if (std::ranges::none_of(plan_.moments, is_in_dump)) {
        add_moment("dump", find_middle(*dump, kNever));
      }
    }
  }

  /// If the plant has recovered before the first disturbance, the remainder would only repeat the base case.
  void add_rest_moment() {
    const auto disturbance =
        std::ranges::find_if(spans_, [](const EventSpan& span) { return !is_equipment_fault(span.event->type); });
    const TimeInterval rest{plan_.base.in_service_ns,
                            disturbance == spans_.end() ? kNever : disturbance->interval.start_ns};
    if (rest.get_duration_ns() <= 0) {
      plan_.warnings.emplace_back("The scenario disturbs the plant from its start, so no failure is injected at rest.");
      return;
    }
    Moment& moment = add_moment("rest", find_middle(rest, kMaxLeadNs));
    if (find_recovery_time(moment.start_ns) <= rest.end_ns) moment.duration_ns = find_recovery_time(moment.start_ns);
  }

  StudyPlan& plan_;
  const Scenario& scenario_;
  std::vector<EventSpan> spans_;
};

void validate_moments(const StudyDefinition& definition, const Scenario& scenario) {
  if (definition.moments_ns.empty() || definition.moments_ns.back() < scenario.duration_ns) return;
  throw InputError("--at-ms {}: the failure must start before the end of the run; duration_ms = {}",
                   to_ms(definition.moments_ns.back()), to_ms(scenario.duration_ns));
}

void validate_case_count(std::size_t contingency_count, std::size_t moment_count) {
  if (contingency_count * moment_count <= StudyPlan::kMaxCaseCount) return;
  throw InputError("{} contingencies at {} moments exceed the limit of {} cases; pass fewer moments with --at-ms",
                   contingency_count, moment_count, StudyPlan::kMaxCaseCount);
}

void add_base_warning(StudyPlan& plan) {
  const Verdict verdict = get_json_verdict(plan.base.result);
  if (verdict == Verdict::kPass) return;
  const BatchJson& findings = plan.base.result.at("findings");
  plan.warnings.push_back(fmt::format("Without any added failure, the scenario's verdict is {}{}.", get_name(verdict),
                                      findings.empty() ? "" : ": " + findings.front().get<std::string>()));
}

/// --set duration_ms can cut off events, which the base case and the forecast of the premise then lack.
void add_later_event_warning(StudyPlan& plan) {
  const TimeNs duration_ns = std::ranges::max(plan.moments, {}, &Moment::duration_ns).duration_ns;
  if (duration_ns <= plan.base.scenario.duration_ns) return;
  const Scenario longest = set_task_duration(plan.definition.base_task, duration_ns).load_scenario(false);
  if (longest.events.size() == plan.base.scenario.events.size()) return;
  plan.warnings.push_back(fmt::format("Cases run for up to {} ms, and so have events that follow duration_ms = {}.",
                                      to_ms(duration_ns), to_ms(plan.base.scenario.duration_ns)));
}

}  // namespace

StudyPlan make_study_plan(StudyDefinition definition, const BatchOptions& options) {
  StudyPlan plan{std::move(definition)};
  const Scenario scenario = plan.definition.base_task.load_scenario(true);
  plan.input_checksum = compute_checksum_text(format_scenario(scenario));
  validate_moments(plan.definition, scenario);
  plan.failures = list_failures(scenario.plant, plan.definition.is_extended);
  if (plan.definition.has_pairs) {
    for (const auto& [failures, pair_count] : classify_pairs(scenario.plant, plan.failures))
      plan.contingencies.push_back({{failures[0], failures[1]}, pair_count});
  } else {
    for (int index = 0; index < std::ssize(plan.failures); ++index) plan.contingencies.push_back({{index}});
  }
  validate_case_count(plan.contingencies.size(),
                      plan.definition.moments_ns.empty() ? 3 : plan.definition.moments_ns.size());

  plan.base = run_base_case(plan.definition.base_task, options);
  if (format_stations(plan.base.scenario.plant) != format_stations(scenario.plant))
    throw InputError("{} or a file that it names changed during the base case", scenario.source_path);
  add_base_warning(plan);
  MomentSelector(plan).select_moments();
  validate_case_count(plan.contingencies.size(), plan.moments.size());
  add_later_event_warning(plan);
  std::ranges::move(forecast_premise_breaches(plan, options.job_count), std::back_inserter(plan.warnings));
  return plan;
}

}  // namespace peerex
