#include "checker/voltage/joint_envelope.h"

#include <numbers>

#include "checker/limits.h"
#include "checker/promises.h"
#include "checker/voltage/station_targets.h"
#include "core/portable_math.h"

namespace peerex {
namespace {

constexpr double kBusVoltageBandPu = 0.002;
/// However slowly the loop follows a fluctuating source, a larger error leaves the verdict open.
constexpr double kMaxSettledBandRatio = 2.5;
/// A ramp may take twice its time.
constexpr double kMinRampRatio = 0.5;
/// Of the voltage behind a reference that reverses its ramp.
constexpr double kMaxLagS = 1;
constexpr double kIntervalS = to_seconds(kWidthIntervalNs);

double compute_interval_decay(double time_constant_s) { return compute_exponential(-kIntervalS / time_constant_s); }

/// How fast the units can remove an error: by a ramp, and then with a time constant.
struct Response {
  double ramp_pu_s = 0;
  double time_constant_s = HUGE_VAL;
};

/// The part of an error that its causes still explain. It never exceeds the error, so progress is never taken back.
class Excuse {
 public:
  /// `state` outlives the object.
  explicit Excuse(ExcuseState& state) : state_(state) {}

  /// Excuses any error in this interval and the next, whose means are partly from before the change.
  void restart() { state_.restart_count = 2; }

  /// A new target has changed the error by `change_pu`, and the voltage can lag its reference by `lag_pu`.
  void add_change(double change_pu, double lag_pu) {
    state_.value_pu = std::max(state_.value_pu + change_pu, 0.0);
    state_.overshoot_pu = std::max(state_.overshoot_pu, lag_pu);
  }

  /// Returns the limit of `error_pu` above the band. The excuse takes over what the decaying `transient_pu` causes.
  double update_limit_pu(double error_pu, double transient_pu, const Response& response) {
    const double decayed_pu = std::max(state_.value_pu * compute_interval_decay(kDecayTimeS + response.time_constant_s),
                                       state_.value_pu - kMinRampRatio * response.ramp_pu_s * kIntervalS);
    const double limit_pu = state_.restart_count > 0 ? error_pu : decayed_pu + transient_pu * kIntervalS / kDecayTimeS;
    state_.restart_count = std::max<std::int64_t>(state_.restart_count - 1, 0);
    state_.value_pu = std::min(limit_pu, error_pu);
    state_.overshoot_pu =
        std::max(state_.overshoot_pu * compute_interval_decay(kDecayTimeS), kOvershootRatio * state_.value_pu);
    return limit_pu + transient_pu + state_.overshoot_pu;
  }

 private:
  ExcuseState& state_;
};

/// Admittances and powers are in pu of the station's rating.
struct StationSums {
  std::optional<JointControlState> state;
  double connected_admittance_pu = 0;
  double free_admittance_pu = 0;
  double free_share = 0;
  double allowance_pu = 0;
  /// The admittances of the units that follow no order, times the changes of their voltages.
  double injection_change_pu = 0;
  /// The admittances of the free units, times their JointSample::own_width_pu.
  double pending_injection_pu = 0;
  /// The worst values of the free units.
  double own_width_pu = 0;
  double bus_gain_per_s = HUGE_VAL;
  double reactive_gain_per_s = HUGE_VAL;
  double ramp_pu_s = HUGE_VAL;
  double min_reactance_pu = HUGE_VAL;
  double max_reactance_pu = 0;
  double max_slope_pu = 0;
  /// A unit has entered or left joint control, or its breaker has operated.
  bool has_new_members = false;
  bool has_new_free_units = false;
};

class StationJudge {
 public:
  StationJudge(const StationEvidence& station, std::span<const std::vector<JointSample>> samples,
               std::span<const SetpointChange> targets, JointEnvelopeState& state)
      : station_(station),
        samples_(samples),
        targets_(targets),
        rating_ratios_(compute_rating_ratios(station.plant)),
        full_grid_admittance_pu_(sum_admittances_pu(station.plant.grid.lines)),
        state_(state) {}

