#include <optional>

#include "checker/limits.h"
#include "checker/promises.h"

namespace peerex {
namespace {

constexpr Clause kOutOfBand{"out_of_band"};

constexpr double kMaxErrorPct = 1;
constexpr double kMinTwinErrorPct = 0.8;
constexpr double kMaxExcusedDeviationPct = 0.2;
/// 0.5%, less the rounding error of a step such as 1.0 to 1.005.
constexpr double kMinReferenceStepPct = 0.5 - 1e-9;
/// Soft start and de-excitation take the reference to 0, where a relative error has no meaning. Below the lowest
/// configurable setpoint, a difference is therefore relative to the expected value, limited to this range.
constexpr double kMinBasePu = 0.1;
constexpr double kLowestSetpointPu = 0.5;
/// A breach of the premise has displaced the voltage if that misses its design target, the distance from the twin, by
/// kOnsetNs after the breach.
constexpr double kTargetDeviationPct = 0.05;
constexpr TimeNs kOnsetNs = kSecond;
/// A unit that lost time on a rate-limited ramp cannot catch up before the ramp ends. This bounds that excuse.
constexpr TimeNs kMaxDisplacementNs = 60 * kSecond;
/// A reference that moves this fast in this many consecutive cycles is on a ramp.
constexpr double kMinRampPuS = 0.0009;
constexpr Cycle kMinRampCycleCount = 100;

/// NaN counts as an infinite difference.
double compute_difference_pct(double value_pu, double expected_pu, double reference_pu) {
  const double base_pu = std::max(reference_pu, std::clamp(expected_pu, kMinBasePu, kLowestSetpointPu));
  const double difference_pct = 100 * std::abs(value_pu - expected_pu) / base_pu;
  return std::isnan(difference_pct) ? std::numeric_limits<double>::infinity() : difference_pct;
}

bool is_step(double from_pu, double to_pu) {
  return compute_difference_pct(to_pu, from_pu, std::min(from_pu, 1.0)) >= kMinReferenceStepPct;
}

IntervalSet find_grid_transients(const StationEvidence& station) {
  std::vector<EventSpan> spans;
  std::ranges::copy_if(station.faults.get_spans(), std::back_inserter(spans),
                       [](const EventSpan& span) { return is_grid_event(span.event->type); });
  if (const std::optional<CascadeStation>& cascade = station.run.get_scenario().station) {
    for (const Event& event : cascade->remote_events)
      spans.push_back({&event, {event.start_ns, event.start_ns + event.duration_ns}});
  }
  IntervalSet transients;
  for (const auto& [event, interval] : spans) {
    const EventType type = event->type;
    if (type == EventType::kGridFault) {
      transients.add({interval.start_ns, interval.end_ns + kSettlingNs});
    } else if (type == EventType::kGridVoltage || type == EventType::kLineTrip || type == EventType::kLoadRejection) {
      // The new state of the grid is no disturbance; only the changes to it and from it are.
      for (const TimeNs change_ns : {interval.start_ns, interval.end_ns}) {
        transients.add({change_ns, change_ns + from_ms(event->ramp_ms) + kSettlingNs});
      }
    }
  }
  return transients;
}

/// With a setpoint ramp, a step shows in the controllers' setpoints but not in reference_pu.
IntervalSet find_setpoint_transients(const UnitEvidence& evidence) {
  IntervalSet transients;
  for (const ControllerTrace& trace : evidence.controllers) {
    for (std::size_t index = 1; index < trace.driving_spans.size(); ++index) {
      const Setpoint& previous = trace.driving_spans[index - 1].setpoint;
      const DrivingSpan& span = trace.driving_spans[index];
      if (span.is_continuation && span.setpoint.mode == previous.mode &&
          is_step(previous.value_pu, span.setpoint.value_pu)) {
        transients.add({span.start_ns, span.start_ns + kSettlingNs});
      }
    }
  }
  return transients;
}

/// Returns when faults kept the unit beyond the premise.
IntervalSet find_control_losses(const UnitEvidence& evidence) {
  // Every node is unhealthy until it has booted, but a cold start is no fault.
  const TimeInterval first = evidence.beyond_premise.find_next(-kNever);
  const IntervalSet start_up = first.start_ns == -kNever
                                   ? IntervalSet{first} - (evidence.unable_to_start & IntervalSet{{0, kNever}})
                                   : IntervalSet{};
  return evidence.beyond_premise - start_up;
}

bool has_recent_loss(const IntervalSet& control_losses, TimeNs time_ns, TimeNs delay_ns) {
  return control_losses.overlaps({time_ns - delay_ns, time_ns + 1});
}

/// Returns when the protection tripped the unit if that was within kOnsetNs of `control_losses`, and otherwise kNever.
TimeNs find_trip_beyond_premise(const UnitEvidence& evidence, const IntervalSet& control_losses) {
  // A trip is permanent, so the row before a loss shows an earlier one.
  TimeNs trip_ns = kNever;
  for (const TimeInterval& interval :
       control_losses.widen(evidence.cycle_ns, kOnsetNs) & IntervalSet{evidence.station.window}) {
    visit_rows<MachineObservation>(evidence.station.history, evidence.unit, interval,
                                   [&](TimeNs time_ns, const MachineObservation& row) {
                                     if (row.trip_mask != 0) trip_ns = std::min(trip_ns, time_ns);
                                   });
  }
  return trip_ns != kNever && has_recent_loss(control_losses, trip_ns, kOnsetNs) ? trip_ns : kNever;
}

class RampDetector {
 public:
  explicit RampDetector(TimeNs cycle_ns) : min_change_pu_(kMinRampPuS * to_seconds(cycle_ns)) {}

