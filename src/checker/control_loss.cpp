#include "checker/control_loss.h"

#include <bit>

#include "checker/limits.h"

namespace peerex {
namespace {

constexpr Clause kNotControlled{"not_controlled"};

/// Returns the cycles in and next to `intervals` in which some bridge has a firing whose is_held() equals `is_held`.
IntervalSet find_firing_cycles(const UnitEvidence& evidence, const IntervalSet& intervals, bool is_held) {
  const IntervalSet row_times =
      intervals.widen(2 * evidence.cycle_ns, evidence.cycle_ns) & IntervalSet{evidence.station.window};
  IntervalSet cycles;
  for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) {
    IntervalSet bridge_cycles;
    for (const TimeInterval& interval : row_times) {
      visit_rows<Firing>(evidence.station.history, bridge, interval, [&](TimeNs time_ns, const Firing& row) {
        const TimeNs start_ns = evidence.get_cycle_start_ns(evidence.find_nearest_cycle(time_ns));
        if (row.is_held() == is_held) bridge_cycles.add({start_ns, start_ns + evidence.cycle_ns});
      });
    }
    cycles |= bridge_cycles;
  }
  return cycles;
}

/// Returns the times to rejoin after the steps of a bridge's clock by at least a quarter of a cycle.
IntervalSet find_clock_step_recoveries(const UnitEvidence& evidence, NodeId bridge) {
  IntervalSet recoveries;
  const auto add_step = [&](TimeNs time_ns, double step_us, Cycle cycle_count) {
    const double step_cycles = std::abs(step_us) / to_us(evidence.cycle_ns);
    // A part of a cycle only moves the latches past one sample and one command.
    if (step_cycles >= 0.25)
      recoveries.add({time_ns, time_ns + (step_cycles < 1 ? 2 : cycle_count) * evidence.cycle_ns});
  };
  for (const auto& [event, interval] : evidence.station.faults.get_node(bridge).spans) {
    if (event->type != EventType::kClockError) continue;
    add_step(interval.start_ns, event->offset_us, kResumeCycleCount);
    if (interval.end_ns < evidence.station.window.end_ns) {
      add_step(interval.end_ns, event->offset_us + event->drift_ppm * to_us(interval.get_duration_ns()) / 1e6,
               kStartUpCycleCount);
    }
  }
  return recoveries;
}

/// Returns when each bridge is stopped or isolated from all controllers, or rejoins after that or after a clock step.
IntervalSet find_common_bridge_outages(const UnitEvidence& evidence) {
  const FaultTimeline& timeline = evidence.station.faults;
  IntervalSet outages{evidence.station.window};
  for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) {
    IntervalSet isolated = ~IntervalSet();
    for (const NodeId controller : evidence.get_nodes(NodeRole::kController))
      isolated = isolated & timeline.find_isolations(bridge, Direction::kIn, controller);
    const NodeFaults& faults = timeline.get_node(bridge);
    outages = outages & ((isolated | faults.stopped).widen(0, kResumeCycleCount * evidence.cycle_ns) |
                         faults.crashed.widen(0, kRestartCycleCount * evidence.cycle_ns) |
                         find_clock_step_recoveries(evidence, bridge));
  }
  // Faults begin and end within cycles.
  return outages.widen(evidence.cycle_ns, evidence.cycle_ns);
}

/// Returns the share of the `role` nodes with active rows in `interval` that match in all of those rows.
template <typename Row>
double compute_matching_ratio(const UnitEvidence& evidence, NodeRole role, TimeInterval interval, auto is_active,
                              auto matches) {
  int active_count = 0;
  int matching_count = 0;
  for (const NodeId node : evidence.get_nodes(role)) {
    bool has_active_row = false;
    bool has_mismatch = false;
    visit_rows<Row>(evidence.station.history, node, interval, [&](TimeNs time_ns, const Row& row) {
      if (!is_active(row)) return;
      has_active_row = true;
      has_mismatch = has_mismatch || !matches(node, time_ns, row);
    });
    if (has_active_row) ++active_count;
    if (has_active_row && !has_mismatch) ++matching_count;
  }
  return static_cast<double>(matching_count) / std::max(active_count, 1);
}

