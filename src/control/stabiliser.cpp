#include "control/stabiliser.h"

namespace peerex {
namespace {

constexpr int kSpeedStageIndex = 0;
constexpr int kPowerStageIndex = 3;
constexpr int kLeadLagStageIndex = 6;
constexpr int kRampStageIndex = 9;
constexpr double kPowerNoisePu = 0.005;

}  // namespace

Stabiliser::Stabiliser(const StabiliserConfig& config, const GeneratorConfig& generator, double cycle_s)
    : is_enabled_(config.enabled),
      ramp_lead_count_(config.n),
      ramp_stage_count_(config.m * config.n),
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
      ramp_lead_(config.t8, config.t9, cycle_s),
      ramp_lag_(0, config.t9, cycle_s) {}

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
  for (int stage = 0; stage < ramp_stage_count_; ++stage) {
    mechanical = apply_filter(mechanical, stage < ramp_lead_count_ ? ramp_lead_ : ramp_lag_, kRampStageIndex + stage);
  }
  return output_bounds_.clamp_value(apply_three_stages(ks1_ * (mechanical - power), kLeadLagStageIndex));
}

void Stabiliser::reset_state(const Measurement& measurement, State state) const {
  // The filters need the mean power, of which one sample of a rotor swing says little (journal/regulator-state.md).
  const double mean_power_pu = measurement.is_breaker_closed()
                                   ? limit_rate(dispatch_pu_, measurement.active_power_pu, dispatch_tolerance_pu_)
                                   : measurement.active_power_pu;
  run_stages<true>({.active_power_pu = mean_power_pu}, state);
}

double Stabiliser::step(const Measurement& measurement, State state) const {
  if (!is_enabled_) return 0;
  if (measurement.is_breaker_closed()) return run_stages<false>(measurement, state);
  // The overspeed after a load rejection would hold the output at its upper limit.
  reset_state(measurement, state);
  return 0;
}

}  // namespace peerex
