#include "checker/limits.h"
#include "checker/promises.h"
#include "checker/voltage/carried_trace.h"
#include "checker/voltage/joint_control.h"
#include "checker/voltage/oscillation_detector.h"
#include "history/run_info.h"

namespace peerex {
namespace {

constexpr Clause kOutOfBand{"out_of_band"};
constexpr Clause kTwinDeviation{"twin_deviation"};
constexpr Clause kUndampedOscillation{kUndampedOscillationClause};
constexpr Clause kLimited{.name = kLimitedClause, .is_irreparable = true};
constexpr const char* kRemoteCauseText = "; faults in another station can have moved the grid";

/// The band, the damping and the twin.
constexpr int kChecksPerRow = 3;
constexpr double kMaxErrorPct = 1;
/// From peak to peak. Sensor noise causes swings of a tenth of these.
constexpr double kMinVoltageSwingPu = 0.002;
constexpr double kMinSpeedSwingPu = 0.0001;
/// The same for the field voltage, in which 1 pu gives the rated voltage at no load.
constexpr double kMinFieldVoltageSwingPu = 2;
/// The swing of the field voltage with which a regulator of a high gain answers a disturbance of 1 pu.
constexpr double kFieldVoltagePerVoltage = 400;
/// Below this part of the recent span of the voltage, the twin does not share a swing.
constexpr double kSteadyTwinSpanRatio = 0.25;
/// A unit must have settled in this last part of the run.
constexpr TimeNs kFinalIntervalNs = kSecond;
/// The first swing after a switching reaches its highest speed within this time.
constexpr TimeNs kSwingOnsetNs = 500 * kMillisecond;
/// Noise makes a limiter release its hold for single cycles.
constexpr TimeNs kLimiterGapNs = 100 * kMillisecond;
/// The field ceiling counts as a limit if the command stays on it for this long, which a limit cycle does not.
constexpr TimeNs kMinCeilingNs = 50 * kMillisecond;

/// The neighbours' setpoint changes add to a unit's own overshoot through the common bus. They excuse no unit at rest.
double compute_overshoot_pu(double width_pu, double neighbours_pu) {
  return kOvershootRatio * (width_pu + std::min(neighbours_pu, 2 * width_pu));
}

struct Limit {
  std::string_view description;
  /// On which sides of its setpoint the limit can hold a unit.
  bool holds_below = false;
  bool holds_above = false;
};

/// Those of find_limit_times(), and then the range.
constexpr std::array<Limit, kLimiterCount + 3> kLimits{{{"over_excitation limiter", true, false},
                                                        {"under_excitation limiter", false, true},
                                                        {"volts_per_hertz limiter", true, false},
                                                        {"stator_current limiter", true, true},
                                                        {"field ceiling", true, false},
                                                        {"field ceiling", false, true},
                                                        {"range of voltage setpoints", true, true}}};
constexpr std::size_t kSetpointRangeIndex = kLimits.size() - 1;

class VoltageChecker {
 public:
  VoltageChecker(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                 const JointControlFindings& joint_control, UnitAssessment& assessment, PromiseLog& log)
      : evidence_(evidence),
        disturbances_(disturbances),
        joint_control_(joint_control),
        trace_(disturbances.traces[evidence.unit]),
        unit_name_(get_unit_name(evidence.unit)),
        in_service_ns_(assessment.in_service_ns),
        envelope_(make_setpoint_envelope(evidence, trace_)),
        allowance_(evidence.station, disturbances, evidence.unit),
        limits_(find_limit_times(evidence, trace_.stateless, trace_.bridge_holds)),
        earlier_state_(find_carried_voltage_state(evidence)),
        earlier_trace_(find_trace_state(evidence.station, evidence.unit)),
        metrics_(assessment.metrics),
        voltage_limits_(assessment.voltage_limits),
        log_(log) {}