/// Returns a mask like ControllerObservation::sensor_mask of the sensors that are frozen at `time_ns`.
unsigned find_frozen_sensors(const UnitEvidence& evidence, TimeNs time_ns) {
  unsigned mask = 0;
  for (const NodeId sensor : evidence.get_nodes(NodeRole::kSensor)) {
    bool is_frozen = false;
    for (const auto& [event, interval] : evidence.station.faults.get_node(sensor).spans) {
      if (event->type == EventType::kSensorFault && interval.contains(time_ns))
        is_frozen = event->sensor_fault_mode == SensorFaultMode::kFrozen;
    }
    if (is_frozen) mask |= 1U << evidence.station.layout.get_role_index(sensor);
  }
  return mask;
}

/// Returns an empty string if the loop is closed at some time in `interval`.
std::string_view find_open_loop_cause(const UnitEvidence& evidence, TimeInterval interval) {
  // A holding bridge still conducts, and the imbalance protection can then block those that follow the commands.
  if (compute_matching_ratio<Firing>(
          evidence, NodeRole::kBridge, interval, [](const Firing& row) { return row.has_command(); },
          [](NodeId, TimeNs, const Firing& row) { return row.is_held(); }) > 0.5)
    return "most of the firing bridges hold an old command";
  const auto ignores_voltage = [&](NodeId controller, TimeNs time_ns, const ControllerObservation& row) {
    if (evidence.station.faults.get_node(controller).get_intervals(EventType::kWrongOutput).contains(time_ns))
      return true;
    if (row.setpoint.mode == ControlMode::kFieldCurrent || (row.limiter_mask & get_mask(Limiter::kDeExcitation)) != 0)
      return false;
    const int frozen_count = std::popcount(row.sensor_mask & find_frozen_sensors(evidence, time_ns));
    return (row.limiter_mask & get_mask(Limiter::kFieldCurrentFallback)) != 0 ||
           2 * frozen_count > std::popcount(row.sensor_mask);
  };
  if (compute_matching_ratio<ControllerObservation>(
          evidence, NodeRole::kController, interval,
          [](const ControllerObservation& row) { return row.command_published != 0; }, ignores_voltage) >= 0.5)
    return "at least half of the driving controllers have no voltage measurement, or a wrong_output";
  return {};
}

}  // namespace

void check_control_gaps(const UnitEvidence& evidence, TimeNs in_service_ns, TimeInterval final_cycles,
                        PromiseLog& log) {
  // A healthy bridge's misses are breaches of their own.
  IntervalSet gaps{{in_service_ns, final_cycles.end_ns}};
  for (const NodeId bridge : evidence.get_nodes(NodeRole::kBridge)) gaps = gaps & evidence.get_unhealthy(bridge);
  gaps = gaps - find_firing_cycles(evidence, gaps, false);
  if (gaps.empty()) return;
  const IntervalSet unexcused_holds = find_firing_cycles(evidence, gaps, true) - find_common_bridge_outages(evidence);
  for (const TimeInterval& gap : gaps) {
    const bool is_final = !evidence.station.run.has_later_rows() && IntervalSet{gap}.covers(final_cycles);
    const Cycle cycle_count = ceil_div(gap.get_duration_ns(), evidence.cycle_ns);
    if (is_final || cycle_count > kStartUpCycleCount || unexcused_holds.overlaps(gap)) {
      log.add_breach({kNotControlled, kNoNode, gap, true}, "no bridge has applied a command, and all are unhealthy");
    }
  }
}

void check_final_feedback(const UnitEvidence& evidence, TimeInterval final_cycles, PromiseResult& voltage) {
  if (!voltage.open_questions.empty() || final_cycles.start_ns < evidence.station.window.start_ns ||
      !evidence.beyond_premise.covers(final_cycles))
    return;
  if (const std::string_view cause = find_open_loop_cause(evidence, final_cycles); !cause.empty())
    PromiseLog(evidence.station, evidence.unit, voltage).add_open_question(fmt::format("{}: {}", kOpenLoopText, cause));
}

}  // namespace peerex