  /// Takes consecutive rows. Returns whether the twin's reference is on a ramp.
  bool add_row(const MachineObservation& row) {
    const double change_pu = std::abs(row.twin_reference_pu - std::exchange(previous_pu_, row.twin_reference_pu));
    const bool is_moving = change_pu >= min_change_pu_ || (row.twin_limiter_mask & get_mask(Limiter::kSoftStart)) != 0;
    cycle_count_ = is_moving ? cycle_count_ + 1 : 0;
    return cycle_count_ >= kMinRampCycleCount;
  }

 private:
  double min_change_pu_;
  double previous_pu_ = 0;
  Cycle cycle_count_ = 0;
};

/// Follows whether a breach of the premise still explains the unit's distance from its twin: a machine has inertia.
class DisplacementTracker {
 public:
  explicit DisplacementTracker(const UnitEvidence& evidence)
      : control_losses_(find_control_losses(evidence)),
        limits_(control_losses_.widen(0, kMaxDisplacementNs)),
        ramp_(evidence.cycle_ns),
        explained_trip_ns_(find_trip_beyond_premise(evidence, control_losses_)) {}

  /// Returns the only times at which add_row() can return true for a unit that has not tripped.
  [[nodiscard]] const IntervalSet& get_limits() const { return limits_; }

  /// Takes the rows in time order. Returns whether a breach of the premise explains this one.
  bool add_row(TimeNs time_ns, const MachineObservation& row, double deviation_pct) {
    const auto follows_loss = [&](TimeNs delay_ns) { return has_recent_loss(control_losses_, time_ns, delay_ns); };
    if (time_ns >= explained_trip_ns_) return true;
    if (!limits_.contains(time_ns)) return false;
    const bool is_displaced = follows_loss(kOnsetNs) ? deviation_pct > kTargetDeviationPct
                                                     : deviation_pct > kMaxExcusedDeviationPct && time_ns < settled_ns_;
    // A swinging voltage passes through the twin's without having settled.
    if (is_displaced) settled_ns_ = time_ns + kSettlingNs;
    const bool is_in_time = follows_loss(kControlLossSettlingNs) || time_ns < last_ramp_ns_ + kSettlingNs;
    if (ramp_.add_row(row) && is_in_time) last_ramp_ns_ = time_ns;
    return follows_loss(0) || (is_in_time && time_ns < settled_ns_);
  }

