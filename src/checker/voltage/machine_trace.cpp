#include "checker/voltage/machine_trace.h"

#include <numbers>

#include "checker/limits.h"
#include "checker/voltage/carried_trace.h"
#include "checker/voltage/joint_trace.h"
#include "checker/voltage/setpoint_envelope.h"
#include "physics/cascade_grid.h"
#include "physics/thermal_rating.h"

namespace peerex {
namespace {

/// Soft start and de-excitation take the voltage to 0, where a relative difference has no meaning. Below the lowest
/// configurable setpoint, a difference is therefore relative to the twin's voltage, limited to this range.
constexpr double kMinBasePu = 0.1;
constexpr double kLowestSetpointPu = 0.5;
/// A breach of the premise has displaced the voltage if that misses its design target, the distance from the twin, by
/// kOnsetNs after the breach.
constexpr double kTargetDeviationPct = 0.05;
constexpr TimeNs kOnsetNs = kSecond;
/// A unit that lost time on a rate-limited ramp, or the state of a thermal limiter, differs from its twin for this
/// long.
constexpr TimeNs kMaxDisplacementNs = 60 * kSecond;
/// A thermal limiter holds a current at most this far below its rating: the band of a regulated current.
constexpr double kMaxUnderloadPu = 0.05;
/// The controllers exclude a sensor whose error exceeds both of these, if they can estimate the voltage.
constexpr double kMaxToleratedGainError = 0.05;
constexpr double kMaxToleratedNoiseRatio = 24;

/// Returns whether the controllers can take the frozen input or gain error of `event` for a valid measurement.
bool can_bias_measurement(const Event& event, const PlantConfig& plant, UnitId unit) {
  return event.sensor_fault_mode == SensorFaultMode::kFrozen || event.ramp_ms > 0 ||
         plant.units[unit].regulator.has_independent_supply() ||
         std::abs(event.gain - 1) <=
             std::max(kMaxToleratedGainError, kMaxToleratedNoiseRatio * plant.sensor.noise_rms_pu);
}
/// A reference that moves this fast in this many consecutive cycles is on a ramp.
constexpr double kMinRampPuS = 0.0009;
constexpr Cycle kMinRampCycleCount = 100;
/// Without MachineObservation::twin_failed, a twin that is this close at the plant's failure counts as failing too.
constexpr double kSharedFailureDeviationPct = 2;

/// Returns when no controller drove towards the setpoint in force, or a newer one.
IntervalSet find_setpoint_absences(const UnitEvidence& evidence, std::span<const SetpointChange> setpoints) {
  const auto get_version = [](const SetpointChange& change) { return change.setpoint.version; };
  IntervalSet present;
  for (const ControllerTrace& controller : evidence.controllers) {
    IntervalSet times;
    for (const DrivingSpan& span : controller.driving_spans) {
      const auto newer = std::ranges::upper_bound(setpoints, span.setpoint.version, {}, get_version);
      times.add({span.start_ns,
                 std::min(span.end_ns + evidence.cycle_ns, newer == setpoints.end() ? kNever : newer->time_ns)});
    }
    present |= times;
  }
  return IntervalSet{evidence.station.window} - present;
}

/// Returns MachineTrace::control_losses.
IntervalSet find_control_losses(const UnitEvidence& evidence, std::span<const SetpointChange> setpoints) {
  IntervalSet losses =
      continue_times(evidence.station, evidence.unit, TraceInterval::Kind::kControlLoss,
                     evidence.find_excess_faults() | find_order_outages(evidence.station, setpoints), kHealthMarginNs);
  if (losses.empty()) return losses;
  for (const TimeInterval& absence : find_setpoint_absences(evidence, setpoints)) {
    const bool is_driven = std::ranges::any_of(evidence.controllers, [&](const ControllerTrace& controller) {
      return controller.commanding.contains(absence.end_ns - 2 * evidence.cycle_ns);
    });
    if (is_driven && losses.contains(absence.start_ns)) losses.add(absence);
  }
  return losses;
}

/// Extends the last episode if it ended at most `max_gap_ns` before `interval`, and otherwise starts one.
Episode& extend_episodes(std::vector<Episode>& episodes, TimeInterval interval, TimeNs max_gap_ns) {
  if (episodes.empty() || episodes.back().interval.end_ns + max_gap_ns < interval.start_ns)
    episodes.push_back({interval});
  episodes.back().interval.end_ns = interval.end_ns;
  return episodes.back();
}

/// Follows whether a breach of the premise still explains the unit's distance from its twin: a machine has inertia.
class DisplacementTracker {
 public:
  DisplacementTracker(const UnitEvidence& evidence, MachineTrace& trace)
      : plant_(evidence.station.plant),
        cycle_ns_(evidence.cycle_ns),
        control_losses_(find_control_losses(evidence, trace.setpoints)),
        limits_(control_losses_.widen(0, kMaxDisplacementNs)),
        trace_(trace),
        start_ns_(evidence.station.window.start_ns),
        rating_(plant_.units[evidence.unit]),
        earlier_state_(find_trace_state(evidence.station, evidence.unit)) {
    trace_.control_losses = control_losses_;
    IntervalSet stateless = control_losses_;
    for (const ControllerTrace& controller : evidence.controllers) stateless = stateless - controller.commanding;
    stateless =
        continue_times(evidence.station, evidence.unit, TraceInterval::Kind::kStateless, stateless, kHealthMarginNs);
    trace_.stateless = stateless;
    IntervalSet heat_errors = stateless;
    IntervalSet sensor_faults;
    for (const NodeId sensor : evidence.get_nodes(NodeRole::kSensor)) {
      for (const auto& [event, interval] : evidence.station.faults.get_node(sensor).spans) {
        if (event->type != EventType::kSensorFault || event->sensor_fault_mode == SensorFaultMode::kNan) continue;
        (can_bias_measurement(*event, plant_, evidence.unit) ? heat_errors : sensor_faults).add(interval);
      }
    }
    // Any other error biases the median only until the sensor is excluded, which adds up if it recurs.
    heat_errors |= sensor_faults - IntervalSet{sensor_faults.find_next(-kNever)};
    if (!heat_errors.empty()) trace_.unequal_heat_ns = heat_errors.find_next(-kNever).start_ns + kControlLossSettlingNs;
    trace_.thermal_deviations_pct.resize(trace_.widths_pu.size());
    for (const ControllerTrace& controller : evidence.controllers) {
      for (std::size_t index = 0; index < kThermalLimiters.size(); ++index) {
        thermal_limit_times_[index] |= controller.limiting[static_cast<std::size_t>(kThermalLimiters[index])] -
                                       evidence.get_unhealthy(controller.node);
      }
    }
    if (limits_.contains(evidence.station.window.start_ns))
      state_.settled_ns = evidence.station.window.start_ns + kSettlingNs;
    if (earlier_state_ != nullptr) add_earlier_times(evidence);
  }

