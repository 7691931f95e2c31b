#include "checker/voltage/carried_trace.h"

#include "checker/limits.h"

namespace peerex {
namespace {

using Kind = TraceInterval::Kind;

/// Of each unit and kind. An older interval ends no later, so it explains no row that the newer ones do not.
constexpr std::ptrdiff_t kMaxIntervalCount = 256;

std::vector<Episode> convert_to_episodes(const IntervalSet& times) {
  std::vector<Episode> episodes;
  for (const TimeInterval& interval : times) episodes.push_back({interval});
  return episodes;
}

IntervalSet find_explained_failures(const UnitEvidence& evidence, const StationDisturbances& disturbances) {
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  IntervalSet failures = find_carried_times(evidence.station, evidence.unit, Kind::kExplainedFailure);
  const auto add_failure = [&](TimeInterval interval) {
    if (disturbances.is_failure_explained(evidence.unit, interval.start_ns)) failures.add(interval);
  };
  for (const auto* const episodes : {&trace.pole_slips, &trace.overspeeds}) {
    for (const Episode& episode : *episodes) add_failure(episode.interval);
  }
  if (trace.trip_mask != 0) add_failure({trace.trip_ns, kNever});
  return failures;
}

}  // namespace

const TraceState* find_trace_state(const StationEvidence& station, UnitId unit) {
  const CarriedEvidence* const carried = station.carried;
  return carried != nullptr && unit < carried->trace_states.size() ? &carried->trace_states[unit] : nullptr;
}

std::vector<Episode> list_carried_episodes(const StationEvidence& station, UnitId unit, Kind kind) {
  std::vector<Episode> episodes;
  if (station.carried == nullptr) return episodes;
  for (const TraceInterval& carried : station.carried->trace_intervals) {
    if (carried.unit == unit && carried.kind == kind) episodes.push_back({carried.interval, carried.max_value});
  }
  return episodes;
}

IntervalSet find_carried_times(const StationEvidence& station, UnitId unit, Kind kind) {
  IntervalSet times;
  for (const Episode& episode : list_carried_episodes(station, unit, kind)) times.add(episode.interval);
  return times;
}

IntervalSet continue_times(const StationEvidence& station, UnitId unit, Kind kind, const IntervalSet& own_times,
                           TimeNs margin_ns) {
  const TraceState* const earlier = find_trace_state(station, unit);
  if (earlier == nullptr) return own_times;
  const IntervalSet known{{-kNever, earlier->end_ns - margin_ns}};
  return (find_carried_times(station, unit, kind) & known) | (own_times - known);
}

void carry_machine_trace(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                         const AllowanceState& allowance, const HeldVoltageState& held_voltage,
                         CarriedEvidence& carried) {
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  const TimeNs end_ns = evidence.station.window.end_ns;
  const auto& [setpoint_ns, setpoint] = trace.setpoints.back();
  const bool is_heat_known = trace.unequal_heat_ns - kControlLossSettlingNs < end_ns - kHealthMarginNs;
  carried.trace_states.push_back({.end_ns = end_ns,
                                  .setpoint_ns = setpoint_ns,
                                  .setpoint_version = setpoint.version,
                                  .setpoint_pu = setpoint.value_pu,
                                  .setpoint_mode = setpoint.mode,
                                  .held_uncertainty_pu = held_voltage.uncertainty_pu,
                                  .unequal_heat_ns = is_heat_known ? trace.unequal_heat_ns : kNever,
                                  .twin_lost_ns = trace.twin_lost_ns,
                                  .displacement = trace.final_displacement,
                                  .allowance = allowance,
                                  .held_pu = held_voltage.held_pu,
                                  .limited_error_pu = held_voltage.limited_error_pu});
  const auto add_episodes = [&](Kind kind, const std::vector<Episode>& episodes) {
    for (const auto& [interval, max_value] :
         std::span(episodes).last(std::min(std::ssize(episodes), kMaxIntervalCount)))
      carried.trace_intervals.push_back({interval, max_value, evidence.unit, kind});
  };
  const IntervalSet past{{-kNever, end_ns}};
  add_episodes(Kind::kControlLoss, convert_to_episodes(trace.control_losses & past));
  add_episodes(Kind::kStateless, convert_to_episodes(trace.stateless & past));
  add_episodes(Kind::kMoved, convert_to_episodes(trace.moved & past));
  add_episodes(Kind::kDisplaced, convert_to_episodes(trace.displaced));
  add_episodes(Kind::kBusDisplacement, trace.bus_displacements);
  add_episodes(Kind::kExplainedFailure, convert_to_episodes(find_explained_failures(evidence, disturbances)));
  if (evidence.unit == 0) add_episodes(Kind::kNegligibleFault, convert_to_episodes(disturbances.negligible_faults));
}

}  // namespace peerex