  void add_row(TimeNs time_ns, const MachineObservation& row) {
    if (earlier_state_ != nullptr && time_ns > earlier_state_->envelope.time_ns)
      state_ = *std::exchange(earlier_state_, nullptr);
    log_.set_muted(earlier_trace_ != nullptr && time_ns < earlier_trace_->end_ns);
    CheckMetrics& metrics = log_.is_muted() ? ignored_metrics_ : metrics_;
    const double grid_pu = allowance_.add_row(time_ns, row);
    if (time_ns < in_service_ns_) return;
    EnvelopeSample sample = envelope_.add_row(time_ns, row);
    if (!sample.has_own_setpoint)
      sample.voltage_error_pct = joint_control_.compute_error_pct(time_ns, row, evidence_.unit, envelope_.get_mode());
    const double deviation_pct = row.twin_stopped == 0 ? compute_twin_deviation_pct(row, evidence_.station.plant) : 0;
    const auto get_name = [this] { return unit_name_; };
    if (sample.voltage_error_pct)
      raise_maximum(metrics.max_voltage_error_pct, *sample.voltage_error_pct, time_ns, get_name);
    const auto is_displaced = [&](const MachineTrace& trace) { return trace.displaced.contains(time_ns); };
    if (row.twin_stopped != 0 && std::ranges::any_of(disturbances_.traces, is_displaced)) {
      // Only the twin shows how far such faults have moved the common bus, and for how long.
      add_voltage_limits(time_ns, row, sample, std::nan(""));
      return;
    }
    log_.add_checks(kChecksPerRow);
    if (row.twin_stopped == 0) raise_maximum(metrics.max_twin_deviation_pct, deviation_pct, time_ns, get_name);
    if (row.breaker_closed != 0)
      raise_maximum(metrics.max_speed_deviation_pct, 100 * std::abs(allowance_.get_slip_pu()), time_ns, get_name);
    const double neighbours_pu = disturbances_.get_neighbour_width_pu(evidence_.unit, time_ns);
    // A field-current regulator does not oppose a change of the bus voltage.
    const double allowance_pu =
        grid_pu + (sample.is_field_current_mode ? neighbours_pu + disturbances_.get_remote_change_pu(time_ns)
                                                : compute_overshoot_pu(sample.width_pu, neighbours_pu));
    add_voltage_limits(time_ns, row, sample, allowance_pu);
    if (row.trip_mask != 0) {
      // In a mode without a voltage setpoint, the worst error would otherwise hide that the voltage has collapsed.
      const double setpoint_pu = evidence_.station.plant.units[evidence_.unit].generator.setpoint_pu;
      if (!sample.voltage_error_pct)
        raise_maximum(metrics.max_voltage_error_pct, 100 * std::abs(row.voltage_pu / setpoint_pu - 1), time_ns,
                      get_name);
      return;
    }

    const TimeInterval cycle{time_ns, time_ns + evidence_.cycle_ns};
    const double excess_pu = sample.excess_pu - allowance_pu;
    log_.add_value("unexcused_error_pct", kMaxErrorPct + 100 * excess_pu, kMaxErrorPct);
    state_.below_setpoint.excess_pu *= sample.decay_factor;
    state_.above_setpoint.excess_pu *= sample.decay_factor;
    if (excess_pu > 0) {
      add_band_breach(cycle, sample, excess_pu, grid_pu, deviation_pct);
    } else if (sample.voltage_error_pct > kMaxErrorPct && is_excused(time_ns, sample)) {
      add_excursion(cycle, *sample.voltage_error_pct, deviation_pct, grid_pu >= sample.width_pu);
    }
    voltage_span_.add_value(row.voltage_pu, sample.decay_factor);
    twin_span_.add_value(row.twin_voltage_pu, sample.decay_factor);
    check_damping(cycle, row, grid_pu + sample.width_pu + neighbours_pu, update_runback_pu(sample.decay_factor),
                  deviation_pct);
    if (row.twin_stopped == 0 && !disturbances_.twin_diverged.contains(time_ns)) {
      const double unexcused_pct = std::max(deviation_pct - disturbances_.get_thermal_allowance_pct(time_ns), 0.0);
      log_.add_value("twin_deviation_pct", unexcused_pct, kMaxTwinDeviationPct);
      if (unexcused_pct > kMaxTwinDeviationPct) add_twin_breach(cycle, row, grid_pu, deviation_pct);
      if (deviation_pct <= kMaxTwinDeviationPct &&
          100 * std::abs(row.voltage_pu - row.twin_voltage_pu) / row.reference_pu > kMaxTwinDeviationPct)
        ++metrics.raised_base_count;
    }
    if (time_ns >= evidence_.station.window.end_ns - kFinalIntervalNs) check_settling(time_ns, row, sample);
  }

  [[nodiscard]] VoltageState get_state() const {
    VoltageState state = state_;
    state.envelope = envelope_.get_state();
    state.fault_gain_pu = allowance_.get_fault_gain_pu();
    return state;
  }