 private:
  IntervalSet control_losses_;
  IntervalSet limits_;
  RampDetector ramp_;
  TimeNs explained_trip_ns_;
  TimeNs settled_ns_ = -kNever;
  TimeNs last_ramp_ns_ = -kNever;
};

class VoltageChecker {
 public:
  VoltageChecker(const UnitEvidence& evidence, std::span<const BusDisturbance> bus_disturbances,
                 UnitAssessment& assessment)
      : evidence_(evidence),
        unit_name_(get_unit_name(evidence.unit)),
        in_service_ns_(assessment.in_service_ns),
        grid_transients_(find_grid_transients(evidence.station)),
        setpoint_transients_(find_setpoint_transients(evidence)),
        displacement_(evidence),
        bus_disturbances_(bus_disturbances),
        metrics_(assessment.metrics),
        log_(evidence.station, evidence.unit, assessment.get_promise(Promise::kVoltage)),
        next_cycle_(evidence.find_next_cycle(evidence.station.window.start_ns)) {}

  void add_row(TimeNs time_ns, const MachineObservation& row) {
    if (time_ns != evidence_.get_cycle_start_ns(next_cycle_)) throw_missing_row();
    ++next_cycle_;
    if (previous_reference_pu_ && is_step(*previous_reference_pu_, row.reference_pu)) last_step_ns_ = time_ns;
    previous_reference_pu_ = row.reference_pu;
    if (time_ns < in_service_ns_) return;

    log_.add_checks(1);
    const double error_pct = compute_difference_pct(row.voltage_pu, row.reference_pu, row.reference_pu);
    const double deviation_pct = compute_difference_pct(row.voltage_pu, row.twin_voltage_pu, row.reference_pu);
    const auto get_name = [this] { return unit_name_; };
    raise_maximum(metrics_.max_voltage_error_pct, error_pct, time_ns, get_name);
    raise_maximum(metrics_.max_twin_deviation_pct, deviation_pct, time_ns, get_name);
    const bool is_displaced = displacement_.add_row(time_ns, row, deviation_pct);
    if (error_pct > kMaxErrorPct) judge_excursion(time_ns, row, error_pct, deviation_pct, is_displaced);
  }

  std::vector<Excursion> finish() && {
    if (next_cycle_ != evidence_.find_next_cycle(evidence_.station.window.end_ns)) throw_missing_row();
    return std::move(excursions_);
  }

 private:
  [[noreturn]] void throw_missing_row() const {
    throw EvidenceError("the history has no machines row for {} in cycle {}", unit_name_, next_cycle_);
  }

  [[nodiscard]] std::string_view find_cause(TimeNs time_ns, const MachineObservation& row) const {
    if (grid_transients_.contains(time_ns)) return "grid_event";
    if (time_ns < last_step_ns_ + kSettlingNs || setpoint_transients_.contains(time_ns)) return "reference_step";
    return row.twin_limiter_mask != 0 ? "limiter" : "";
  }

  void judge_excursion(TimeNs time_ns, const MachineObservation& row, double error_pct, double deviation_pct,
                       bool is_displaced) {
    const double twin_error_pct =
        compute_difference_pct(row.twin_voltage_pu, row.twin_reference_pu, row.twin_reference_pu);
    const std::string_view cause = find_cause(time_ns, row);
    const TimeNs end_ns = time_ns + evidence_.cycle_ns;
    if (twin_error_pct > kMinTwinErrorPct && deviation_pct <= kMaxExcusedDeviationPct && !cause.empty()) {
      if (excursions_.empty() || excursions_.back().end_ns != time_ns) {
        excursions_.push_back({.unit = evidence_.unit, .start_ns = time_ns, .cause = std::string(cause)});
      }
      Excursion& excursion = excursions_.back();
      excursion.end_ns = end_ns;
      excursion.max_error_pct = std::max(excursion.max_error_pct, error_pct);
      excursion.max_twin_deviation_pct = std::max(excursion.max_twin_deviation_pct, deviation_pct);
      return;
    }
    // The twin's bus is free of equipment faults, so they explain only a breach that the twin does not share.
    const bool has_twin_held = twin_error_pct <= kMaxErrorPct || !cause.empty();
    const auto source = std::ranges::find_if(bus_disturbances_, [&](const BusDisturbance& disturbance) {
      return disturbance.interval.contains(time_ns) && deviation_pct <= disturbance.max_deviation_pct;
    });
    const bool is_moved_by_own_faults = is_displaced && (has_twin_held || evidence_.beyond_premise.contains(time_ns));
    const bool is_moved_by_bus = !is_displaced && has_twin_held && source != bus_disturbances_.end();
    log_.add_breach(
        {kOutOfBand, kNoNode, {time_ns, end_ns}, is_moved_by_own_faults || is_moved_by_bus},
        "voltage_pu {:.4f} is {:.2f}% from reference_pu {:.4f} and {:.3f}% from the twin, whose own error is "
        "{:.2f}% (excusing cause: {}){}",
        row.voltage_pu, error_pct, row.reference_pu, deviation_pct, twin_error_pct, cause.empty() ? "none" : cause,
        is_moved_by_bus
            ? fmt::format("; {}, which was beyond its premise, moved the common bus", get_unit_name(source->unit))
            : "");
  }