  /// Completes the trace after the last row.
  void finish_trace() {
    trace_.diverged = trace_.stateless.widen(0, kMaxDisplacementNs) | trace_.moved;
    trace_.final_displacement = earlier_state_ != nullptr ? earlier_state_->displacement : state_;
  }

  /// Takes consecutive rows.
  void add_row(TimeNs time_ns, const MachineObservation& row) {
    if (earlier_state_ != nullptr && time_ns >= earlier_state_->end_ns)
      state_ = std::exchange(earlier_state_, nullptr)->displacement;
    const double change_pu =
        std::abs(row.twin_reference_pu - std::exchange(state_.reference_pu, row.twin_reference_pu));
    const bool is_on_ramp = detect_ramp(row, change_pu);
    if (is_on_ramp) trace_.last_ramp_ns = time_ns;
    add_thermal_deviation(time_ns, row);
    if (earlier_state_ != nullptr) return;
    // A unit that holds a voltage never returns to the one that its twin holds.
    if ((row.mode == ControlMode::kHold || row.mode == ControlMode::kOff) && row.breaker_closed != 0 &&
        trace_.moved.contains(time_ns) && compute_twin_deviation_pct(row, plant_) > kTargetDeviationPct)
      trace_.moved.add({time_ns, time_ns + kControlLossSettlingNs});
    if (!limits_.contains(time_ns)) return;
    const auto follows_loss = [&](TimeNs delay_ns) {
      return control_losses_.overlaps({time_ns - delay_ns, time_ns + 1});
    };
    const double deviation_pct = compute_twin_deviation_pct(row, plant_);
    const bool is_onset = follows_loss(kOnsetNs) && deviation_pct > kTargetDeviationPct;
    if (is_onset) trace_.moved.add({time_ns, limits_.find_next(time_ns).end_ns});
    // A swinging voltage passes through the twin's without having settled.
    if (is_onset || (deviation_pct > kMaxTwinDeviationPct && time_ns < state_.settled_ns))
      state_.settled_ns = time_ns + kSettlingNs;
    const bool is_in_time = follows_loss(kControlLossSettlingNs) || time_ns < state_.ramp_end_ns + kSettlingNs;
    if (is_on_ramp && is_in_time) state_.ramp_end_ns = time_ns + compute_ramp_lag_ns(row);
    if (!follows_loss(0) && !(is_in_time && time_ns < state_.settled_ns)) return;

    trace_.displaced.add({time_ns, time_ns + cycle_ns_});
    if (deviation_pct <= kMaxTwinDeviationPct || row.trip_mask != 0) return;
    Episode& episode = extend_episodes(trace_.bus_displacements, {time_ns, time_ns + kOnsetNs}, 0);
    episode.max_value = std::max(episode.max_value, deviation_pct);
  }