  [[nodiscard]] AllowanceState get_allowance_state() const { return allowance_.get_state(); }

  std::vector<Excursion> finish() && {
    if (unsettled_message_.empty()) check_final_swings();
    if (trace_.twin_stop_ns != kNever) {
      log_.add_open_question(fmt::format("{} by {:.0f} ms, and the distance from it is not judged after that",
                                         kTwinStoppedText, to_ms(trace_.twin_stop_ns)));
    } else if (disturbances_.has_unmeasured_switching) {
      log_.add_open_question(
          fmt::format("{}, because the load flow before it has no solution", kUnmeasuredSwitchingText));
    } else if (!unsettled_message_.empty()) {
      log_.add_open_question(unsettled_message_);
    }
    return std::move(excursions_);
  }

 private:
  [[nodiscard]] bool is_failing(TimeNs time_ns) const {
    return std::ranges::any_of(trace_.failures,
                               [&](const Episode& failure) { return failure.interval.contains(time_ns); });
  }

  /// Returns whether a grid event or a setpoint change excuses the error of a row within the envelope.
  [[nodiscard]] bool is_excused(TimeNs time_ns, const EnvelopeSample& sample) const {
    return !log_.is_muted() && !is_failing(time_ns) &&
           (sample.has_own_setpoint ||
            !(joint_control_.is_breached(evidence_.unit, time_ns) || trace_.displaced.contains(time_ns)));
  }

  /// Returns the end of a message about a difference from the twin, which is empty unless only noise can explain it.
  [[nodiscard]] std::string describe_noise(TimeNs time_ns) const {
    const StationEvidence& station = evidence_.station;
    const double noise_pu = station.plant.sensor.noise_rms_pu;
    if (noise_pu == 0 || station.run.get_info().runtime == "realtime" ||
        std::ranges::any_of(disturbances_.traces, &MachineTrace::has_missed_cycles) ||
        station.faults.get_equipment_faults().overlaps(
            {std::max(time_ns - kControlLossSettlingNs, in_service_ns_), time_ns + 1}))
      return {};
    return fmt::format(
        "; no equipment has failed, but the regulator amplifies sensor.noise_rms_pu = {}, which the twin lacks",
        noise_pu);
  }

  [[nodiscard]] std::string_view describe_bridge_hold(TimeNs time_ns) const {
    return trace_.bridge_holds.contains(time_ns) ? "; the bridges get no valid command in time, and hold an old one"
                                                 : "";
  }

  /// Returns the index in kLimits of a limit that acts, and that can hold the unit on its side of the setpoint.
  [[nodiscard]] std::optional<std::size_t> find_limit(TimeNs time_ns, const EnvelopeSample& sample, double grid_pu,
                                                      bool is_below) const {
    for (std::size_t index = 0; index < limits_.size(); ++index) {
      if ((is_below ? kLimits[index].holds_below : kLimits[index].holds_above) && limits_[index].contains(time_ns))
        return index;
    }
    // A grid event moves the voltage from a reference at the bound as far as from any other reference.
    return sample.setpoint_bound_distance_pu < grid_pu ? std::optional(kSetpointRangeIndex) : std::nullopt;
  }

  /// Returns nullopt unless faults beyond the premise explain a breach, and otherwise the end of its message.
  [[nodiscard]] std::optional<std::string> find_fault_cause(TimeNs time_ns, double deviation_pct) const {
    // Without orders a unit regulates its voltage by itself, so the faults of the gateways explain nothing.
    const bool is_holding = joint_control_.is_holding_without_order(evidence_.unit, time_ns);
    if (!is_holding && trace_.displaced.contains(time_ns)) return "";
    for (std::size_t unit = 0; unit < disturbances_.traces.size() && !is_holding; ++unit) {
      for (const auto& [interval, max_deviation_pct] : disturbances_.traces[unit].bus_displacements) {
        if (unit != evidence_.unit && interval.contains(time_ns) && deviation_pct <= max_deviation_pct)
          return fmt::format("; {}, which was beyond its premise, moved the common bus", get_unit_name(unit));
      }
    }
    return trace_.remote_displacements.contains(time_ns) ? std::optional(kRemoteCauseText) : std::nullopt;
  }

