#include "checker/voltage/station_disturbances.h"

#include <set>

#include "checker/limits.h"
#include "checker/voltage/carried_trace.h"
#include "checker/voltage/joint_trace.h"
#include "checker/voltage/remote_stations.h"
#include "config/unit_ids.h"
#include "core/error.h"
#include "physics/load_flow.h"
#include "physics/station.h"

namespace peerex {
namespace {

/// A regulator rejects a fluctuation of the source that is slower than this.
constexpr double kMinRejectedPeriodMs = 10'000;
/// The disturbances before a window that starts in the middle of a run are unknown.
constexpr double kUnknownAllowancePu = 1;
/// A fault through a higher reactance lowers its own station's bus by less than kMinCausePu.
constexpr double kMaxSwingReactancePu = 10;
/// A rotor needs less than this to slip a pole.
constexpr TimeNs kSlipDurationNs = kSecond;

/// Returns whether the profile changed by kMinCausePu, or its equivalent in frequency, in kFailureWindowNs up to
/// `time_ns`.
bool has_profile_change(const Scenario& scenario, TimeNs time_ns) {
  if (!scenario.grid_profile) return false;
  const TimeNs start_ns = std::max<TimeNs>(time_ns - kFailureWindowNs, 0);
  GridSourceCursor cursor(scenario);
  std::vector<GridSource> sources;
  for (const GridProfileRow& row : scenario.grid_profile->select_rows(start_ns, time_ns))
    sources.push_back(cursor.read_source(std::clamp(row.time_ns, start_ns, time_ns)));
  const auto get_span = [&](double GridSource::*member) {
    const auto [lowest, highest] = std::ranges::minmax(sources, {}, member);
    return highest.*member - lowest.*member;
  };
  return std::max(get_span(&GridSource::voltage_pu), get_span(&GridSource::speed_deviation_pu) / kSpeedPerVoltage) >=
         kMinCausePu;
}

/// Returns the dip of the terminal voltage once the damper currents have decayed. The machine and the fault form a
/// voltage divider, in which the machine's reactance grows by `transient_ratio`.
double compute_transient_dip_pu(double subtransient_dip_pu, double transient_ratio) {
  return transient_ratio * subtransient_dip_pu / (1 + (transient_ratio - 1) * subtransient_dip_pu);
}

/// Returns whether a fault, a line or a breaker changes before the first row of some unit.
bool has_initial_switching(const StationEvidence& station, std::span<const MachineTrace> traces) {
  const auto is_initial = [&](const Event& event, TimeNs start_ns) {
    return is_grid_event(event.type) && event.type != EventType::kGridVoltage && start_ns < station.cycle_ns;
  };
  const std::optional<CascadeStation>& cascade = station.run.get_scenario().station;
  return station.window.start_ns == 0 &&
         (std::ranges::any_of(station.faults.get_spans(),
                              [&](const EventSpan& span) { return is_initial(*span.event, span.interval.start_ns); }) ||
          (cascade && std::ranges::any_of(cascade->remote_events,
                                          [&](const Event& event) { return is_initial(event, event.start_ns); })) ||
          std::ranges::any_of(traces, [&](const MachineTrace& trace) {
            return !trace.breaker_changes_ns.empty() && trace.breaker_changes_ns.front() < 2 * station.cycle_ns - 1;
          }));
}

/// Returns the largest MachineTrace::thermal_deviations_pct of any unit within the last kControlLossSettlingNs. A unit
/// with unequal heat shifts load to its neighbours, so theirs is unequal too.
std::vector<double> compute_thermal_allowances_pct(std::span<const MachineTrace> traces, TimeNs start_ns) {
  const TimeNs unequal_heat_ns = std::ranges::min_element(traces, {}, &MachineTrace::unequal_heat_ns)->unequal_heat_ns;
  std::vector<double> allowances_pct(traces.front().thermal_deviations_pct.size());
  for (std::ptrdiff_t index = 0; index < std::ssize(allowances_pct); ++index) {
    if (start_ns + index * kWidthIntervalNs < unequal_heat_ns) continue;
    double deviation_pct = 0;
    for (const MachineTrace& trace : traces)
      deviation_pct = std::max(deviation_pct, trace.thermal_deviations_pct[index]);
    for (double& allowance_pct :
         allowances_pct | std::views::drop(index) | std::views::take(kControlLossSettlingNs / kWidthIntervalNs))
      allowance_pct = std::max(allowance_pct, deviation_pct);
  }
  return allowances_pct;
}

std::vector<MachineObservation> compute_initial_rows(Scenario scenario, std::span<const MachineTrace> traces) try {
  scenario.events.clear();
  // The equilibrium does not depend on the control law, and a check loads no plug-in.
  for (UnitConfig& unit : scenario.plant.units) unit.regulator.plugin.clear();
  std::vector<Setpoint> setpoints;
  // A cascade's load flow takes the setpoints of all stations. The history has only those of its own.
  if (scenario.station) scenario.station->remote_events.clear();
  for (int station = 0; station < (scenario.station ? scenario.plant.station_count : 1); ++station) {
    if (scenario.station && station != scenario.station->index) {
      std::ranges::copy(list_default_setpoints(scenario.plant.get_station(station)), std::back_inserter(setpoints));
    } else {
      for (const MachineTrace& trace : traces) setpoints.push_back(trace.setpoints.front().setpoint);
    }
  }
  std::vector<UnitSnapshot> snapshots(traces.size());
  StationPhysics(scenario, -1, setpoints).step(std::vector<UnitFiring>(traces.size()), snapshots);
  std::vector<MachineObservation> rows(traces.size());
  std::ranges::transform(snapshots, rows.begin(), &UnitSnapshot::machine);
  return rows;
} catch (const InputError&) {
  return {};
}

}  // namespace

std::vector<SourceSegment> list_source_segments(const StationEvidence& station) {
  const std::vector<EventSpan>& spans = station.faults.get_spans();
  // At one instant, endings come first.
  std::set<std::tuple<TimeNs, bool, std::size_t>> changes;
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const auto& [event, interval] = spans[index];
    if (event->type != EventType::kGridVoltage || interval.end_ns <= interval.start_ns) continue;
    changes.insert({{interval.start_ns, true, index}, {interval.end_ns, false, index}});
  }
  std::vector<SourceSegment> segments{{-kNever}};
  GridSourceCursor source(station.run.get_scenario());
  std::map<std::size_t, SourceSegment> active;
  for (const auto& [time_ns, is_start, index] : changes) {
    const Event& event = *spans[index].event;
    if (is_start) {
      active[index] = {time_ns,
                       {time_ns, time_ns + from_ms(event.ramp_ms)},
                       segments.back().get_voltage_pu(time_ns, source.read_source(time_ns).voltage_pu),
                       event.value_pu};
    } else {
      active.erase(index);
    }
    SourceSegment segment = active.empty() ? segments.front() : active.rbegin()->second;
    segment.start_ns = time_ns;
    segments.push_back(segment);
  }
  return segments;
}