  const UnitEvidence& evidence_;
  std::string unit_name_;
  TimeNs in_service_ns_;
  IntervalSet grid_transients_;
  IntervalSet setpoint_transients_;
  DisplacementTracker displacement_;
  std::span<const BusDisturbance> bus_disturbances_;
  CheckMetrics& metrics_;
  PromiseLog log_;
  Cycle next_cycle_;
  std::optional<double> previous_reference_pu_;
  TimeNs last_step_ns_ = -kNever;
  std::vector<Excursion> excursions_;
};

}  // namespace

std::vector<BusDisturbance> find_bus_disturbances(const UnitEvidence& evidence) {
  std::vector<BusDisturbance> disturbances;
  DisplacementTracker displacement(evidence);
  const auto add_row = [&](TimeNs time_ns, const MachineObservation& row) {
    const double deviation_pct = compute_difference_pct(row.voltage_pu, row.twin_voltage_pu, row.reference_pu);
    if (!displacement.add_row(time_ns, row, deviation_pct) || deviation_pct <= kMaxExcusedDeviationPct) return;
    if (disturbances.empty() || disturbances.back().interval.end_ns < time_ns)
      disturbances.push_back({evidence.unit, {time_ns, 0}});
    BusDisturbance& last = disturbances.back();
    last.interval.end_ns = time_ns + kOnsetNs;
    last.max_deviation_pct = std::max(last.max_deviation_pct, deviation_pct);
  };
  for (const TimeInterval& interval : displacement.get_limits())
    visit_rows<MachineObservation>(evidence.station.history, evidence.unit, interval, add_row);
  return disturbances;
}

bool has_tripped_beyond_premise(const UnitEvidence& evidence) {
  return find_trip_beyond_premise(evidence, find_control_losses(evidence)) != kNever;
}

bool is_voltage_settling(const UnitEvidence& evidence) {
  const StationEvidence& station = evidence.station;
  const TimeInterval recent{station.window.end_ns - kSettlingNs, station.window.end_ns};
  if (station.faults.get_equipment_faults().overlaps(recent)) return true;
  if (evidence.beyond_premise.overlaps({recent.end_ns - kControlLossSettlingNs, recent.end_ns})) return true;
  RampDetector ramp(evidence.cycle_ns);
  bool has_ramped = false;
  visit_rows<MachineObservation>(station.history, evidence.unit, recent,
                                 [&](TimeNs, const MachineObservation& row) { has_ramped |= ramp.add_row(row); });
  return has_ramped;
}

std::vector<Excursion> check_voltage(const UnitEvidence& evidence, std::span<const BusDisturbance> bus_disturbances,
                                     UnitAssessment& assessment) {
  VoltageChecker checker(evidence, bus_disturbances, assessment);
  visit_rows<MachineObservation>(evidence.station.history, evidence.unit, evidence.station.window,
                                 [&](TimeNs time_ns, const MachineObservation& row) {
                                   checker.add_row(time_ns, row);
                                   if (row.trip_mask == 0 || assessment.trip_mask != 0) return;
                                   assessment.trip_ns = time_ns;
                                   assessment.trip_mask = row.trip_mask;
                                 });
  return std::move(checker).finish();
}

}  // namespace peerex