  void add_voltage_limits(TimeNs time_ns, const MachineObservation& row, const EnvelopeSample& sample,
                          double margin_pu) {
    constexpr double kResolutionPu = 1e-4;
    const auto [low_pu, high_pu] = envelope_.get_voltage_limits(row, sample);
    const double allowance_pu = row.trip_mask == 0 ? margin_pu : std::nan("");
    const VoltageLimits limits{time_ns, low_pu - allowance_pu, high_pu + allowance_pu};
    const auto is_near = [](double left_pu, double right_pu) {
      return std::abs(left_pu - right_pu) < kResolutionPu || (std::isnan(left_pu) && std::isnan(right_pu));
    };
    if (voltage_limits_.empty() || !is_near(limits.low_pu, voltage_limits_.back().low_pu) ||
        !is_near(limits.high_pu, voltage_limits_.back().high_pu)) {
      voltage_limits_.push_back(limits);
    }
  }

  void add_band_breach(TimeInterval cycle, const EnvelopeSample& sample, double excess_pu, double grid_pu,
                       double deviation_pct) {
    const RegulatedQuantity& quantity = sample.quantity;
    const std::optional<std::string> fault_cause = find_fault_cause(cycle.start_ns, deviation_pct);
    const bool is_below = quantity.value_pu < quantity.setpoint_pu;
    VoltageState::LimitedExcess& limited = is_below ? state_.below_setpoint : state_.above_setpoint;
    const std::optional<std::size_t> limit_index = find_limit(cycle.start_ns, sample, grid_pu, is_below);
    if (!fault_cause && std::isfinite(excess_pu) && limit_index)
      limited = {std::max(limited.excess_pu, excess_pu), *limit_index};
    if (!fault_cause && excess_pu <= limited.excess_pu) {
      log_.add_breach({kLimited, kNoNode, cycle, true}, "the {} holds the {} at {:.4f} pu; the {} is {:.4f} pu",
                      kLimits.at(limited.limit_index).description, quantity.name, quantity.value_pu,
                      sample.get_setpoint_name(), quantity.setpoint_pu);
      return;
    }
    log_.add_breach({kOutOfBand, kNoNode, cycle, fault_cause.has_value()},
                    "{} {:.4f} pu is further from the {} {:.4f} pu than the recent setpoint changes and grid "
                    "events explain{}{}{}",
                    quantity.name, quantity.value_pu, sample.get_setpoint_name(), quantity.setpoint_pu,
                    cycle.start_ns < trace_.twin_stop_ns
                        ? fmt::format("; the voltage is {:.3f}% from the twin's", deviation_pct)
                        : "",
                    describe_bridge_hold(cycle.start_ns), fault_cause.value_or(""));
  }

  void add_twin_breach(TimeInterval cycle, const MachineObservation& row, double grid_pu, double deviation_pct) {
    // Before history format version 4, the twin's grid had the other stations' twins instead of their plants.
    const bool is_remote = !evidence_.station.run.has_voltage_causes() && !trace_.remote_displacements.empty();
    // After a switching, the cycle in which the sensors first show it separates the plant from the twin too.
    const std::string noise = grid_pu < kMinCausePu ? describe_noise(cycle.start_ns) : "";
    log_.add_breach({kTwinDeviation, kNoNode, cycle, is_remote},
                    "voltage {:.4f} pu is {:.3f}% from the twin's {:.4f} pu; the limit is {}%{}", row.voltage_pu,
                    deviation_pct, row.twin_voltage_pu, kMaxTwinDeviationPct, is_remote ? kRemoteCauseText : noise);
  }

  void add_excursion(TimeInterval cycle, double error_pct, double deviation_pct, bool is_grid_event) {
    if (excursions_.empty() || excursions_.back().end_ns != cycle.start_ns) {
      excursions_.push_back({.unit = evidence_.unit,
                             .start_ns = cycle.start_ns,
                             .cause = is_grid_event ? "grid_event" : "reference_step"});
    }
    Excursion& excursion = excursions_.back();
    excursion.end_ns = cycle.end_ns;
    excursion.max_error_pct = std::max(excursion.max_error_pct, error_pct);
    excursion.max_twin_deviation_pct = std::max(excursion.max_twin_deviation_pct, deviation_pct);
  }