double SourceSegment::get_voltage_pu(TimeNs time_ns, double recorded_pu) const {
  if (!value_pu || time_ns >= ramp.end_ns) return value_pu.value_or(recorded_pu);
  return std::lerp(origin_pu, *value_pu, to_ms(time_ns - ramp.start_ns) / to_ms(ramp.get_duration_ns()));
}

StationDisturbances::StationDisturbances(const StationEvidence& station, std::span<const MachineTrace> machine_traces,
                                         const InstabilityPredicate& is_unstable_at)
    : traces(machine_traces),
      source_segments(list_source_segments(station)),
      start_ns_(station.window.start_ns),
      rating_ratios_(compute_rating_ratios(station.plant)),
      total_widths_pu_(traces.front().widths_pu.size()),
      thermal_allowances_pct_(compute_thermal_allowances_pct(traces, start_ns_)),
      earlier_negligible_faults_(find_carried_times(station, 0, TraceInterval::Kind::kNegligibleFault)) {
  if (has_initial_switching(station, traces)) {
    initial_rows = compute_initial_rows(station.run.get_scenario(), traces);
    has_unmeasured_switching = initial_rows.empty();
  }
  IntervalSet causes;
  for (const EventSpan& span : station.faults.get_spans()) add_event(station, span, station.cycle_ns);
  add_remote_stations(station, causes);
  causes |= large_switchings | grid_faults;
  GridSourceCursor source(station.run.get_scenario());
  for (std::size_t index = 1; index < source_segments.size(); ++index) {
    const SourceSegment& segment = source_segments[index];
    const double recorded_pu = source.read_source(segment.start_ns).voltage_pu;
    const double previous_pu = source_segments[index - 1].get_voltage_pu(segment.start_ns, recorded_pu);
    if (std::abs(segment.value_pu.value_or(recorded_pu) - previous_pu) >= kMinCausePu)
      causes.add({segment.start_ns, std::max(segment.start_ns, segment.ramp.end_ns) + 1});
  }
  IntervalSet profile_causes;
  TimeNs first_twin_failure_ns = kNever;
  for (std::size_t unit = 0; unit < traces.size(); ++unit) {
    const MachineTrace& trace = traces[unit];
    for (const TimeNs time_ns : trace.twin_failures_ns) {
      if (has_profile_change(station.run.get_scenario(), time_ns)) profile_causes.add({time_ns, time_ns + 1});
      first_twin_failure_ns = std::min(first_twin_failure_ns, time_ns);
    }
    // Each unit samples at its own phase of the cycle.
    for (const TimeNs time_ns : trace.breaker_changes_ns) {
      switchings.add({time_ns - station.cycle_ns + 1, time_ns + station.cycle_ns});
      if (time_ns < trace.trip_ns) causes.add({time_ns, time_ns + 1});
    }
    causes |= trace.large_setpoint_changes | trace.remote_displacements;
    twin_diverged |= trace.diverged | trace.displaced;
    twin_diverged.add({trace.twin_lost_ns, kNever});
    std::ranges::transform(
        total_widths_pu_, trace.widths_pu, total_widths_pu_.begin(),
        [&](double total_pu, double width_pu) { return total_pu + rating_ratios_[unit] * width_pu; });
  }
  causes = causes.widen(0, kFailureWindowNs) | profile_causes;
  // The twin has the plant's control law, so it also shares a failure that needs no cause.
  if (causes.contains(first_twin_failure_ns)) {
    const TimeInterval cause = causes.find_next(first_twin_failure_ns);
    const TimeNs profile_start_ns =
        profile_causes.contains(first_twin_failure_ns) ? first_twin_failure_ns - kFailureWindowNs : kNever;
    // Each unit samples at its own phase, so a cause can show one row earlier.
    if (is_unstable_at(*this, std::min(cause.start_ns, profile_start_ns) - station.cycle_ns - 1))
      unstable_before_cause.add(cause);
  }
  explain_failures(station, causes - unstable_before_cause);
}

