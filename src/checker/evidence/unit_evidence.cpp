#include "checker/evidence/unit_evidence.h"

#include "checker/evidence/disk_losses.h"
#include "checker/evidence/premise.h"
#include "checker/limits.h"
#include "config/schedule.h"
#include "history/row_search.h"

namespace peerex {
namespace {

/// One step submits a write, and a later one sees its completion.
constexpr Cycle kStoreStepCount = 2;
/// At 1.25 times the rate, a bucket gains the tokens for a second frame in 4 cycles, after the first frame's cycle.
constexpr Cycle kBurstRefillCycleCount = 5;
/// A bridge begins a new order after this many cycles of commands that are out of order.
constexpr Cycle kMaxOutOfOrderCycleCount = 100;
/// A controller stops driving at most this long after the fault that causes it.
constexpr Cycle kStopDelayCycleCount = 5;

/// Returns the index of when a controller has driven, with a working disk, for long enough to sync its store.
DurationIndex index_store_times(const StationEvidence& station, const ControllerTrace& trace) {
  IntervalSet unable = station.faults.get_node(trace.node).crashed;
  for (const auto& [event, interval] : station.faults.get_node(trace.node).spans) {
    if (event->type == EventType::kDiskFault)
      unable.add({interval.start_ns, interval.end_ns + from_us(event->delay_us)});
  }
  const TimeNs sync_ns = from_us(station.plant.timing.disk_sync_us) + kStoreStepCount * station.cycle_ns;
  return {trace.commanding - unable, sync_ns};
}

/// Returns the last crash before `time_ns` that left `node` an old or empty disk, or nullptr.
const EventSpan* find_last_disk_loss(const StationEvidence& station, NodeId node, TimeNs time_ns) {
  const EventSpan* last = nullptr;
  for (const EventSpan& span : station.faults.get_node(node).spans) {
    if (span.event->disk != DiskState::kKept && span.interval.start_ns < time_ns) last = &span;
  }
  return last;
}

/// Returns whether a controller's disk certainly holds `version`, or a newer one, at `time_ns`.
bool has_stored_copy(const UnitEvidence& evidence, const ControllerTrace& trace, std::uint64_t version,
                     TimeNs time_ns) {
  const EventSpan* const loss = find_last_disk_loss(evidence.station, trace.node, time_ns);
  const auto first = std::ranges::find_if(trace.driving_spans, [&](const DrivingSpan& span) {
    return span.setpoint.version >= version && (loss == nullptr || span.start_ns >= loss->interval.end_ns);
  });
  if (first == trace.driving_spans.end()) return false;
  const TimeNs synced_ns = evidence.find_sync_time(trace, first->start_ns);
  return synced_ns != kNever && synced_ns <= time_ns;
}

/// Returns when two bridges can lose their witnesses. A bridge sends one in a round, so a policer that excess frames
/// have emptied needs a round to pass the next.
IntervalSet find_witness_shortages(const UnitEvidence& evidence) {
  const auto bridges = evidence.get_nodes(NodeRole::kBridge);
  std::vector<IntervalSet> policed;
  for (const NodeId bridge : bridges) {
    const NodeFaults& faults = evidence.station.faults.get_node(bridge);
    IntervalSet& intervals = policed.emplace_back(faults.faulted);
    for (const auto& [event, interval] : faults.spans) {
      if (is_control_babble(*event))
        intervals.add({interval.start_ns, interval.end_ns + std::ssize(bridges) * evidence.cycle_ns});
    }
  }
  return find_overlaps(policed, 2);
}

/// Returns when `order` lets `node` apply commands again after `fault`. That is later than fault.end_ns only if its
/// last command is ahead of true time, which takes a clock error that the sensors and controllers shared.
TimeNs find_order_recovery_time(const UnitEvidence& evidence, NodeId node, TimeInterval fault) {
  const StationEvidence& station = evidence.station;
  if (station.layout.get_role(node) != NodeRole::kBridge || fault.end_ns >= station.window.end_ns ||
      !station.faults.get_node(node).get_intervals(EventType::kClockError).overlaps(fault))
    return fault.end_ns;
  const Cycle true_cycle = evidence.find_next_cycle(fault.end_ns);
  Cycle newest_cycle = true_cycle;
  // The firing that the wrong clock has scheduled can follow the end of the fault.
  visit_rows<Firing>(station.history, node, {fault.start_ns, fault.end_ns + evidence.cycle_ns},
                     [&](TimeNs, const Firing& row) { newest_cycle = std::max(true_cycle, row.command_cycle); });
  // The bridge counts cycles with commands. It may lack those only until the controllers have had time to start.
  const TimeNs max_wait_ns = (kStartUpCycleCount + kMaxOutOfOrderCycleCount) * evidence.cycle_ns;
  const IntervalSet waiting = (evidence.unable_to_start | IntervalSet{fault}).widen(0, max_wait_ns);
  const TimeNs limit_ns =
      std::min(fault.end_ns + (newest_cycle - true_cycle) * evidence.cycle_ns, waiting.find_next(fault.end_ns).end_ns);
  Cycle refusal_count = 0;
  const auto completes_count = [&](const Firing& row) {
    refusal_count = row.hold_reason == HoldReason::kOutOfOrder ? refusal_count + 1 : 0;
    return refusal_count == kMaxOutOfOrderCycleCount;
  };
  return find_first_time<Firing>(station.history, node, {fault.end_ns, limit_ns}, completes_count).value_or(limit_ns);
}

}  // namespace

UnitEvidence::UnitEvidence(const StationEvidence& station_evidence, UnitId unit_id)
    : station(station_evidence),
      unit(unit_id),
      cycle_ns(station.cycle_ns),
      phase_ns_(get_unit_phase_ns(station.plant, unit)),
      first_node_(get_unit_nodes(station.layout, unit).front()) {
  for (const NodeId node : get_nodes(NodeRole::kController))
    controllers.push_back(read_controller_trace(station, node));

  for (const NodeId node : get_unit_nodes(station.layout, unit))
    unhealthy_.push_back(station.faults.get_node(node).faulted);
  unable_to_start = find_premise_breaches(station.plant, station.faults, unit, unhealthy_) | find_missing_quorum();
  erasures_ = find_erasures();

  // A controller's time to rejoin depends on the sensors' health, so controllers come last.
  for (const NodeRole role : {NodeRole::kSensor, NodeRole::kBridge}) {
    for (const NodeId node : get_nodes(role)) unhealthy_[node - first_node_] = find_unhealthy_field_node(node);
  }
  for (const ControllerTrace& trace : controllers)
    unhealthy_[trace.node - first_node_] = find_unhealthy_controller(trace);
  beyond_premise = find_premise_breaches(station.plant, station.faults, unit, unhealthy_);
}

const IntervalSet& UnitEvidence::get_unhealthy(NodeId node) const {
  const auto index = static_cast<std::size_t>(node - first_node_);
  return index < unhealthy_.size() ? unhealthy_[index] : station.faults.get_node(node).faulted_or_rejoining;
}

IntervalSet UnitEvidence::find_excess_faults() const {
  const TimeInterval first = beyond_premise.find_next(-kNever);
  if (first.start_ns != -kNever) return beyond_premise;
  return beyond_premise - (IntervalSet{first} - (unable_to_start & IntervalSet{{0, kNever}}));
}

IntervalSet UnitEvidence::find_reception(NodeRole role, NodeId receiver) const {
  IntervalSet reception;
  for (const NodeId sender : get_nodes(role)) {
    if (sender != receiver) reception |= ~(get_unhealthy(sender) | station.faults.find_outages(sender, receiver));
  }
  return reception;
}

IntervalSet UnitEvidence::find_rejoin_opportunities(NodeId controller) const {
  const FaultTimeline& faults = station.faults;
  IntervalSet has_driving_peer;
  for (const ControllerTrace& peer : controllers) {
    if (peer.node == controller) continue;
    has_driving_peer |=
        peer.commanding - faults.get_node(peer.node).faulted - faults.find_mutual_outages(peer.node, controller);
  }
  return (has_driving_peer & find_reception(NodeRole::kSensor, controller)) - faults.get_node(controller).impaired;
}

Cycle UnitEvidence::get_rejoin_cycle_count(NodeId controller, TimeInterval gap) const {
  const bool has_restarted =
      station.faults.get_node(controller).crashed.overlaps({gap.start_ns - cycle_ns, gap.end_ns});
  const bool may_precede_window = station.window.start_ns > 0 && gap.start_ns == station.window.start_ns;
  return has_restarted || may_precede_window ? kRestartCycleCount : kResumeCycleCount;
}

IntervalSet UnitEvidence::find_command_gaps(const ControllerTrace& trace) const {
  const TimeInterval window = station.window;
  const TimeNs first_command_ns = trace.commanding.find_next(window.start_ns).start_ns;
  const bool was_commanding = first_command_ns != kNever && (trace.first_commands.empty() ||
                                                             trace.first_commands.front().time_ns != first_command_ns);
  // The last command covers one nominal cycle, which a clock offset can end just before the window does.
  return IntervalSet{{was_commanding ? first_command_ns : window.start_ns, window.end_ns - cycle_ns / 2}} -
         trace.commanding;
}

TimeNs UnitEvidence::find_sync_time(const ControllerTrace& trace, TimeNs change_ns) const {
  // The write can wait for the sync of an earlier one.
  const DurationIndex store_times = index_store_times(station, trace);
  return store_times.find_end(store_times.find_end(change_ns));
}

bool UnitEvidence::is_erased(std::uint64_t version, TimeInterval interval) const {
  return std::ranges::any_of(erasures_ & IntervalSet{interval}, [&](const TimeInterval& erasure) {
    const auto copy_count = std::ranges::count_if(controllers, [&](const ControllerTrace& trace) {
      return has_stored_copy(*this, trace, version, erasure.end_ns);
    });
    const auto empty_count = std::ranges::count_if(controllers, [&](const ControllerTrace& trace) {
      // A start counts the stores in the states of the previous cycle.
      const EventSpan* const loss = find_last_disk_loss(station, trace.node, erasure.end_ns - cycle_ns);
      return loss != nullptr && loss->event->disk == DiskState::kEmpty &&
             !trace.commanding.overlaps({loss->interval.end_ns, erasure.end_ns});
    });
    const bool has_reachable_copy = std::ranges::any_of(controllers, [&](const ControllerTrace& trace) {
      return has_stored_copy(*this, trace, version, erasure.end_ns) &&
             find_reachable_times(*this, trace.node).contains(erasure.end_ns);
    });
    // Three controllers that do not hear the only copy can start if two of them have stores.
    return copy_count == 0 || (copy_count == 1 && empty_count < 2 && !has_reachable_copy);
  });
}

std::vector<IntervalSet> UnitEvidence::find_lost_stores(std::initializer_list<DiskState> disk_states) const {
  std::vector<IntervalSet> lost_stores;
  for (const ControllerTrace& trace : controllers) {
    IntervalSet& lost = lost_stores.emplace_back();
    const DurationIndex store_times = index_store_times(station, trace);
    for (const auto& [event, interval] : station.faults.get_node(trace.node).spans) {
      if (std::ranges::find(disk_states, event->disk) == disk_states.end()) continue;
      lost.add({interval.start_ns, store_times.find_end(interval.end_ns)});
    }
  }
  return lost_stores;
}

IntervalSet UnitEvidence::find_missing_quorum() const {
  std::vector<IntervalSet> running_without_store = find_lost_stores({DiskState::kEmpty});
  // Three controllers do not start either if their stores show that two are old.
  std::vector<IntervalSet> running_with_lost_store = find_lost_stores({DiskState::kEmpty, DiskState::kOld});
  IntervalSet has_faulted_controller;
  for (std::size_t index = 0; index < controllers.size(); ++index) {
    const IntervalSet& faulted = station.faults.get_node(controllers[index].node).faulted;
    has_faulted_controller |= faulted;
    running_without_store[index] = running_without_store[index] - faulted;
    running_with_lost_store[index] = running_with_lost_store[index] - faulted;
  }
  return (find_overlaps(running_with_lost_store, 2) & has_faulted_controller) |
         find_overlaps(running_without_store, kControllersPerUnit);
}

IntervalSet UnitEvidence::find_erasures() const {
  // An acknowledged setpoint is on three disks. An old disk is worse than an empty one, because it passes for a store.
  const std::vector<IntervalSet> lost_stores = find_lost_stores({DiskState::kEmpty, DiskState::kOld});
  IntervalSet result = find_overlaps(lost_stores, 3) |
                       (find_overlaps(lost_stores, 2) & find_overlaps(find_lost_stores({DiskState::kOld}), 1));
  for (const ControllerTrace& trace : controllers)
    result = result - (trace.commanding - find_hidden_starts(*this, trace.node));
  return result;
}

IntervalSet UnitEvidence::find_unhealthy_field_node(NodeId node) {
  const NodeFaults& faults = station.faults.get_node(node);
  // Excess frames have emptied the token buckets, or a wrong clock has already scheduled the next step.
  const IntervalSet affects_next_step = faults.throttled | faults.get_intervals(EventType::kClockError);
  IntervalSet unhealthy;
  for (const TimeInterval& fault : faults.faulted) {
    // A fault that interrupts a rejoin does not shorten the time for it.
    const TimeInterval outage{
        unhealthy.contains(fault.start_ns) ? unhealthy.find_next(fault.start_ns).start_ns : fault.start_ns,
        fault.end_ns};
    const TimeNs restart_end_ns = fault.end_ns + (faults.crashed.overlaps(outage) ? kRestartCycleCount * cycle_ns : 0);
    const TimeInterval rejoin_window{
        fault.end_ns + (affects_next_step.overlaps({fault.end_ns - cycle_ns, fault.end_ns}) ? cycle_ns : 0),
        std::max(restart_end_ns, find_order_recovery_time(*this, node, outage) + kResumeCycleCount * cycle_ns)};
    const TimeNs rejoin_ns = find_rejoin_time(node, rejoin_window);
    const TimeNs usual_end_ns = std::max(restart_end_ns, fault.end_ns + kResumeCycleCount * cycle_ns);
    if (find_next_cycle(rejoin_ns) > find_next_cycle(usual_end_ns)) ++extended_rejoin_count;
    unhealthy.add({fault.start_ns, rejoin_ns});
  }
  return unhealthy;
}

TimeNs UnitEvidence::find_rejoin_time(NodeId node, TimeInterval window) const {
  if (station.layout.get_role(node) == NodeRole::kBridge) {
    // The cut of an unhealthy bridge is no breach of the premise, but it also loses the commands of the next firing.
    IntervalSet cut_off{{window.end_ns - cycle_ns, window.end_ns + 1}};
    for (const NodeId controller : get_nodes(NodeRole::kController))
      cut_off = cut_off & station.faults.find_outages(controller, node);
    for (const TimeInterval& cut : cut_off) {
      if (cut.end_ns <= window.end_ns) window.end_ns = cut.end_ns + cycle_ns;
    }
    return find_first_time<Firing>(station.history, node, window, [](const Firing& row) { return !row.is_held(); })
        .value_or(window.end_ns);
  }
  const unsigned sensor_bit = 1U << station.layout.get_role_index(node);
  std::optional<TimeNs> last_adoption_ns;
  for (const NodeId controller : get_nodes(NodeRole::kController)) {
    const auto uses_sensor = [&](const ControllerObservation& row) { return (row.sensor_mask & sensor_bit) != 0; };
    last_adoption_ns = std::max(
        last_adoption_ns, find_first_time<ControllerObservation>(station.history, controller, window, uses_sensor));
  }
  return last_adoption_ns.value_or(window.end_ns);
}

IntervalSet UnitEvidence::find_unhealthy_controller(const ControllerTrace& trace) {
  const NodeFaults& faults = station.faults.get_node(trace.node);
  const IntervalSet& faulted = faults.faulted;
  // Excess frames have emptied the token buckets. They pass one frame a cycle later, but they need longer to pass the
  // two frames that a clock step brings together.
  IntervalSet unhealthy = faulted | faults.throttled.widen(0, cycle_ns) |
                          (faults.get_intervals(EventType::kClockError).widen(0, cycle_ns) &
                           faults.throttled.widen(0, kBurstRefillCycleCount * cycle_ns));
  for (const TimeInterval& error : faults.get_intervals(EventType::kClockError)) {
    // A clock that was ahead has already spent the next cycle's step.
    if (error.end_ns >= station.window.end_ns) continue;
    const TimeInterval next_cycle{error.end_ns, error.end_ns + cycle_ns};
    if (!find_first_time<ControllerObservation>(station.history, trace.node, next_cycle,
                                                [](const auto&) { return true; }))
      unhealthy.add(next_cycle);
  }
  const IntervalSet gaps = find_command_gaps(trace);
  if (gaps.empty()) return unhealthy;

  const IntervalSet obstructed = faulted | unable_to_start | ~find_reception(NodeRole::kSensor, trace.node);
  // While a peer drives, the only way back is to match that peer, so one that is out of reach blocks the start.
  IntervalSet able_to_start = ~obstructed;
  for (const ControllerTrace& peer : controllers) able_to_start = able_to_start - peer.commanding;
  const IntervalSet able_to_rejoin = find_rejoin_opportunities(trace.node) - faulted;
  const IntervalSet able = able_to_rejoin | (able_to_start - find_witness_shortages(*this));
  const IntervalSet able_with_witnesses = able_to_rejoin | able_to_start;
  const auto find_end = [&](const IntervalSet& attempts, const TimeInterval& gap) {
    TimeNs end_ns = gap.end_ns;
    for (const TimeInterval& attempt : attempts& IntervalSet{gap}) {
      const TimeNs limit_ns =
          attempt.start_ns + get_rejoin_cycle_count(trace.node, {gap.start_ns, attempt.end_ns}) * cycle_ns;
      if (limit_ns < attempt.end_ns) end_ns = std::min(end_ns, limit_ns);
    }
    return end_ns;
  };
  for (const TimeInterval& gap : gaps) {
    // A controller that stops for no reason stays healthy: its silence never moves a violation outside the premise.
    // At the window's start, the last command before the window covers up to one cycle of the gap.
    const TimeNs cause_ns = obstructed.find_next(gap.start_ns - kStopDelayCycleCount * cycle_ns).start_ns;
    if (cause_ns > gap.start_ns + (gap.start_ns == station.window.start_ns ? cycle_ns : 0)) continue;
    const TimeNs end_ns = find_end(able, gap);
    if (end_ns > find_end(able_with_witnesses, gap)) ++extended_rejoin_count;
    unhealthy.add({std::max(gap.start_ns, cause_ns), end_ns});
  }
  return unhealthy;
}

}  // namespace peerex
