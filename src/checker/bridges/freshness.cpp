#include "checker/bridges/bridge_checkers.h"
#include "checker/limits.h"

namespace peerex {
namespace {

constexpr Clause kMissedCycle{"missed_cycle"};
constexpr Clause kNotStarted{"not_started"};
constexpr Clause kNotControlled{"not_controlled"};

constexpr std::string_view kNoFiring = "no_firing";

std::string_view find_miss_reason(const Firing& firing, Cycle last_command_cycle) {
  if (firing.is_held()) return get_name(firing.hold_reason);
  if (firing.command_cycle <= last_command_cycle) return "repeated_command";
  return std::abs(firing.command) <= 1 ? "" : "command_out_of_range";
}

}  // namespace

TimeNs find_in_service_time(const UnitEvidence& evidence) {
  const StationEvidence& station = evidence.station;
  if (station.run.get_scenario().start == StartMode::kSteady) return station.window.start_ns;
  TimeNs first_firing_ns = station.window.end_ns;
  for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) {
    RowCursor<Firing> cursor(station.history, bridge, {station.window.start_ns, first_firing_ns});
    const Timed<Firing>* timed = cursor.read_next();
    while (timed != nullptr && !timed->row.has_command()) timed = cursor.read_next();
    if (timed != nullptr) first_firing_ns = timed->time_ns;
  }
  return first_firing_ns == station.window.end_ns ? kNever : first_firing_ns;
}

void check_start_up(const UnitEvidence& evidence, TimeNs in_service_ns, PromiseLog& log) {
  const TimeInterval window = evidence.station.window;
  const IntervalSet out_of_service{{window.start_ns, std::min(in_service_ns, window.end_ns)}};
  const TimeNs limit_ns = kStartUpCycleCount * evidence.cycle_ns;
  bool is_overdue = false;
  for (const TimeInterval& interval : out_of_service - evidence.unable_to_start) {
    if (interval.get_duration_ns() <= limit_ns) continue;
    is_overdue = true;
    log.add_checks(1);
    log.add_breach({kNotStarted, kNoNode, interval}, "the unit could start for {} cycles but did not; the limit is {}",
                   interval.get_duration_ns() / evidence.cycle_ns, kStartUpCycleCount);
  }
  if (is_overdue) return;
  if (in_service_ns != kNever) {
    const TimeInterval wait{window.start_ns, in_service_ns};
    if (wait.get_duration_ns() <= limit_ns) return;
    bool was_synchronised = false;
    visit_rows<MachineObservation>(
        evidence.station.history, evidence.unit, {wait.start_ns + limit_ns, wait.end_ns},
        [&](TimeNs, const MachineObservation& row) { was_synchronised |= row.breaker_closed != 0; });
    if (!was_synchronised) return;
    log.add_breach({kNotStarted, kNoNode, wait, true},
                   "faults kept the synchronised unit from starting for {} cycles, in which only the model's ideal "
                   "source held its field",
                   wait.get_duration_ns() / evidence.cycle_ns);
  } else if (window.get_duration_ns() > limit_ns) {
    log.add_breach({kNotStarted, kNoNode, window, true}, "faults kept the unit from starting");
  } else {
    log.add_open_question("the unit has not started yet");
  }
}

void check_control_gaps(const UnitEvidence& evidence, const IntervalSet& gaps, PromiseLog& log) {
  for (const TimeInterval& gap : gaps) {
    const Cycle cycle_count = gap.get_duration_ns() / evidence.cycle_ns;
    if (cycle_count < 2) continue;
    log.add_breach({kNotControlled, kNoNode, gap, true},
                   "no bridge has applied a command for {} cycles, and all are unhealthy", cycle_count);
  }
}

