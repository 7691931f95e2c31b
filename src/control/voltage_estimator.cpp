#include "control/voltage_estimator.h"

#include <limits>

namespace peerex {
namespace {

constexpr double kMinFieldCurrentPu = 0.05;
/// The field current that the flashing source can cause, relative to flashing_end_pu.
constexpr double kFlashingCurrentRatio = 1.25;
/// With less difference between field voltage and current, the damper currents of an unloaded machine are negligible.
constexpr double kMaxSteadyForcingPu = 0.1;
constexpr double kMaxResidualRatio = 1.0 / 3;

}  // namespace

VoltageEstimator::VoltageEstimator(const UnitConfig& unit)
    : has_independent_supply_(unit.regulator.has_independent_supply()),
      kp_(unit.regulator.kp),
      kc_(unit.regulator.kc),
      flashing_end_pu_(unit.regulator.flashing_end_pu),
      generator_(unit.generator) {}

double VoltageEstimator::estimate_voltage_pu(const Measurement& measurement, double command) const {
  constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
  if (!(measurement.field_current_pu >= kMinFieldCurrentPu)) return kNan;
  if (!measurement.is_breaker_closed() && measurement.field_current_pu < kFlashingCurrentRatio * flashing_end_pu_) {
    // The flashing source may conduct. It keeps a machine whose voltage reads too low on the air-gap line for ever.
    const bool is_steady = std::abs(measurement.field_voltage_pu - measurement.field_current_pu) <= kMaxSteadyForcingPu;
    return is_steady ? measurement.field_current_pu * (1 + measurement.speed_deviation_pu) : kNan;
  }
  if (has_independent_supply_) return kNan;
  const double load_pu = kc_ * measurement.field_current_pu;
  const double supply_pu = measurement.field_voltage_pu / command + kCommutationDropFactor * load_pu;
  const bool is_valid =
      std::abs(command) >= kMinCommand && supply_pu >= std::max(load_pu / kMaxLinearLoadRatio, kp_ * kMinVoltagePu);
  return is_valid ? supply_pu / kp_ : kNan;
}

double VoltageEstimator::compute_field_residual_pu(const Measurement& measurement, double voltage_pu) const {
  if (voltage_pu < kMinVoltagePu) return -measurement.field_current_pu;
  std::complex<double> power_pu;
  if (!measurement.is_breaker_closed()) {
    voltage_pu /= 1 + measurement.speed_deviation_pu;
  } else if (measurement.voltage_pu >= kMinVoltagePu) {
    power_pu = std::complex(measurement.active_power_pu, measurement.reactive_power_pu) *
               (voltage_pu / measurement.voltage_pu);
  }
  return solve_steady_state(generator_, voltage_pu, power_pu).measurement.field_current_pu -
         measurement.field_current_pu;
}

bool VoltageEstimator::is_better_voltage(const Measurement& measurement, double voltage_pu) const {
  // The stator current is unknown, but a machine with field current and no voltage would have no supply either.
  if (measurement.voltage_pu < kMinVoltagePu) return voltage_pu >= 2 * kMinVoltagePu;
  return std::abs(compute_field_residual_pu(measurement, voltage_pu)) <
         kMaxResidualRatio * std::abs(compute_field_residual_pu(measurement, measurement.voltage_pu));
}

}  // namespace peerex
