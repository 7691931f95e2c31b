#include "checker/bridge_checkers.h"

namespace peerex {
namespace {

constexpr Clause kCommandOutOfOrder{"command_out_of_order", true};
constexpr Clause kStaleSample{"stale_sample", true};
constexpr Clause kUnpublishedCommand{"unpublished_command", true};
constexpr Clause kMistimedFiring{"mistimed_firing", true};
constexpr Clause kHoldChangedValue{"hold_changed_value", true};
constexpr Clause kHoldWithoutAlarm{"hold_without_alarm", true};

constexpr Cycle kMaxAgeCycleCount = 2;

}  // namespace

OrderChecker::OrderChecker(const UnitEvidence& evidence, NodeId bridge, const IntervalSet& command_cycles,
                           CheckMetrics& metrics, PromiseLog& log)
    : evidence_(evidence),
      bridge_(bridge),
      command_cycles_(command_cycles),
      faults_(evidence.station.faults.get_node(bridge)),
      // The step that was scheduled by the wrong clock can follow the end of the fault.
      wrong_clock_(faults_.get_intervals(EventType::kClockError).widen(0, 2 * evidence.cycle_ns)),
      clock_tolerance_ns_(from_us(evidence.station.plant.timing.clock_error_us)),
      first_command_cycle_(evidence.find_next_cycle(evidence.station.window.start_ns)),
      metrics_(metrics),
      log_(log) {}

void OrderChecker::add_firing(TimeNs time_ns, Cycle cycle, const Firing& firing) {
  if (wrong_clock_.contains(time_ns)) return;
  log_.add_checks(1);
  check_instant(time_ns, cycle);
  if (firing.is_held()) {
    check_hold(time_ns, cycle, firing);
  } else {
    hold_run_ = 0;
    check_command(time_ns, cycle, firing);
  }
  last_cycle_ = cycle;
  last_command_ = firing.command;
}

Breach OrderChecker::make_breach(Clause clause, TimeNs time_ns) const {
  return {clause, bridge_, {time_ns, time_ns}, evidence_.beyond_premise.contains(time_ns)};
}

void OrderChecker::check_instant(TimeNs time_ns, Cycle cycle) {
  const TimeNs error_ns = time_ns - evidence_.get_cycle_start_ns(cycle);
  if (std::abs(error_ns) > clock_tolerance_ns_) [[unlikely]] {
    log_.add_breach(make_breach(kMistimedFiring, time_ns), "fired {:+.3f} us from the start of cycle {}",
                    to_us(error_ns), cycle);
  } else if (cycle == last_cycle_) [[unlikely]] {
    log_.add_breach(make_breach(kMistimedFiring, time_ns), "fired twice in cycle {}", cycle);
  } else if (faults_.stopped.covers({time_ns - 1, time_ns + 1})) [[unlikely]] {
    log_.add_breach(make_breach(kMistimedFiring, time_ns), "fired in cycle {} while it was crashed or paused", cycle);
  }
}

void OrderChecker::check_command(TimeNs time_ns, Cycle cycle, const Firing& firing) {
  if (firing.command_cycle <= newest_command_cycle_) [[unlikely]] {
    log_.add_breach(make_breach(kCommandOutOfOrder, time_ns), "applied command_cycle {} after command_cycle {}",
                    firing.command_cycle, newest_command_cycle_);
  }
  if (firing.command_cycle >= cycle ||
      (firing.command_cycle >= first_command_cycle_ && !command_cycles_.contains(firing.command_cycle))) [[unlikely]] {
    log_.add_breach(make_breach(kUnpublishedCommand, time_ns),
                    "applied command_cycle {} in cycle {}, but no controller published a command in that earlier cycle",
                    firing.command_cycle, cycle);
  }
  newest_command_cycle_ = std::max(newest_command_cycle_, firing.command_cycle);

  const double age_cycles = static_cast<double>(cycle - std::clamp(firing.sample_cycle, kNoCycle, -kNoCycle));
  raise_maximum(metrics_.max_sample_age_cycles, age_cycles, time_ns, [&] { return evidence_.get_node_name(bridge_); });
  if (age_cycles > kMaxAgeCycleCount || age_cycles < 1) [[unlikely]] {
    log_.add_breach(make_breach(kStaleSample, time_ns),
                    "fired in cycle {} with sample_cycle {}; the age must be 1 to {} cycles", cycle,
                    firing.sample_cycle, kMaxAgeCycleCount);
  }
}

void OrderChecker::check_hold(TimeNs time_ns, Cycle cycle, const Firing& firing) {
  // A bridge without a command does not conduct, so it has no value to hold.
  if (!firing.has_command()) {
    hold_run_ = 0;
    return;
  }
  const bool is_adjacent = cycle == last_cycle_ + 1;
  hold_run_ = is_adjacent ? hold_run_ + 1 : 1;
  if (is_adjacent && firing.command != last_command_) {
    log_.add_breach(make_breach(kHoldChangedValue, time_ns), "held with command {} after command {}", firing.command,
                    last_command_);
  }
  const bool alarm_may_precede_window = evidence_.station.window.start_ns > 0 && newest_command_cycle_ == kNoCycle;
  if (hold_run_ >= 2 && !alarm_may_precede_window &&
      !evidence_.station.holding_alarms[bridge_].overlaps({time_ns - 1, time_ns + 1})) {
    log_.add_breach(make_breach(kHoldWithoutAlarm, time_ns), "held for {} cycles without the alarm bridge_holding",
                    hold_run_);
  }
}

}  // namespace peerex
