#include "control/stabiliser.h"

#include <cmath>
#include <limits>

namespace peerex {
namespace {

constexpr int kSpeedStageIndex = 0;
constexpr int kPowerStageIndex = 3;
constexpr int kLeadLagStageIndex = 6;
constexpr int kRampStageIndex = 9;
/// The fraction by which the ramp-tracking filter's time constants are reduced. A filter of the maximum order needs
/// this component for its last stage, and has no reduction.
constexpr int kLagReductionIndex = Stabiliser::kStateSize - 1;

constexpr double kPowerNoisePu = 0.005;
/// Above kFaultVoltagePu, a power below this fraction of the dispatch is taken as the turbine's, and not as a swing.
constexpr double kReloadingPowerRatio = 0.6;
constexpr double kFaultVoltagePu = 0.85;
/// After a restart, or a first start in a transient, t9 starts at one of the values below and grows by this many
/// seconds per second.
constexpr double kLagGrowthRatio = 0.04;
constexpr double kRestartLagS = 0.05;
/// A first start accepts less of the speed's noise. But a restart of the bridges too looks like one, and needs a short
/// lag.
constexpr double kFirstStartLagS = 0.1;
/// The distance from a steady state at which a first start halves t9.
constexpr double kHalvingImbalancePu = 0.005;

}  // namespace

Stabiliser::Stabiliser(const StabiliserConfig& config, const GeneratorConfig& generator, double cycle_s)
    : is_enabled_(config.enabled),
      ramp_lead_count_(config.n),
      ramp_stage_count_(config.m * config.n),
      single_input_(SingleInputStabiliser::create(config, cycle_s)),
      ks1_(config.ks1),
      ks2_(config.ks2 < 0 ? config.t7 / (2 * generator.h) : config.ks2),
      ks3_(config.ks3),
      speed_bounds_{config.vsi1_min, config.vsi1_max},
      power_bounds_{config.vsi2_min, config.vsi2_max},
      output_bounds_{config.vst_min, config.vst_max},
      dispatch_pu_(generator.active_power_pu),
      dispatch_tolerance_pu_(generator.parameter_spread * dispatch_pu_ + kPowerNoisePu),
      stages_{FirstOrderFilter::make_washout(config.tw1, cycle_s),
              FirstOrderFilter::make_washout(config.tw2, cycle_s),
              FirstOrderFilter(0, config.t6, cycle_s),
              FirstOrderFilter::make_washout(config.tw3, cycle_s),
              FirstOrderFilter::make_washout(config.tw4, cycle_s),
              FirstOrderFilter(0, config.t7, cycle_s),
              FirstOrderFilter(config.t1, config.t2, cycle_s),
              FirstOrderFilter(config.t3, config.t4, cycle_s),
              FirstOrderFilter(config.t10, config.t11, cycle_s)},
      t8_(config.t8),
      t9_(config.t9),
      cycle_s_(cycle_s),
      ramp_stages_(make_ramp_stages(1)) {
  const bool is_pss2a = config.model == StabiliserModel::kPss2a;
  if (is_pss2a) {
    speed_bounds_ = power_bounds_ = {std::numeric_limits<double>::lowest(), std::numeric_limits<double>::max()};
    stages_.back() = {};
  }
  const std::array lags_s{config.tw1, config.tw2, config.t6,
                          config.tw3, config.tw4, config.t7,
                          config.t2,  config.t4,  is_pss2a ? 0 : config.t11};
  for (std::size_t index = 0; index < lags_s.size(); ++index) stage_mask_ |= lags_s[index] > 0 ? 1U << index : 0;
}

void Stabiliser::expect_varying_frequency(double initial_speed_deviation_pu, bool has_governor) {
  does_frequency_vary_ = true;
  does_power_vary_ = has_governor;
  initial_speed_deviation_pu_ = initial_speed_deviation_pu;
}

bool Stabiliser::uses_component(std::size_t index) const {
  if (!is_enabled_) return false;
  if (single_input_) return index < single_input_->get_state_size();
  if (index < kRampStageIndex) return (stage_mask_ >> index & 1U) != 0;
  return index - kRampStageIndex < ramp_stage_count_ || (index == kLagReductionIndex && can_reduce_lag());
}

Stabiliser::RampStages Stabiliser::make_ramp_stages(double time_ratio) const {
  return {{t8_ * time_ratio, t9_ * time_ratio, cycle_s_}, {0, t9_ * time_ratio, cycle_s_}};
}

bool Stabiliser::can_reduce_lag() const { return ramp_stage_count_ < kMaxRampFilterOrder && t9_ > kRestartLagS; }

Stabiliser::RampStages Stabiliser::advance_ramp_stages(State state) const {
  double& reduction = state[kLagReductionIndex];
  if (reduction <= 0 || !can_reduce_lag()) return ramp_stages_;
  reduction = std::clamp(reduction - kLagGrowthRatio * cycle_s_ / t9_, 0.0, 1 - kRestartLagS / t9_);
  return make_ramp_stages(1 - reduction);
}

template <bool kIsReset>
double Stabiliser::run_stages(const Measurement& measurement, State state) const {
  const auto apply_filter = [&](double signal, const FirstOrderFilter& filter, int index) {
    if constexpr (kIsReset) state[index] = signal;
    return filter.step(signal, state[index]);
  };
  const auto apply_three_stages = [&](double signal, int first_index) {
    for (int index = first_index; index < first_index + 3; ++index)
      signal = apply_filter(signal, stages_[index], index);
    return signal;
  };
  const double speed = apply_three_stages(speed_bounds_.clamp_value(measurement.speed_deviation_pu), kSpeedStageIndex);
  const double power =
      ks2_ * apply_three_stages(power_bounds_.clamp_value(measurement.active_power_pu), kPowerStageIndex);
  double mechanical = speed + ks3_ * power;
  const auto [lead, lag] = advance_ramp_stages(state);
  for (int stage = 0; stage < ramp_stage_count_; ++stage) {
    mechanical = apply_filter(mechanical, stage < ramp_lead_count_ ? lead : lag, kRampStageIndex + stage);
  }
  return output_bounds_.clamp_value(apply_three_stages(ks1_ * (mechanical - power), kLeadLagStageIndex));
}

void Stabiliser::reset_state(const Measurement& measurement, State state, bool is_restart) const {
  const bool is_speed_unknown = is_restart && does_frequency_vary_ && measurement.is_breaker_closed();
  settle_state(measurement, is_speed_unknown ? measurement.speed_deviation_pu : initial_speed_deviation_pu_, state,
               is_restart);
}

void Stabiliser::settle_state(const Measurement& measurement, double speed_deviation_pu, State state,
                              bool is_restart) const {
  // The filters need the mean power, of which one sample of a rotor swing says little (journal/regulator-state.md).
  const bool is_reloading =
      measurement.voltage_pu > kFaultVoltagePu && measurement.active_power_pu < kReloadingPowerRatio * dispatch_pu_;
  const double mean_power_pu = measurement.is_breaker_closed() && !is_reloading && !(is_restart && does_power_vary_)
                                   ? limit_rate(dispatch_pu_, measurement.active_power_pu, dispatch_tolerance_pu_)
                                   : measurement.active_power_pu;
  const Measurement steady{
      .voltage_pu = measurement.voltage_pu, .active_power_pu = mean_power_pu, .speed_deviation_pu = speed_deviation_pu};
  if (single_input_) return single_input_->reset_state(steady, state);
  run_stages<true>(steady, state);
  if (!can_reduce_lag()) return;
  // The errors of that power and speed look like a change of turbine power, which reaches the output until the
  // ramp-tracking filter has followed it (journal/stateless-restart.md).
  const double imbalance_pu = std::abs(measurement.field_voltage_pu - measurement.field_current_pu) +
                              std::abs(measurement.active_power_pu - mean_power_pu);
  const double first_start_reduction =
      std::min(imbalance_pu / (imbalance_pu + kHalvingImbalancePu), std::max(1 - kFirstStartLagS / t9_, 0.0));
  // A restart does not rely on imbalance_pu, which passes through 0 in a small rotor swing.
  const double reduction = is_restart ? 1 - kRestartLagS / t9_ : first_start_reduction;
  state[kLagReductionIndex] = measurement.is_breaker_closed() ? reduction : 0;
}

double Stabiliser::step(const Measurement& measurement, State state) const {
  if (!is_enabled_) return 0;
  if (measurement.is_breaker_closed())
    return single_input_ ? single_input_->step(measurement, state) : run_stages<false>(measurement, state);
  // The overspeed after a load rejection would hold the output at its upper limit. The washout keeps the grid's last
  // frequency, which the rotor has again when the breaker closes.
  const bool has_grid_speed = does_frequency_vary_ && !single_input_ && uses_component(kSpeedStageIndex);
  settle_state(measurement, has_grid_speed ? state[kSpeedStageIndex] : initial_speed_deviation_pu_, state, false);
  return 0;
}

}  // namespace peerex
