#include "runtime/simulator/step_scheduler.h"

#include <algorithm>

namespace peerex {

StepScheduler::StepScheduler(const PlantConfig& plant, std::uint64_t seed)
    : layout_(plant.layout),
      first_cycle_(plant.timing.first_cycle),
      last_late_publications_ns_(plant.units.size(), -kNever) {
  for (int node = 0; node < layout_.get_node_count(); ++node) {
    timers_.push_back(
        {get_node_schedule(plant, node), NodeClock(plant, node, seed), {.node = static_cast<NodeId>(node)}});
  }
}

void StepScheduler::start_node(NodeId node, TimeNs now_ns) {
  Timer& timer = timers_[node];
  const TimeNs earliest_ns = std::max(now_ns, timer.last_release_ns + 1);
  schedule_cycle(timer, find_first_cycle(timer, earliest_ns), earliest_ns);
}

void StepScheduler::stop_node(NodeId node) { timers_[node].next = {.node = node}; }

void StepScheduler::set_clock_fault(NodeId node, const Event* fault, TimeNs now_ns) {
  Timer& timer = timers_[node];
  timer.clock.set_fault(fault);
  if (timer.next.latch_ns == kNever) return;
  // The timer moves to the nearest instant of the stepped clock, and expires at once if the clock has passed it.
  const Cycle cycle = find_first_cycle(timer, timer.next.latch_ns - timer.schedule.cycle_ns / 2);
  schedule_cycle(timer, cycle, std::max(now_ns, timer.last_release_ns + 1));
}

void StepScheduler::cancel_last_step(NodeId node) {
  timers_[node].last_release_ns = timers_[node].previous_release_ns;
  stop_node(node);
}

void StepScheduler::add_late_publication(NodeId node, TimeNs publish_ns) {
  const UnitId unit = layout_.get_unit(node);
  if (unit != kNoUnit) last_late_publications_ns_[unit] = std::max(last_late_publications_ns_[unit], publish_ns);
}

void StepScheduler::select_steps(const Progress& progress, const PhysicsCoupling& physics,
                                 std::span<const int> node_workers, std::span<std::vector<Activation>> activations) {
  const TimeNs polled_limit_ns = std::min(progress.network_ns + kBackgroundPollLeadNs + 1, progress.event_limit_ns);
  Outlook outlook;
  // Selects the steps that latch before limit_ns, and returns the earliest release instant that remains.
  const auto select = [&](std::span<Timer> timers, TimeNs limit_ns) {
    TimeNs release_ns = kNever;
    for (Timer& timer : timers) {
      if (timer.next.latch_ns < std::min(limit_ns, polled_limit_ns)) {
        activations[node_workers[timer.next.node]].push_back(timer.next);
        timer.previous_release_ns = std::exchange(timer.last_release_ns, timer.next.release_ns);
        schedule_cycle(timer, timer.next.cycle + 1, timer.last_release_ns + 1);
      }
      outlook.latch_ns = std::min(outlook.latch_ns, timer.next.latch_ns);
      release_ns = std::min(release_ns, timer.next.release_ns);
    }
    outlook.release_ns = std::min(outlook.release_ns, release_ns);
    return release_ns;
  };

  std::span<Timer> remaining = timers_;
  const auto take_timers = [&](int count) { return std::exchange(remaining, remaining.subspan(count)).first(count); };
  for (int unit = 0; unit < layout_.unit_count; ++unit) {
    const std::span controllers = take_timers(layout_.controllers_per_unit);
    const std::span sensors = take_timers(layout_.sensors_per_unit);
    const std::span bridges = take_timers(layout_.bridges_per_unit);
    TimeNs control_limit_ns = progress.network_ns + 1;
    if (last_late_publications_ns_[unit] < progress.control_resolved_ns) {
      const std::span unit_timers(controllers.begin(), bridges.end());
      control_limit_ns =
          std::max(control_limit_ns, find_unresolved_release_ns(unit_timers, progress.control_resolved_ns));
    }
    select(controllers, control_limit_ns);
    select(sensors, physics.get_reading_limit_ns(NodeRole::kSensor, unit));
    const TimeNs bridge_limit_ns = std::min(control_limit_ns, physics.get_reading_limit_ns(NodeRole::kBridge, unit));
    outlook.firing_ns = std::min(outlook.firing_ns, select(bridges, bridge_limit_ns));
  }
  select(remaining, kNever);
  outlook_ = outlook;
}

TimeNs StepScheduler::find_last_release_ns() const {
  return std::ranges::max_element(timers_, {}, &Timer::last_release_ns)->last_release_ns;
}

void StepScheduler::schedule_cycle(Timer& timer, Cycle cycle, TimeNs earliest_latch_ns) const {
  Activation& next = timer.next;
  next.cycle = cycle;
  next.local_time_ns = (cycle - first_cycle_) * timer.schedule.cycle_ns + timer.schedule.latch_offset_ns;
  next.latch_ns = timer.clock.to_true(next.local_time_ns);
  if (next.latch_ns < earliest_latch_ns) [[unlikely]] {
    next.latch_ns = earliest_latch_ns;
    next.local_time_ns = timer.clock.to_local(earliest_latch_ns);
  }
  next.release_ns = next.latch_ns + timer.schedule.execution_ns;
}

Cycle StepScheduler::find_first_cycle(const Timer& timer, TimeNs time_ns) const {
  return first_cycle_ +
         ceil_div(timer.clock.to_local(time_ns) - timer.schedule.latch_offset_ns, timer.schedule.cycle_ns);
}

TimeNs StepScheduler::find_unresolved_release_ns(std::span<const Timer> timers, TimeNs resolved_ns) {
  TimeNs release_ns = kNever;
  for (const Timer& timer : timers) {
    if (timer.previous_release_ns >= resolved_ns) return resolved_ns;
    release_ns =
        std::min(release_ns, timer.last_release_ns >= resolved_ns ? timer.last_release_ns : timer.next.release_ns);
  }
  return release_ns;
}

}  // namespace peerex