FreshnessChecker::FreshnessChecker(const UnitEvidence& evidence, NodeId bridge, UnitAssessment& assessment,
                                   PromiseLog& log)
    : evidence_(evidence),
      bridge_(bridge),
      unhealthy_(evidence.get_unhealthy(bridge)),
      excess_faults_(evidence.find_excess_faults()),
      metrics_(assessment.metrics),
      log_(log),
      attributor_(evidence.station.host_stalls, bridge, evidence.unit, evidence.cycle_ns, assessment.misses),
      clock_error_ns_(from_us(evidence.station.plant.timing.clock_error_us)) {
  // The premise ignores the paths of an unhealthy bridge, so their outages still excuse it.
  IntervalSet judged = evidence.station.faults.get_node(bridge).control_unaffected;
  for (const NodeId controller : evidence.get_nodes(NodeRole::kController)) {
    if (!judged.empty())
      judged = judged -
               evidence.station.faults.find_outages(controller, bridge).widen(0, kResumeCycleCount * evidence.cycle_ns);
  }
  unhealthy_ = unhealthy_ - judged;
  if (!(judged & evidence.station.faults.get_node(bridge).get_intervals(EventType::kClockError)).empty())
    clock_error_ns_ += from_us(kNegligibleClockErrorUs);
  // The row of a firing instant at the edge of the window can lie outside it, by the bridge's clock error.
  const TimeInterval window = evidence.station.window;
  next_cycle_ = evidence.find_next_cycle(assessment.in_service_ns + (window.start_ns > 0 ? clock_error_ns_ : 0));
  end_cycle_ = evidence.find_next_cycle(window.end_ns - clock_error_ns_);
  if (evidence.station.carried == nullptr) return;
  for (const CarriedEvidence::MissCount& misses : evidence.station.carried->miss_counts) {
    if (misses.bridge == bridge) earlier_misses_ = misses;
  }
}

void FreshnessChecker::add_firing(Cycle cycle, const Firing& firing) {
  // A bridge begins a new order after a command that a wrong clock had put ahead of true time.
  if (last_command_cycle_ >= cycle && firing.command_cycle < cycle) last_command_cycle_ = kNoCycle;
  if (cycle >= next_cycle_ && cycle < end_cycle_) {
    add_missing_rows(cycle);
    add_cycle(find_miss_reason(firing, last_command_cycle_));
  }
  last_command_cycle_ = firing.command_cycle;
}

void FreshnessChecker::add_missing_rows(Cycle end_cycle) {
  while (next_cycle_ < end_cycle) add_cycle(kNoFiring);
}

void FreshnessChecker::add_cycle(std::string_view miss_reason) {
  if (next_cycle_ == earlier_misses_.end_cycle) {
    miss_run_ = earlier_misses_.cycle_count;
    raw_miss_run_ = earlier_misses_.raw_cycle_count;
  }
  const TimeNs time_ns = evidence_.get_cycle_start_ns(next_cycle_++);
  // A fault that starts just after the nominal instant can still precede the firing, by the bridge's clock error.
  const TimeInterval firing_times{time_ns, time_ns + clock_error_ns_ + 1};
  const bool is_unhealthy = unhealthy_.overlaps(firing_times);
  const bool is_excused = is_unhealthy && !excess_faults_.overlaps(firing_times);
  if (!is_excused) log_.add_checks(1);
  miss_run_ = miss_reason.empty() || is_excused ? 0 : miss_run_ + 1;
  raw_miss_run_ = miss_reason.empty() ? 0 : raw_miss_run_ + 1;
  if (miss_reason.empty()) return;

  raise_maximum(metrics_.max_raw_miss_run, raw_miss_run_, time_ns, [&] { return evidence_.get_node_name(bridge_); });
  ++(is_excused ? metrics_.excused_miss_count : metrics_.missed_cycle_count);
  if (!is_excused) {
    raise_maximum(metrics_.max_miss_run, static_cast<double>(miss_run_), time_ns,
                  [&] { return evidence_.get_node_name(bridge_); });
  }
  if (is_unhealthy) return unhealthy_misses_.add({time_ns, time_ns + evidence_.cycle_ns});
  attributor_.add_miss(time_ns, miss_reason, miss_reason != kNoFiring);
  // A firing depends on the samples of one cycle before.
  const bool is_beyond_premise = evidence_.beyond_premise.overlaps({time_ns - evidence_.cycle_ns, time_ns + 1});
  log_.add_breach({kMissedCycle, bridge_, {time_ns, time_ns}, is_beyond_premise}, "applied no new valid command: {}",
                  miss_reason);
}

}  // namespace peerex