 private:
  void add_earlier_times(const UnitEvidence& evidence) {
    using enum TraceInterval::Kind;
    trace_.unequal_heat_ns = std::min(trace_.unequal_heat_ns, earlier_state_->unequal_heat_ns);
    trace_.twin_lost_ns = earlier_state_->twin_lost_ns;
    trace_.displaced = find_carried_times(evidence.station, evidence.unit, kDisplaced);
    trace_.bus_displacements = list_carried_episodes(evidence.station, evidence.unit, kBusDisplacement);
    trace_.moved = find_carried_times(evidence.station, evidence.unit, kMoved);
    // The previous check did not know when the control loss would end.
    if (const TimeNs last_ns = earlier_state_->end_ns - 1; trace_.moved.contains(last_ns) && limits_.contains(last_ns))
      trace_.moved.add({last_ns, limits_.find_next(last_ns).end_ns});
  }

  /// A thermal limiter integrates, so heat that the controllers forgot, or a small bias from a wrong sensor, makes it
  /// act at another time than the twin's. That can be many minutes later. It only ever removes an overload.
  void add_thermal_deviation(TimeNs time_ns, const MachineObservation& row) {
    for (std::size_t index = 0; index < kThermalLimiters.size(); ++index) {
      const bool is_twin_limited = (row.twin_limiter_mask & get_mask(kThermalLimiters[index])) != 0;
      if (!is_twin_limited && !thermal_limit_times_[index].contains(time_ns)) continue;
      const double overload_pu = rating_.compute_overload_pu(kThermalLimiters[index], row);
      if (!(overload_pu >= -kMaxUnderloadPu)) continue;
      double deviation_pct = compute_twin_deviation_pct(row, plant_);
      // 1 pu of current moves the voltage by at most 1 pu at rated speed, as on the air-gap line.
      const double max_distance_pu = std::abs(overload_pu) * (1 + std::max(row.speed_deviation_pu, 0.0F));
      const double distance_pu = std::abs(row.voltage_pu - row.twin_voltage_pu);
      if (is_twin_limited && distance_pu > max_distance_pu) deviation_pct *= max_distance_pu / distance_pu;
      double& max_deviation_pct = trace_.thermal_deviations_pct[(time_ns - start_ns_) / kWidthIntervalNs];
      max_deviation_pct = std::max(max_deviation_pct, deviation_pct);
    }
  }

  /// Returns how long the unit needs for its distance from the twin, at the mean rate of the twin's present ramp.
  [[nodiscard]] TimeNs compute_ramp_lag_ns(const MachineObservation& row) const {
    const double lag_ns = std::abs(row.voltage_pu - row.twin_voltage_pu) / state_.ramp_distance_pu *
                          static_cast<double>(state_.ramp_cycle_count * cycle_ns_);
    return std::isfinite(lag_ns) ? static_cast<TimeNs>(std::min<double>(lag_ns, kMaxDisplacementNs)) : 0;
  }