bool StationDisturbances::is_negligible(const StationEvidence& station, TimeInterval interval) const {
  const bool is_initial = interval.start_ns < station.window.start_ns;
  if ((is_initial && initial_rows.empty()) || interval.end_ns > station.window.end_ns) return false;
  interval.start_ns = std::max(interval.start_ns, station.window.start_ns);
  return std::ranges::all_of(get_unit_ids(station.layout), [&](UnitId unit) {
    std::vector<MachineObservation> rows;
    if (is_initial) rows.push_back(initial_rows[unit]);
    visit_rows<MachineObservation>(station.history, unit, interval,
                                   [&](TimeNs, const auto& row) { rows.push_back(row); });
    const auto get_range_pu = [&](auto member) {
      const auto [lowest, highest] = std::ranges::minmax(rows, {}, member);
      return highest.*member - lowest.*member;
    };
    return rows.size() > 1 &&
           compute_switching_size_pu(get_range_pu(&MachineObservation::voltage_pu),
                                     get_range_pu(&MachineObservation::active_power_pu)) < kMinCausePu;
  });
}

void StationDisturbances::add_event(const StationEvidence& station, const EventSpan& span,
                                    TimeNs switching_duration_ns) {
  const auto& [event, interval] = span;
  if (!is_grid_event(event->type) || event->type == EventType::kGridVoltage) return;
  const auto add_switching = [&](TimeNs time_ns, bool is_small) {
    if (time_ns >= kNever) return;
    switchings.add({time_ns, time_ns + (is_small ? station.cycle_ns : switching_duration_ns)});
    if (!is_small) large_switchings.add({time_ns, time_ns + 1});
  };
  const auto is_negligible_at = [&](TimeNs time_ns) {
    return time_ns < kNever && is_negligible(station, {time_ns - station.cycle_ns, time_ns + station.cycle_ns});
  };
  if (event->type != EventType::kGridFault) {
    for (const TimeNs time_ns : {interval.start_ns, interval.end_ns}) add_switching(time_ns, is_negligible_at(time_ns));
    return;
  }
  const bool is_small = is_negligible_at(interval.start_ns) || earlier_negligible_faults_.contains(interval.start_ns);
  for (const TimeNs time_ns : {interval.start_ns, interval.end_ns}) add_switching(time_ns, is_small);
  if (!is_small) {
    grid_faults.add(interval);
  } else if (interval.end_ns >= start_ns_) {
    negligible_faults.add({interval.start_ns, interval.start_ns + 1});
  }
}