  /// Takes consecutive intervals.
  JointInterval judge_interval(std::size_t index, bool is_displaced) {
    StationSums sums = sum_units(index, 0);
    if (sums.state && sums.state->free_unit_count == 0) {
      // An end of the range of setpoints holds no unit that the target takes away from it.
      sums = sum_units(index, sums.state->value_pu > sums.state->target_pu ? 1 : -1);
    }
    const JointInterval previous = std::exchange(last_, {.state = sums.state, .is_displaced = is_displaced});
    if (!sums.state) return last_;
    const JointControlState& state = *sums.state;
    const bool is_bus = state.mode == StationMode::kBusVoltage;
    const double grid_pu =
        sum_admittances_pu(list_lines_in_service(station_, get_sample_interval(station_, index).start_ns));
    const Response response = compute_response(sums, grid_pu);
    const double error_pu = std::abs(state.value_pu - state.target_pu);
    if (!previous.state || previous.state->mode != state.mode || sums.has_new_members ||
        (previous.is_displaced && !is_displaced)) {
      target_excuse_.restart();
      sharing_excuse_.restart();
    } else {
      const double previous_pu = previous.state->target_pu;
      target_excuse_.add_change(error_pu - std::abs(state.value_pu - previous_pu),
                                std::min(std::abs(state.target_pu - previous_pu), response.ramp_pu_s * kMaxLagS));
    }
    if (state.free_unit_count == 0) target_excuse_.restart();
    // While the target needs the whole ramp, nothing is left of that for the sharing.
    if (sums.has_new_free_units || error_pu / response.time_constant_s > kMinRampRatio * response.ramp_pu_s)
      sharing_excuse_.restart();

    state_.injection_pu = state_.injection_pu * compute_interval_decay(kDecayTimeS) +
                          sums.injection_change_pu / (grid_pu + sums.connected_admittance_pu);
    const double line_pu = get_highest_admittance_pu(grid_pu);
    const double remote_pu =
        samples_.front()[index].remote_change_pu * line_pu / (line_pu + sums.connected_admittance_pu);
    const double disturbance_pu = kBusPerTerminal * (sums.allowance_pu + state_.injection_pu + remote_pu);
    // A change of mode does not end the response to a unit's earlier setpoints, so it does not end their excuse.
    const double bus_change_pu = disturbance_pu + sums.pending_injection_pu / (grid_pu + sums.connected_admittance_pu);
    const double transient_pu = is_bus ? bus_change_pu + sums.max_slope_pu * state.spread_pu
                                       : full_grid_admittance_pu_ * bus_change_pu + state.spread_pu / 2;
    const double excused_pu = target_excuse_.update_limit_pu(error_pu, transient_pu, response);
    last_.band_pu = is_bus ? kBusVoltageBandPu : kLoadingBandPu;
    last_.max_error_pu = last_.band_pu + transient_pu;
    if (state.free_unit_count == 0) return last_;
    const double band_pu =
        std::max(last_.band_pu, last_.band_pu / 2 + compute_tracking_error_pu(sums, grid_pu, response));
    last_.max_error_pu = band_pu + excused_pu;
    last_.band_pu = std::min(band_pu, kMaxSettledBandRatio * last_.band_pu);
    const Response sharing{sums.ramp_pu_s / sums.max_reactance_pu, sums.max_reactance_pu / sums.reactive_gain_per_s};
    const double loading_change_pu = (disturbance_pu + sums.own_width_pu) / sums.min_reactance_pu;
    last_.max_spread_pu = kLoadingBandPu + sharing_excuse_.update_limit_pu(state.spread_pu, loading_change_pu, sharing);
    return last_;
  }

 private:
  /// The other stations of a cascade can hold the voltage at the end of the common line.
  [[nodiscard]] double get_highest_admittance_pu(double grid_pu) const {
    return station_.run.get_scenario().station ? grid_pu / (1 - station_.plant.grid.shared_ratio) : grid_pu;
  }

  /// `grid_pu` is the admittance of the lines in service.
  [[nodiscard]] Response compute_response(const StationSums& sums, double grid_pu) const {
    if (sums.state->free_unit_count == 0) return {};
    const double bus_per_reference =
        sums.free_admittance_pu / (get_highest_admittance_pu(grid_pu) + sums.connected_admittance_pu);
    const bool is_bus = sums.state->mode == StationMode::kBusVoltage;
    const double sensitivity = is_bus ? bus_per_reference : grid_pu * bus_per_reference;
    const double gain_per_s = is_bus ? sums.bus_gain_per_s : sums.reactive_gain_per_s / sums.free_share;
    return {sensitivity * sums.ramp_pu_s, 1 / (sensitivity * gain_per_s)};
  }

  /// Returns by how much the loop lags grid.fluctuation_pu, or the whole swing if that outruns the ramp.
  [[nodiscard]] double compute_tracking_error_pu(const StationSums& sums, double grid_pu,
                                                 const Response& response) const {
    const GridConfig& grid = station_.plant.grid;
    const double line_pu = get_highest_admittance_pu(grid_pu);
    const double amplitude_pu = grid.fluctuation_pu * line_pu *
                                (sums.state->mode == StationMode::kBusVoltage
                                     ? 1 / (line_pu + sums.free_admittance_pu)
                                     : sums.connected_admittance_pu / (line_pu + sums.connected_admittance_pu));
    const double rate_pu_s = amplitude_pu * 2 * std::numbers::pi / (grid.fluctuation_period_ms / 1e3);
    return rate_pu_s < response.ramp_pu_s ? std::min(rate_pu_s * response.time_constant_s, amplitude_pu)
                                          : 2 * amplitude_pu;
  }

  static double sum_admittances_pu(std::span<const LineConfig> lines) {
    double admittance_pu = 0;
    for (const LineConfig& line : lines) admittance_pu += 1 / std::hypot(line.r_pu, line.x_pu);
    return admittance_pu;
  }