  /// Returns what is left of the changes of the limited excess. They move the load angle as a setpoint change does, and
  /// a constant excess does not.
  double update_runback_pu(double decay_factor) {
    const double limited_pu = state_.below_setpoint.excess_pu + state_.above_setpoint.excess_pu;
    lagged_limited_pu_ += (1 - decay_factor) * (limited_pu - lagged_limited_pu_);
    return std::abs(limited_pu - lagged_limited_pu_);
  }

  void check_damping(TimeInterval cycle, const MachineObservation& row, double allowance_pu, double runback_pu,
                     double deviation_pct) {
    const double max_speed_pu = kSpeedBandPu + kSpeedPerVoltage * (allowance_pu + runback_pu);
    const double slip_pu = allowance_.get_slip_pu();
    const bool is_too_fast = row.breaker_closed != 0 && !(std::abs(slip_pu) <= max_speed_pu);
    const std::optional<double> voltage_swing_pu =
        state_.voltage_oscillation.add_sample(cycle.start_ns, row.voltage_pu, kMinVoltageSwingPu + 2 * allowance_pu);
    const double speed_pu = row.breaker_closed != 0 ? slip_pu : 0;
    const std::optional<double> speed_swing_pu = state_.speed_oscillation.add_sample(
        cycle.start_ns, speed_pu, kMinSpeedSwingPu + 2 * kSpeedPerVoltage * allowance_pu);
    const std::optional<double> field_swing_pu = track_field_swings(cycle.start_ns, row.field_voltage_pu, allowance_pu);
    track_free_swings(cycle.start_ns, row.voltage_pu, speed_pu, allowance_pu);
    if ((!is_too_fast && !voltage_swing_pu && !speed_swing_pu && !field_swing_pu) || is_failing(cycle.start_ns)) return;
    const std::optional<std::string> fault_cause = find_fault_cause(cycle.start_ns, deviation_pct);
    // The swings of one oscillation form one violation.
    const bool is_continued = cycle.start_ns < last_swing_ns_ + OscillationDetector::kMaxSwingNs;
    const Breach breach{kUndampedOscillation,
                        kNoNode,
                        {is_continued ? last_swing_ns_ : cycle.start_ns, cycle.end_ns},
                        fault_cause.has_value()};
    last_swing_ns_ = cycle.start_ns;
    const bool is_twin_steady = twin_span_.get_span() < kSteadyTwinSpanRatio * voltage_span_.get_span();
    const std::string cause = fault_cause.value_or(is_twin_steady ? describe_noise(cycle.start_ns) : "");
    if (is_too_fast) {
      return log_.add_breach(breach,
                             "undamped oscillation: the speed is {:.3f}% from the grid's; its causes explain {:.3f}%{}",
                             100 * std::abs(slip_pu), 100 * max_speed_pu, cause);
    }
    const std::string swing = voltage_swing_pu ? fmt::format("voltage swings by {:.3f}%", 100 * *voltage_swing_pu)
                              : speed_swing_pu
                                  ? fmt::format("speed swings by {:.3f}%", 100 * *speed_swing_pu)
                                  : fmt::format("field voltage swings by {:.2f} pu", field_swing_pu.value_or(0));
    log_.add_breach(breach, "undamped oscillation: the {} and has not decayed in {} periods{}", swing,
                    OscillationDetector::kPeriodCount, cause);
  }

  /// Returns the last swing of an undamped series. A fluctuation or a profile of the grid excuses none that is twice as
  /// fast as its own.
  std::optional<double> track_field_swings(TimeNs time_ns, double field_voltage_pu, double allowance_pu) {
    const double min_swing_pu = kMinFieldVoltageSwingPu + kFieldVoltagePerVoltage * allowance_pu;
    const std::optional<double> swing_pu =
        state_.field_voltage_oscillation.add_sample(time_ns, field_voltage_pu, min_swing_pu);
    const std::optional<double> fast_swing_pu = fast_field_oscillation_.add_sample(
        time_ns, field_voltage_pu, min_swing_pu - kFieldVoltagePerVoltage * allowance_.get_fluctuation_part_pu(),
        allowance_.get_max_fast_swing_ns(time_ns));
    return swing_pu ? swing_pu : fast_swing_pu;
  }