void StationDisturbances::add_remote_stations(const StationEvidence& station, IntervalSet& causes) {
  const Scenario& scenario = station.run.get_scenario();
  remote_changes_pu_.resize(total_widths_pu_.size());
  if (!scenario.station) return;
  // Another station's machines respond in the next exchange.
  const TimeNs response_ns = from_ms(station.plant.grid.exchange_interval_ms) + 2 * station.cycle_ns;
  TimeNs first_closing_ns = kNever;
  for (const Event& event : scenario.station->remote_events) {
    const TimeNs end_ns = event.start_ns + event.duration_ns;
    if (event.type != EventType::kLoadRejection) {
      add_event(station, {&event, {event.start_ns, end_ns}}, response_ns);
      if (event.type == EventType::kGridFault && event.reactance_pu > kMaxSwingReactancePu) continue;
      for (const TimeNs time_ns : {event.start_ns, end_ns}) {
        if (time_ns < kNever) remote_swings.add({time_ns, time_ns + kFailureWindowNs});
      }
      continue;
    }
    const TimeInterval interval{get_remote_breaker_time_ns(station.plant, event.start_ns),
                                get_remote_breaker_time_ns(station.plant, end_ns)};
    add_event(station, {&event, interval}, station.cycle_ns);
    first_closing_ns = std::min(first_closing_ns, interval.end_ns);
  }
  // The station's own trip must not pass for its cause.
  const TimeNs trip_ns = std::ranges::min_element(traces, {}, &MachineTrace::trip_ns)->trip_ns - station.cycle_ns;
  IntervalSet own_switchings;
  for (const MachineTrace& trace : traces) {
    // The breaker of a de-excited unit closes only after its soft start, at a time that no event has.
    for (const TimeNs time_ns : trace.exchange_steps_ns) {
      if (time_ns < first_closing_ns) continue;
      const TimeNs exchange_ns = time_ns - time_ns % station.cycle_ns;
      switchings.add({exchange_ns, exchange_ns + station.cycle_ns});
      if (time_ns < trip_ns) causes.add({exchange_ns, exchange_ns + 1});
    }
    for (const TimeNs time_ns : trace.breaker_changes_ns) own_switchings.add({time_ns - station.cycle_ns, time_ns + 1});
  }
  for (const TimeInterval& report : traces.front().remote_failure_times) {
    remote_swings.add({report.start_ns - kSlipDurationNs, report.end_ns + kFailureWindowNs});
    // The exchange after the report has the opened breaker of a trip.
    const TimeNs end_ns = std::min(report.end_ns + response_ns, report.start_ns < trip_ns ? trip_ns : kNever);
    if (!is_negligible(station, {std::max<TimeNs>(report.start_ns - kSlipDurationNs, 0), end_ns}))
      remote_failures.add(report);
  }
  // A machine out of step beats faster than the gateways sample, so the orders depend on the phases of the statuses.
  for (const MachineTrace& trace : traces)
    twin_diverged |= (remote_failures.widen(kSlipDurationNs, 0) & find_joint_times(trace.setpoints))
                         .widen(0, kControlLossSettlingNs);
  GridSourceCursor source(scenario);
  remote_changes_pu_ = compute_remote_changes_pu(
      station, traces, (causes | large_switchings | grid_faults).widen(0, response_ns) | own_switchings,
      [&](TimeNs time_ns) {
        const auto next = std::ranges::upper_bound(source_segments, time_ns, {}, &SourceSegment::start_ns);
        return std::prev(next)->get_voltage_pu(time_ns, source.read_source(time_ns).voltage_pu);
      });
  causes |= remote_failures;
  for (std::size_t index = 0; index < remote_changes_pu_.size(); ++index) {
    const double previous_pu = index > 0 ? remote_changes_pu_[index - 1] : 0;
    const TimeNs time_ns = start_ns_ + static_cast<TimeNs>(index) * kWidthIntervalNs;
    if (remote_changes_pu_[index] >= std::max(kMinCausePu, previous_pu) && time_ns + kWidthIntervalNs < trip_ns)
      causes.add({time_ns, time_ns + kWidthIntervalNs});
  }
}

