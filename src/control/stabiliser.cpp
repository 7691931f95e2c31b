#include "control/stabiliser.h"

namespace peerex {
namespace {

constexpr int kSpeedStageIndex = 0;
constexpr int kPowerStageIndex = 3;
constexpr int kLeadLagStageIndex = 6;
constexpr int kRampStageIndex = 9;
constexpr double kPowerNoisePu = 0.005;

}  // namespace

Stabiliser::Stabiliser(const UnitConfig& unit, double cycle_s)
    : config_(unit.regulator.stabiliser),
      dispatch_pu_(unit.generator.active_power_pu),
      dispatch_tolerance_pu_(unit.generator.parameter_spread * dispatch_pu_ + kPowerNoisePu),
      stages_{FirstOrderFilter::make_washout(config_.tw1, cycle_s),
              FirstOrderFilter::make_washout(config_.tw2, cycle_s),
              FirstOrderFilter(0, config_.t6, cycle_s),
              FirstOrderFilter::make_washout(config_.tw3, cycle_s),
              FirstOrderFilter::make_washout(config_.tw4, cycle_s),
              FirstOrderFilter(0, config_.t7, cycle_s),
              FirstOrderFilter(config_.t1, config_.t2, cycle_s),
              FirstOrderFilter(config_.t3, config_.t4, cycle_s),
              FirstOrderFilter(config_.t10, config_.t11, cycle_s)} {
  if (config_.ks2 < 0) config_.ks2 = config_.t7 / (2 * unit.generator.h);
  for (int index = 0; index < config_.m * config_.n; ++index) {
    stages_.at(kRampStageIndex + index) = FirstOrderFilter(index < config_.n ? config_.t8 : 0, config_.t9, cycle_s);
  }
}

template <bool kIsReset>
double Stabiliser::run_stages(const Measurement& measurement, State state) const {
  const auto apply_stages = [&](double signal, int first_index, int stage_count) {
    for (int index = first_index; index < first_index + stage_count; ++index) {
      if constexpr (kIsReset) state[index] = signal;
      signal = stages_[index].step(signal, state[index]);
    }
    return signal;
  };
  const double speed =
      apply_stages(std::clamp(measurement.speed_deviation_pu, config_.vsi1_min, config_.vsi1_max), kSpeedStageIndex, 3);
  const double power =
      config_.ks2 *
      apply_stages(std::clamp(measurement.active_power_pu, config_.vsi2_min, config_.vsi2_max), kPowerStageIndex, 3);
  const double mechanical = apply_stages(speed + config_.ks3 * power, kRampStageIndex, config_.m * config_.n);
  return std::clamp(apply_stages(config_.ks1 * (mechanical - power), kLeadLagStageIndex, 3), config_.vst_min,
                    config_.vst_max);
}

void Stabiliser::reset_state(const Measurement& measurement, State state) const {
  // The filters need the mean power, of which one sample of a rotor swing says little (journal/regulator-state.md).
  const double mean_power_pu = measurement.is_breaker_closed()
                                   ? limit_rate(dispatch_pu_, measurement.active_power_pu, dispatch_tolerance_pu_)
                                   : measurement.active_power_pu;
  run_stages<true>({.active_power_pu = mean_power_pu}, state);
}

double Stabiliser::step(const Measurement& measurement, State state) const {
  if (!config_.enabled) return 0;
  if (measurement.is_breaker_closed()) return run_stages<false>(measurement, state);
  // The overspeed after a load rejection would hold the output at its upper limit.
  reset_state(measurement, state);
  return 0;
}

}  // namespace peerex