  /// Once nothing disturbs the unit any more, its swings must decay, also those that the allowance still covers.
  void track_free_swings(TimeNs time_ns, double voltage_pu, double speed_pu, double allowance_pu) {
    if (allowance_pu >= std::exchange(previous_allowance_pu_, allowance_pu) && allowance_pu > kMinSpeedSwingPu) {
      free_voltage_oscillation_.clear_swings();
      free_speed_oscillation_.clear_swings();
    }
    free_voltage_oscillation_.add_sample(time_ns, voltage_pu, kMinVoltageSwingPu);
    free_speed_oscillation_.add_sample(time_ns, speed_pu, kMinSpeedSwingPu);
  }

  /// Describes an oscillation at the end of the run that check_damping() cannot judge yet.
  void check_final_swings() {
    for (const auto& [name, detector] : {std::pair("voltage", &state_.voltage_oscillation),
                                         {"voltage", &free_voltage_oscillation_},
                                         {"speed", &state_.speed_oscillation},
                                         {"speed", &free_speed_oscillation_}}) {
      if (const std::optional<double> swing_pu = detector->find_undecided_swing(evidence_.station.window.end_ns)) {
        unsettled_message_ =
            fmt::format("at the end the {} swings by {:.3f}%, and is not yet seen to decay", name, 100 * *swing_pu);
      }
    }
  }

  /// Describes the last unsettled row.
  void check_settling(TimeNs time_ns, const MachineObservation& row, const EnvelopeSample& sample) {
    const RegulatedQuantity& quantity = sample.quantity;
    if (std::abs(quantity.value_pu - quantity.setpoint_pu) > quantity.band_pu) {
      unsettled_message_ =
          fmt::format("at {:.0f} ms the {} is {:.4f} pu and the {} is {:.4f} pu", to_ms(time_ns), quantity.name,
                      quantity.value_pu, sample.get_setpoint_name(), quantity.setpoint_pu);
      is_quantity_unsettled_ = true;
    } else if (row.breaker_closed != 0 && std::abs(allowance_.get_slip_pu()) > kSpeedBandPu &&
               !is_quantity_unsettled_) {
      unsettled_message_ = fmt::format("at {:.0f} ms the rotor still swings by more than {}% of its speed",
                                       to_ms(time_ns), 100 * kSpeedBandPu);
    } else if (const TimeNs end_ns = evidence_.station.window.end_ns;
               row.breaker_closed != 0 && unsettled_message_.empty() && time_ns >= end_ns - evidence_.cycle_ns &&
               disturbances_.large_switchings.overlaps({end_ns - kSwingOnsetNs, time_ns + 1})) {
      unsettled_message_ = "the run ends before the rotor has answered the last switching in the grid";
    }
  }