void StationDisturbances::explain_failures(const StationEvidence& station, const IntervalSet& causes) {
  // A trip in the first row of a window that starts in the middle of a run has been judged with its cause before.
  IntervalSet station_times;
  if (start_ns_ > 0 && find_trace_state(station, 0) == nullptr)
    station_times.add({start_ns_, start_ns_ + kFailureWindowNs});
  std::vector<std::pair<TimeNs, std::pair<UnitId, TimeNs>>> onsets;
  for (std::size_t unit = 0; unit < traces.size(); ++unit) {
    const MachineTrace& trace = traces[unit];
    IntervalSet& times = explained_times_.emplace_back(trace.displaced);
    for (const MachineTrace& other : traces) {
      if (&other == &trace) continue;
      for (const Episode& episode : other.bus_displacements) times.add(episode.interval);
    }
    for (const TimeNs time_ns : trace.twin_failures_ns) {
      if (causes.contains(time_ns)) times.add({time_ns - kFailureWindowNs, time_ns + kFailureWindowNs});
    }
    times = continue_times(station, unit, TraceInterval::Kind::kExplainedFailure, times, kFailureWindowNs);
    for (const auto* const episodes : {&trace.pole_slips, &trace.overspeeds}) {
      for (const Episode& episode : *episodes)
        onsets.push_back({episode.interval.start_ns, {unit, episode.interval.end_ns}});
    }
    if (trace.trip_mask != 0) onsets.push_back({trace.trip_ns, {unit, trace.trip_ns}});
  }
  // An explained failure explains those that follow from it, in any unit.
  std::ranges::sort(onsets);
  for (const auto& [start_ns, failure] : onsets) {
    const auto [unit, end_ns] = failure;
    if (station_times.contains(start_ns) || explained_times_[unit].contains(start_ns))
      station_times.add({start_ns, end_ns + kFailureWindowNs});
  }
  for (std::size_t unit = 0; unit < traces.size(); ++unit) {
    explained_times_[unit] = continue_times(station, unit, TraceInterval::Kind::kExplainedFailure,
                                            explained_times_[unit] | station_times, kFailureWindowNs);
  }
}