  [[nodiscard]] StationSums sum_units(std::size_t index, int ignored_range_end) const {
    StationSums sums;
    JointControlState state;
    double bus_voltage_pu = 0;
    double reactive_power_pu = 0;
    double min_loading_pu = HUGE_VAL;
    double max_loading_pu = -HUGE_VAL;
    for (std::size_t unit = 0; unit < samples_.size(); ++unit) {
      const JointSample& sample = samples_[unit][index];
      const JointSample& previous = samples_[unit][index > 0 ? index - 1 : 0];
      const bool is_member = is_joint(sample.setpoint.mode);
      sums.has_new_members |=
          is_member != is_joint(previous.setpoint.mode) || sample.is_disconnected != previous.is_disconnected;
      sums.has_new_free_units |= sample.is_free(ignored_range_end) && !previous.is_free();
      if (sample.is_disconnected) continue;
      const RegulatorConfig& regulator = station_.plant.units[unit].regulator;
      const double reactance_pu = station_.plant.units[unit].generator.transformer_x_pu + regulator.droop_pu;
      const double share = rating_ratios_[unit] / static_cast<double>(samples_.size());
      bus_voltage_pu = sample.bus_voltage_pu;
      reactive_power_pu += share * sample.bus_reactive_power_pu;
      state.unit_count += is_member ? 1 : 0;
      sums.connected_admittance_pu += share / reactance_pu;
      sums.allowance_pu = std::max(sums.allowance_pu, sample.allowance_pu);
      if (!sample.is_free(ignored_range_end)) {
        if (!previous.is_disconnected)
          sums.injection_change_pu += share / reactance_pu * std::abs(sample.voltage_pu - previous.voltage_pu);
        continue;
      }
      ++state.free_unit_count;
      min_loading_pu = std::min(min_loading_pu, sample.reactive_power_pu);
      max_loading_pu = std::max(max_loading_pu, sample.reactive_power_pu);
      sums.free_admittance_pu += share / reactance_pu;
      sums.free_share += share;
      sums.pending_injection_pu += share / reactance_pu * sample.own_width_pu;
      sums.own_width_pu = std::max(sums.own_width_pu, sample.own_width_pu);
      sums.bus_gain_per_s = std::min(sums.bus_gain_per_s, regulator.bus_voltage_gain_per_s);
      sums.reactive_gain_per_s = std::min(sums.reactive_gain_per_s, regulator.reactive_power_gain_per_s);
      sums.ramp_pu_s =
          std::min({sums.ramp_pu_s, regulator.transfer_ramp_pu_s, kMaxJointStepPu / to_seconds(station_.cycle_ns)});
      sums.min_reactance_pu = std::min(sums.min_reactance_pu, reactance_pu);
      sums.max_reactance_pu = std::max(sums.max_reactance_pu, reactance_pu);
      sums.max_slope_pu =
          std::max(sums.max_slope_pu, regulator.reactive_power_gain_per_s / regulator.bus_voltage_gain_per_s);
    }
    if (state.unit_count == 0) return sums;
    const Setpoint target = find_station_target(targets_, get_sample_interval(station_, index).end_ns).setpoint;
    state.mode = get_station_mode(target.mode);
    state.target_pu = target.value_pu;
    state.value_pu = state.mode == StationMode::kBusVoltage ? bus_voltage_pu : reactive_power_pu;
    state.spread_pu = std::max(max_loading_pu - min_loading_pu, 0.0);
    sums.state = state;
    return sums;
  }

  const StationEvidence& station_;
  std::span<const std::vector<JointSample>> samples_;
  std::span<const SetpointChange> targets_;
  std::vector<double> rating_ratios_;
  double full_grid_admittance_pu_;
  JointInterval last_;
  JointEnvelopeState& state_;
  Excuse target_excuse_{state_.target_excuse};
  Excuse sharing_excuse_{state_.sharing_excuse};
};

}  // namespace

std::vector<JointInterval> compute_joint_envelope(const StationEvidence& station,
                                                  std::span<const std::vector<JointSample>> samples,
                                                  std::span<const SetpointChange> targets,
                                                  const IntervalSet& displacements, JointEnvelopeState& final_state) {
  JointEnvelopeState state;
  StationJudge judge(station, samples, targets, state);
  std::vector<JointInterval> intervals;
  intervals.reserve(samples.front().size());
  for (std::size_t index = 0; index < samples.front().size(); ++index) {
    const TimeInterval interval = get_sample_interval(station, index);
    intervals.push_back(judge.judge_interval(index, displacements.overlaps(interval)));
    if (is_earlier_sample(station, index) && !station.carried->joint_states.empty())
      state = station.carried->joint_states.front();
    if (interval.get_duration_ns() == kWidthIntervalNs) final_state = state;
  }
  const SetpointChange target = find_station_target(targets, station.window.end_ns);
  final_state.target_ns = target.time_ns;
  final_state.target = target.setpoint;
  return intervals;
}

}  // namespace peerex