  const UnitEvidence& evidence_;
  const StationDisturbances& disturbances_;
  const JointControlFindings& joint_control_;
  const MachineTrace& trace_;
  std::string unit_name_;
  TimeNs in_service_ns_;
  SetpointEnvelope envelope_;
  DisturbanceAllowance allowance_;
  /// get_state() fills in the members that envelope_ and allowance_ hold.
  VoltageState state_;
  OscillationDetector free_voltage_oscillation_;
  OscillationDetector free_speed_oscillation_;
  OscillationDetector fast_field_oscillation_;
  RecentSpan voltage_span_;
  RecentSpan twin_span_;
  double previous_allowance_pu_ = 0;
  /// Follows the sum of the limited excesses with the envelope's time constant.
  double lagged_limited_pu_ = 0;
  std::vector<IntervalSet> limits_;
  /// nullptr once it has replaced state_.
  const VoltageState* earlier_state_;
  const TraceState* earlier_trace_;
  CheckMetrics& metrics_;
  /// Receives the metrics of the rows that the previous check has judged.
  CheckMetrics ignored_metrics_;
  std::vector<VoltageLimits>& voltage_limits_;
  PromiseLog& log_;
  TimeNs last_swing_ns_ = -kNever;
  std::string unsettled_message_;
  bool is_quantity_unsettled_ = false;
  std::vector<Excursion> excursions_;
};

bool is_settling(const UnitEvidence& evidence, const StationDisturbances& disturbances) {
  const StationEvidence& station = evidence.station;
  const TimeInterval recent{station.window.end_ns - kSettlingNs, station.window.end_ns};
  return station.faults.get_equipment_faults().overlaps(recent) ||
         evidence.beyond_premise.overlaps({recent.end_ns - kControlLossSettlingNs, recent.end_ns}) ||
         disturbances.traces[evidence.unit].last_ramp_ns >= recent.start_ns ||
         disturbances.traces[evidence.unit].displaced.contains(recent.end_ns - 1) ||
         std::ranges::any_of(disturbances.traces, [&](const MachineTrace& trace) {
           return &trace != &disturbances.traces[evidence.unit] && trace.displaced.overlaps(recent);
         });
}

}  // namespace

std::vector<IntervalSet> find_limit_times(const UnitEvidence& evidence, const IntervalSet& stateless,
                                          const IntervalSet& bridge_holds) {
  // A controller whose commands reach no bridge runs into its limits, which then do not hold the machine.
  IntervalSet open_loop;
  for (const TimeInterval& hold : bridge_holds) {
    if (hold.get_duration_ns() >= kLimiterGapNs) open_loop.add(hold);
  }
  std::vector<IntervalSet> limits;
  for (std::size_t index = 0; index < kLimiterCount; ++index) {
    IntervalSet& times = limits.emplace_back();
    for (const ControllerTrace& trace : evidence.controllers)
      times |= (trace.limiting[index] - evidence.get_unhealthy(trace.node) - open_loop).widen(0, kLimiterGapNs);
  }
  for (const auto saturated : {&ControllerTrace::at_vrmax, &ControllerTrace::at_vrmin}) {
    IntervalSet& times = limits.emplace_back();
    for (const ControllerTrace& trace : evidence.controllers) {
      for (const TimeInterval& interval : trace.*saturated - evidence.get_unhealthy(trace.node) - open_loop) {
        if (interval.get_duration_ns() >= kMinCeilingNs)
          times.add({interval.start_ns, interval.end_ns + kLimiterGapNs});
      }
    }
  }
  // Before history format version 4, the volts_per_hertz limiter hid those that it overrode.
  if (!evidence.station.run.has_voltage_causes())
    limits[static_cast<std::size_t>(Limiter::kUnderExcitation)] |=
        limits[static_cast<std::size_t>(Limiter::kVoltsPerHertz)];
  const TimeNs first_row_ns = evidence.get_cycle_start_ns(evidence.find_next_cycle(evidence.station.window.start_ns));
  for (IntervalSet& times : limits) {
    // The machine's first row precedes the controllers' first, which shows the limit that acts on that sample.
    if (const TimeInterval first_cycle{first_row_ns, first_row_ns + evidence.cycle_ns}; times.overlaps(first_cycle))
      times.add(first_cycle);
    for (const TimeInterval& interruption : evidence.beyond_premise) {
      if (times.contains(interruption.start_ns))
        times.add({interruption.start_ns, interruption.end_ns + kLimiterGapNs});
    }
    // A regulator without state ramps from the values at which the limit had held the unit.
    for (const TimeInterval& loss : stateless) {
      if (times.contains(loss.start_ns)) times.add({loss.start_ns, loss.end_ns + kControlLossSettlingNs});
    }
  }
  return limits;
}

VoltageFindings check_voltage(const UnitEvidence& evidence, const StationDisturbances& disturbances,
                              const JointControlFindings& joint_control, UnitAssessment& assessment) {
  const MachineTrace& trace = disturbances.traces[evidence.unit];
  assessment.trip_ns = trace.trip_ns;
  assessment.trip_mask = trace.trip_mask;
  if (trace.plugin_failure != PluginFailure::kNone) {
    assessment.twin_plugin_failure =
        fmt::format("plug-in {} {}", evidence.station.plant.units[evidence.unit].regulator.plugin.string(),
                    describe_plugin_failure(trace.plugin_failure));
    assessment.twin_plugin_failure_ns = trace.plugin_failure_ns;
  }
  PromiseLog log(evidence.station, evidence.unit, assessment.get_promise(Promise::kVoltage));
  const bool has_explained_failure = check_machine_failures(evidence, disturbances, log);
  VoltageChecker checker(evidence, disturbances, joint_control, assessment, log);
  visit_rows<MachineObservation>(evidence.station.history, evidence.unit, evidence.station.window,
                                 [&](TimeNs time_ns, const MachineObservation& row) { checker.add_row(time_ns, row); });
  VoltageFindings findings{.has_explained_failure = has_explained_failure,
                           .final_state = checker.get_state(),
                           .final_allowance = checker.get_allowance_state()};
  findings.excursions = std::move(checker).finish();
  findings.is_settling = is_settling(evidence, disturbances);
  return findings;
}

}  // namespace peerex