bool StationDisturbances::is_failure_explained(UnitId unit, TimeNs time_ns) const {
  return explained_times_[unit].contains(time_ns);
}

double StationDisturbances::get_neighbour_width_pu(UnitId unit, TimeNs time_ns) const {
  const auto index = static_cast<std::size_t>((time_ns - start_ns_) / kWidthIntervalNs);
  return (total_widths_pu_[index] - rating_ratios_[unit] * traces[unit].widths_pu[index]) /
         static_cast<double>(traces.size());
}

DisturbanceAllowance::DisturbanceAllowance(const StationEvidence& station, const StationDisturbances& disturbances,
                                           UnitId unit)
    : disturbances_(disturbances),
      droop_pu_(station.plant.units[unit].regulator.droop_pu),
      transient_ratio_(station.plant.units[unit].generator.xd_p / station.plant.units[unit].generator.xd_pp),
      decay_factor_(compute_decay_factor(station.cycle_ns, kDecayTimeS)),
      minimum_pu_(
          station.plant.grid.fluctuation_period_ms < kMinRejectedPeriodMs ? 2 * station.plant.grid.fluctuation_pu : 0),
      allowance_pu_(station.window.start_ns > 0 ? kUnknownAllowancePu : 0),
      profile_(station.run.get_scenario().grid_profile.get()),
      fluctuation_period_ns_(from_ms(station.plant.grid.fluctuation_period_ms)),
      source_cursor_(station.run.get_scenario()),
      earlier_state_(find_trace_state(station, unit)) {
  if (station.carried != nullptr && unit < station.carried->voltage_states.size())
    earlier_voltage_state_ = &station.carried->voltage_states[unit];
  std::ranges::copy_if(disturbances.traces[unit].remote_failures, std::back_inserter(failures_),
                       [&](const Episode& episode) { return disturbances.remote_failures.overlaps(episode.interval); });
  for (const MachineTrace& trace : disturbances.traces)
    failures_.insert(failures_.end(), trace.failures.begin(), trace.failures.end());
  if (!disturbances.initial_rows.empty()) previous_row_ = disturbances.initial_rows[unit];
}

void RecentSpan::add_value(double value, double decay_factor, bool is_counted) {
  // The offset keeps a decaying distance out of the subnormal range, where arithmetic is slow.
  constexpr double kOffset = 1e-30;
  const double change = value_ && is_counted ? value - *value_ : 0;
  value_ = value;
  above_ = std::max(above_ * decay_factor - change - kOffset, 0.0);
  below_ = std::max(below_ * decay_factor + change - kOffset, 0.0);
}