  bool detect_ramp(const MachineObservation& row, double change_pu) {
    const bool is_moving = change_pu >= kMinRampPuS * to_seconds(cycle_ns_) ||
                           (row.twin_limiter_mask & get_mask(Limiter::kSoftStart)) != 0;
    state_.ramp_cycle_count = is_moving ? state_.ramp_cycle_count + 1 : 0;
    state_.ramp_distance_pu = is_moving ? state_.ramp_distance_pu + change_pu : 0;
    return state_.ramp_cycle_count >= kMinRampCycleCount;
  }

  const PlantConfig& plant_;
  TimeNs cycle_ns_;
  IntervalSet control_losses_;
  IntervalSet limits_;
  MachineTrace& trace_;
  TimeNs start_ns_;
  ThermalRating rating_;
  std::array<IntervalSet, kThermalLimiters.size()> thermal_limit_times_;
  /// nullptr once it has replaced state_.
  const TraceState* earlier_state_;
  DisplacementState state_;
};

/// Finds trips, pole slips and overspeed in the plant's own values. Returns whether `row` begins one of them.
bool detect_failure(TimeInterval cycle, const MachineObservation& previous, const MachineObservation& row,
                    double grid_speed_deviation_pu, MachineTrace& trace) {
  bool has_begun = false;
  if (row.trip_mask != 0 && trace.trip_mask == 0) {
    trace.trip_ns = cycle.start_ns;
    trace.trip_mask = row.trip_mask;
    has_begun = true;
  }
  if (row.breaker_closed == 0) return has_begun;
  // The angle against the grid's source wraps at half a turn.
  if (previous.breaker_closed != 0 && std::abs(row.rotor_angle_rad - previous.rotor_angle_rad) > std::numbers::pi) {
    has_begun |= ++extend_episodes(trace.pole_slips, cycle, kFailureWindowNs).max_value == 1;
  }
  if (const double speed_pu = std::abs(row.speed_deviation_pu - grid_speed_deviation_pu); speed_pu > kOverspeedPu) {
    Episode& episode = extend_episodes(trace.overspeeds, cycle, kFailureWindowNs);
    has_begun |= episode.max_value == 0;
    episode.max_value = std::max(episode.max_value, speed_pu);
  }
  return has_begun;
}

IntervalSet find_failure_times(const UnitEvidence& evidence, const MachineTrace& trace) {
  IntervalSet failures;
  for (const auto* const episodes : {&trace.pole_slips, &trace.overspeeds}) {
    for (const Episode& episode : *episodes) failures.add(episode.interval);
  }
  if (trace.trip_mask != 0) failures.add({trace.trip_ns, trace.trip_ns + evidence.cycle_ns});
  return failures;
}

std::vector<Episode> measure_failures(const UnitEvidence& evidence, const MachineTrace& trace,
                                      const IntervalSet& failures) {
  const TimeInterval untripped{evidence.station.window.start_ns,
                               std::min(trace.trip_ns + evidence.cycle_ns, evidence.station.window.end_ns)};
  std::vector<Episode> episodes;
  for (const TimeInterval& interval : failures.widen(kFailureWindowNs, kFailureWindowNs) & IntervalSet{untripped}) {
    constexpr double kInfinity = std::numeric_limits<double>::infinity();
    double min_voltage_pu = kInfinity, max_voltage_pu = -kInfinity, min_power_pu = kInfinity, max_power_pu = -kInfinity;
    visit_rows<MachineObservation>(evidence.station.history, evidence.unit, interval, [&](TimeNs, const auto& row) {
      min_voltage_pu = std::min(min_voltage_pu, row.voltage_pu);
      max_voltage_pu = std::max(max_voltage_pu, row.voltage_pu);
      min_power_pu = std::min<double>(min_power_pu, row.active_power_pu);
      max_power_pu = std::max<double>(max_power_pu, row.active_power_pu);
    });
    episodes.push_back({interval, max_voltage_pu - min_voltage_pu + kPowerWeight * (max_power_pu - min_power_pu)});
  }
  return episodes;
}

/// Collects what the rows show of the other stations of a cascade.
class CascadeTracker {
 public:
  CascadeTracker(const StationEvidence& station, MachineTrace& trace)
      : station_(station), exchange_interval_ns_(get_exchange_interval_ns(station.plant)), trace_(trace) {}

