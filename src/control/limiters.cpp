#include "control/limiters.h"

#include <algorithm>
#include <cmath>

#include "control/characteristics.h"

namespace peerex {
namespace {

constexpr std::size_t kFieldHeatIndex = 0;
constexpr std::size_t kStatorHeatIndex = 1;
constexpr std::size_t kActiveCurrentIndex = 2;
constexpr std::size_t kSpeedDeviationIndex = 3;

/// Time constant with which an overloaded winding's current returns to its continuous value.
constexpr double kRunbackTimeS = 1;
/// With the instantaneous active current, the stator-current limiter sustains rotor swings when under-excited.
constexpr double kActiveCurrentFilterS = 2;
/// Unfiltered, the speed's noise separates the commands of peers that hear different sensors, and prevents a rejoin.
constexpr double kSpeedFilterS = 0.02;
constexpr double kMinDivisorVoltagePu = 0.1;

constexpr double compute_square(double value) { return value * value; }

}  // namespace

double get_continuous_field_current_pu(const UnitConfig& unit) {
  if (unit.regulator.limiters.oel_limit_pu > 0) return unit.regulator.limiters.oel_limit_pu;
  constexpr double kRatedPowerFactor = 0.9;
  const std::complex<double> rated_power_pu(kRatedPowerFactor, std::sqrt(1 - compute_square(kRatedPowerFactor)));
  return 1.05 * solve_steady_state(unit.generator, 1, rated_power_pu).measurement.field_current_pu;
}

double ThermalLimit::step(double squared_current_pu, double cycle_s, double& heat_s) const {
  const double squared_continuous_pu = compute_square(continuous_pu);
  heat_s = std::clamp(heat_s + (squared_current_pu / squared_continuous_pu - 1) * cycle_s, 0.0, capacity_s);
  return squared_continuous_pu * (1 + (capacity_s - heat_s) / kRunbackTimeS);
}

Limiters::Limiters(const UnitConfig& unit, double cycle_s)
    : config_(unit.regulator.limiters),
      cycle_s_(cycle_s),
      field_current_gain_(unit.regulator.field_current_gain),
      reactive_current_gain_(unit.regulator.reactive_current_gain),
      field_limit_{get_continuous_field_current_pu(unit),
                   (compute_square(config_.oel_peak_ratio) - 1) * config_.oel_peak_time_s},
      stator_limit_{config_.scl_limit_pu, (compute_square(1.5) - 1) * config_.scl_time_s} {}

void Limiters::reset_state(const Measurement& measurement, State state) {
  state[kFieldHeatIndex] = state[kStatorHeatIndex] = 0;
  state[kSpeedDeviationIndex] = measurement.speed_deviation_pu;
  state[kActiveCurrentIndex] = measurement.active_power_pu / std::max(measurement.voltage_pu, kMinDivisorVoltagePu);
}

ControlError Limiters::step(const Measurement& measurement, double error_pu, State state) const {
  ControlError error{error_pu};
  if (!config_.enabled) return error;
  // A limiter that a later one overrides in the other direction stays in the mask: without it, the later one would
  // not act.
  std::uint8_t raising_mask = 0;
  const auto apply_minimum = [&](Limiter limiter, double bound_pu) {
    if (error.value_pu < bound_pu) error = {bound_pu, raising_mask = get_mask(limiter)};
  };
  const auto apply_maximum = [&](Limiter limiter, double bound_pu) {
    if (error.value_pu > bound_pu) error = {bound_pu, static_cast<std::uint8_t>(raising_mask | get_mask(limiter))};
  };

  // Where limits conflict, the one that is applied later wins.
  if (!std::isnan(measurement.voltage_pu)) {
    const double inverse_voltage = 1 / std::max(measurement.voltage_pu, kMinDivisorVoltagePu);
    double& active_pu = state[kActiveCurrentIndex];
    active_pu += (measurement.active_power_pu * inverse_voltage - active_pu) * (cycle_s_ / kActiveCurrentFilterS);
    const double squared_active_pu = compute_square(active_pu);
    const double reactive_pu = measurement.reactive_power_pu * inverse_voltage;
    const double squared_allowed_pu =
        stator_limit_.step(squared_active_pu + compute_square(reactive_pu), cycle_s_, state[kStatorHeatIndex]);
    const double max_reactive_pu =
        std::sqrt(std::max(squared_allowed_pu - squared_active_pu, compute_square(kReactiveDeadbandPu)));
    if (measurement.is_breaker_closed()) {
      apply_maximum(Limiter::kStatorCurrent, reactive_current_gain_ * (max_reactive_pu - reactive_pu));
      apply_minimum(Limiter::kStatorCurrent, reactive_current_gain_ * (-max_reactive_pu - reactive_pu));
      const double min_reactive_pu =
          measurement.voltage_pu *
          (config_.uel_q0_pu + (config_.uel_q1_pu - config_.uel_q0_pu) * std::abs(measurement.active_power_pu));
      apply_minimum(Limiter::kUnderExcitation, reactive_current_gain_ * (min_reactive_pu - reactive_pu));
    }
    double& speed_deviation_pu = state[kSpeedDeviationIndex];
    speed_deviation_pu += (measurement.speed_deviation_pu - speed_deviation_pu) * (cycle_s_ / kSpeedFilterS);
    // Overspeed does not raise the limit: it also protects the insulation.
    const double speed_pu = 1 + std::min(speed_deviation_pu, 0.0);
    apply_maximum(Limiter::kVoltsPerHertz, config_.vhz_limit_pu * speed_pu - measurement.voltage_pu);
  }
  const double thermal_limit_pu =
      std::sqrt(field_limit_.step(compute_square(measurement.field_current_pu), cycle_s_, state[kFieldHeatIndex]));
  const double max_field_current_pu = std::min(thermal_limit_pu, config_.oel_peak_ratio * field_limit_.continuous_pu);
  apply_maximum(Limiter::kOverExcitation, field_current_gain_ * (max_field_current_pu - measurement.field_current_pu));
  return error;
}

}  // namespace peerex