double DisturbanceAllowance::add_row(TimeNs time_ns, const MachineObservation& row) {
  if (earlier_voltage_state_ != nullptr && time_ns > earlier_voltage_state_->envelope.time_ns) {
    const VoltageState& earlier = *std::exchange(earlier_voltage_state_, nullptr);
    if (earlier.envelope.has_started) fault_gain_pu_ = earlier.fault_gain_pu;
  }
  if (earlier_state_ != nullptr && time_ns >= earlier_state_->end_ns) {
    const AllowanceState& earlier = std::exchange(earlier_state_, nullptr)->allowance;
    allowance_pu_ = earlier.allowance_pu;
    fluctuation_part_pu_ = earlier.fluctuation_part_pu;
  }
  const std::vector<SourceSegment>& segments = disturbances_.source_segments;
  const bool had_event = segments[segment_index_].value_pu.has_value();
  while (segment_index_ + 1 < segments.size() && segments[segment_index_ + 1].start_ns <= time_ns) ++segment_index_;
  const GridSource recorded = source_cursor_.read_source(time_ns);
  const double source_pu = segments[segment_index_].get_voltage_pu(time_ns, recorded.voltage_pu);
  const double source_change_pu =
      source_pu - std::exchange(source_voltage_pu_, source_pu).value_or(recorded.voltage_pu);
  const bool is_event_change = had_event || segments[segment_index_].value_pu;
  voltage_span_.add_value(source_pu, decay_factor_, !is_event_change);
  speed_span_.add_value(recorded.speed_deviation_pu, decay_factor_);
  const double profile_pu = voltage_span_.get_span() + speed_span_.get_span() / kSpeedPerVoltage;
  const bool is_switching = disturbances_.switchings.contains(time_ns);
  double gain_pu = is_event_change ? std::abs(source_change_pu) : 0;
  double transient_dip_pu = 0;
  if (is_switching && previous_row_) {
    const MachineObservation& previous = *previous_row_;
    const double step_pu =
        std::max(std::abs(row.voltage_pu - previous.voltage_pu),
                 std::abs(compensate_voltage(row, droop_pu_) - compensate_voltage(previous, droop_pu_)));
    // Synchronising from overspeed steps the flux, and so the field current, at an unchanged voltage.
    const bool has_flux_step = row.mode == ControlMode::kFieldCurrent && row.breaker_closed > previous.breaker_closed;
    const double field_step_pu = has_flux_step ? std::abs(row.field_current_pu - previous.field_current_pu) : 0;
    gain_pu += compute_switching_size_pu(std::max(step_pu, field_step_pu / kFieldCurrentPerVoltage),
                                         row.active_power_pu - previous.active_power_pu);
    transient_dip_pu = compute_transient_dip_pu(step_pu, transient_ratio_);
  } else if (is_switching) {
    // The event precedes the window's first row, so its size cannot be measured.
    gain_pu += kUnknownAllowancePu;
  }
  previous_row_ = row;
  slip_pu_ = row.speed_deviation_pu - recorded.speed_deviation_pu;
  if (std::isnan(gain_pu)) gain_pu = 0;

  fault_gain_pu_ = disturbances_.grid_faults.contains(time_ns)
                       ? fault_gain_pu_ + (is_switching ? std::max(gain_pu, transient_dip_pu) : 0)
                       : 0;
  double floor_pu = fault_gain_pu_;
  if (row.breaker_closed != 0 && disturbances_.remote_swings.contains(time_ns))
    floor_pu = std::max(floor_pu, disturbances_.get_remote_change_pu(time_ns));
  for (const Episode& failure : failures_) {
    if (failure.interval.contains(time_ns)) floor_pu = std::max(floor_pu, failure.max_value);
  }
  const double event_pu = std::max((allowance_pu_ - fluctuation_part_pu_) * decay_factor_ + gain_pu, floor_pu);
  allowance_pu_ = std::max({allowance_pu_ * decay_factor_ + gain_pu, floor_pu, minimum_pu_});
  fluctuation_part_pu_ = allowance_pu_ - event_pu;
  profile_part_pu_ = row.breaker_closed != 0 ? profile_pu : 0;
  return allowance_pu_ + profile_part_pu_;
}

TimeNs DisturbanceAllowance::get_max_fast_swing_ns(TimeNs time_ns) const {
  const TimeNs max_swing_ns = std::min(OscillationDetector::kMaxSwingNs, fluctuation_period_ns_ / 4);
  if (profile_ == nullptr) return max_swing_ns;
  // A profile reverses only at a row, and a series of swings needs this many reversals.
  constexpr std::ptrdiff_t kReversalCount = 2 * OscillationDetector::kPeriodCount;
  const auto next = std::ranges::upper_bound(profile_->rows, time_ns, {}, &GridProfileRow::time_ns);
  if (next - profile_->rows.begin() < kReversalCount) return max_swing_ns;
  return std::min(max_swing_ns, (time_ns - (next - kReversalCount)->time_ns) / (2 * kReversalCount));
}

}  // namespace peerex