  /// Takes consecutive rows.
  void add_row(TimeNs time_ns, const MachineObservation& previous, const MachineObservation& row) {
    // A swing changes the steps of successive exchanges gradually.
    constexpr double kMinStepRatio = 4;
    trace_.interval_rows.resize((time_ns - station_.window.start_ns) / kWidthIntervalNs + 1, row);
    trace_.interval_rows.back() = row;
    if (time_ns % exchange_interval_ns_ >= station_.cycle_ns) return;
    const double step_pu =
        compute_switching_size_pu(row.voltage_pu - previous.voltage_pu, row.active_power_pu - previous.active_power_pu);
    if (step_pu >= std::max(kMinCausePu, kMinStepRatio * std::exchange(last_step_pu_, step_pu)))
      trace_.exchange_steps_ns.push_back(time_ns);
  }

 private:
  const StationEvidence& station_;
  TimeNs exchange_interval_ns_;
  MachineTrace& trace_;
  double last_step_pu_ = 0;
};

void add_plugin_failure(TimeNs time_ns, const MachineObservation& row, MachineTrace& trace) {
  if (row.twin_stopped != 0) trace.twin_stop_ns = std::min(trace.twin_stop_ns, time_ns);
  const auto failure = static_cast<PluginFailure>(row.twin_plugin_failure);
  if (std::exchange(trace.plugin_failure, failure) != failure) trace.plugin_failure_ns = time_ns;
}

}  // namespace

void SetpointCollector::add_setpoint(TimeNs time_ns, const Setpoint& setpoint) {
  last_version_ = setpoint.version;
  SetpointChange& first = first_firings_.try_emplace(setpoint.version, time_ns, setpoint).first->second;
  first.time_ns = std::min(first.time_ns, time_ns);
}

void SetpointCollector::add_earlier_setpoint(const UnitEvidence& evidence) {
  const TraceState* const earlier = find_trace_state(evidence.station, evidence.unit);
  if (earlier == nullptr || earlier->setpoint_ns >= evidence.station.window.start_ns) return;
  add_setpoint(
      earlier->setpoint_ns,
      {.version = earlier->setpoint_version, .value_pu = earlier->setpoint_pu, .mode = earlier->setpoint_mode});
}

std::vector<SetpointChange> SetpointCollector::list_changes(const UnitConfig& config) const {
  if (first_firings_.empty()) return {{0, {.value_pu = config.generator.setpoint_pu}}};
  std::vector<SetpointChange> changes;
  for (const auto& [version, change] : first_firings_) {
    while (!changes.empty() && changes.back().time_ns >= change.time_ns) changes.pop_back();
    changes.push_back(change);
  }
  return changes;
}

double compute_switching_size_pu(double voltage_change_pu, double power_change_pu) {
  return std::abs(voltage_change_pu) + kPowerWeight * std::abs(power_change_pu);
}

double compute_twin_deviation_pct(const MachineObservation& row, const PlantConfig& plant) {
  // One wrong sensor biases the median by a part of the noise, so no controller resolves a smaller distance.
  const double min_base_pu =
      std::clamp(100 * plant.sensor.noise_rms_pu / kMaxTwinDeviationPct, kMinBasePu, kLowestSetpointPu);
  const double base_pu = std::max(row.reference_pu, std::clamp(row.twin_voltage_pu, min_base_pu, kLowestSetpointPu));
  const double deviation_pct = 100 * std::abs(row.voltage_pu - row.twin_voltage_pu) / base_pu;
  return std::isnan(deviation_pct) ? std::numeric_limits<double>::infinity() : deviation_pct;
}

SetpointEnvelope make_setpoint_envelope(const UnitEvidence& evidence, const MachineTrace& trace) {
  const StationEvidence& station = evidence.station;
  const bool starts_settled = station.run.get_scenario().start == StartMode::kSteady && station.window.start_ns == 0;
  const VoltageState* const earlier = find_carried_voltage_state(evidence);
  return {station.plant.units[evidence.unit], evidence.cycle_ns, trace.setpoints, starts_settled,
          earlier != nullptr ? &earlier->envelope : nullptr};
}

MachineTrace read_machine_trace(const UnitEvidence& evidence, std::vector<SetpointChange> setpoints,
                                TimeNs in_service_ns) {
  const StationEvidence& station = evidence.station;
  MachineTrace trace{.setpoints = std::move(setpoints)};
  trace.widths_pu.resize(ceil_div(station.window.get_duration_ns(), kWidthIntervalNs));
  trace.own_widths_pu.resize(trace.widths_pu.size());
  SetpointEnvelope envelope = make_setpoint_envelope(evidence, trace);
  DisplacementTracker displacement(evidence, trace);
  GridSourceCursor grid(station.run.get_scenario());
  const bool has_twin_failures = station.run.has_twin_failures();
  const bool has_cascade_twin = station.run.get_scenario().station && !station.run.has_voltage_causes();
  std::optional<CascadeTracker> cascade;
  if (station.run.get_scenario().station) cascade.emplace(station, trace);
  Cycle next_cycle = evidence.find_next_cycle(station.window.start_ns);
  const auto throw_missing_row = [&] {
    throw EvidenceError("the history has no machines row for {} in cycle {}", get_unit_name(evidence.unit), next_cycle);
  };
  std::optional<MachineObservation> previous;
  visit_rows<MachineObservation>(station.history, evidence.unit, station.window, [&](TimeNs time_ns, const auto& row) {
    if (time_ns != evidence.get_cycle_start_ns(next_cycle)) throw_missing_row();
    ++next_cycle;
    const TimeInterval cycle{time_ns, time_ns + evidence.cycle_ns};
    if (!previous) previous = row;
    if (row.breaker_closed != previous->breaker_closed) trace.breaker_changes_ns.push_back(time_ns);
    const bool has_failed = detect_failure(cycle, *previous, row, grid.read_source(time_ns).speed_deviation_pu, trace);
    if (has_twin_failures
            ? row.twin_failed > previous->twin_failed
            : has_failed && compute_twin_deviation_pct(row, station.plant) <= kSharedFailureDeviationPct) {
      trace.twin_failures_ns.push_back(time_ns);
    }
    if (row.twin_stopped != 0 || row.twin_plugin_failure != 0) add_plugin_failure(time_ns, row, trace);
    if (row.remote_failed != 0) trace.remote_failure_times.add(cycle);
    if (row.remote_displaced != 0 ||
        (has_cascade_twin && compute_twin_deviation_pct(row, station.plant) > kMaxTwinDeviationPct))
      trace.remote_displacements.add({time_ns, time_ns + kSettlingNs});
    if (cascade) cascade->add_row(time_ns, *previous, row);
    previous = row;
    displacement.add_row(time_ns, row);
    if (time_ns < in_service_ns || row.trip_mask != 0) return;

    const EnvelopeSample sample = envelope.add_row(time_ns, row);
    if (sample.is_changing && sample.width_pu >= kMinCausePu) trace.large_setpoint_changes.add(cycle);
    if (row.breaker_closed == 0) return;
    const auto index = static_cast<std::size_t>((time_ns - station.window.start_ns) / kWidthIntervalNs);
    const auto width_pu = static_cast<float>(sample.width_pu);
    trace.widths_pu[index] = std::max(trace.widths_pu[index], width_pu);
    if (!is_joint(envelope.get_mode())) trace.own_widths_pu[index] = std::max(trace.own_widths_pu[index], width_pu);
  });
  if (next_cycle != evidence.find_next_cycle(station.window.end_ns)) throw_missing_row();
  displacement.finish_trace();
  // The last interval can end before the unit's phase of its first cycle.
  if (cascade && previous) trace.interval_rows.resize(trace.widths_pu.size(), *previous);
  // Without a twin, nothing shows when the effects of a fault have ended.
  for (const TimeInterval& interval : evidence.beyond_premise) {
    if (interval.end_ns > trace.twin_stop_ns)
      trace.displaced.add({std::max(interval.start_ns, trace.twin_stop_ns), kNever});
  }
  trace.failures = measure_failures(evidence, trace, find_failure_times(evidence, trace));
  trace.remote_failures = measure_failures(evidence, trace, trace.remote_failure_times);
  // Another station's failure moves the plant and the twin alike.
  if (!trace.failures.empty())
    trace.twin_lost_ns = std::min(trace.twin_lost_ns, trace.failures.front().interval.start_ns);
  if (!trace.twin_failures_ns.empty())
    trace.twin_lost_ns = std::min(trace.twin_lost_ns, trace.twin_failures_ns.front() - kFailureWindowNs);
  return trace;
}

}  // namespace peerex
