#include "control/flux_observer.h"

#include <algorithm>
#include <utility>

#include "control/voltage_estimator.h"

namespace peerex {
namespace {

constexpr double kMinVoltagePu = VoltageEstimator::kMinVoltagePu;
/// The time constant with which the residual of the field current corrects E'q.
constexpr double kCorrectionTimeS = 0.25;
/// Removes noise, and the error of a switching between two samples, from the uncertainty.
constexpr double kResidualFilterTimeS = 0.05;
/// Spans the residual's zero crossings while wrong fluxes converge.
constexpr double kUncertaintyDecayTimeS = 0.5;
/// The error of the voltage can grow after the last comparison.
constexpr double kVoltageResidualFactor = 4;
constexpr double kVoltageResidualDecayTimeS = 2;
constexpr double kMinDistanceRatio = 2;

}  // namespace

FluxObserver::FluxObserver(const GeneratorConfig& generator, double cycle_s)
    : cycle_s_(cycle_s),
      direct_weight_((generator.xd_pp - generator.xl) / (generator.xd_p - generator.xl)),
      quadrature_weight_(generator.model == MachineModel::kGenrou
                             ? (generator.xd_pp - generator.xl) / (generator.xq_p - generator.xl)
                             : 0),
      saturation_(generator),
      generator_(generator) {}

void FluxObserver::update(const Measurement& measurement) {
  const bool is_closed = measurement.is_breaker_closed();
  const bool has_synchronised = !std::exchange(was_breaker_closed_, is_closed) && is_closed;
  if (is_closed && !(measurement.voltage_pu >= kMinVoltagePu)) {
    voltage_pu_ = NAN;
    return;
  }
  const std::complex<double> current_pu =
      is_closed ? std::complex(measurement.active_power_pu, -measurement.reactive_power_pu) / measurement.voltage_pu
                : 0;
  const double speed_pu = is_closed ? 1 : 1 + measurement.speed_deviation_pu;
  if (has_synchronised || !std::isfinite(voltage_pu_)) {
    initialise_fluxes(std::max(measurement.voltage_pu / speed_pu, kMinVoltagePu), current_pu,
                      measurement.field_current_pu);
  }
  advance_fluxes(measurement, current_pu);
  voltage_pu_ *= speed_pu;
}

void FluxObserver::compare_voltage(double min_voltage_pu, double max_voltage_pu) {
  const double error_pu = std::clamp(voltage_pu_, min_voltage_pu, max_voltage_pu) - voltage_pu_;
  voltage_residual_pu_ += get_gain(kResidualFilterTimeS) * (error_pu - voltage_residual_pu_);
}

bool FluxObserver::is_better_voltage(double voltage_pu, double other_pu) const {
  return kMinDistanceRatio * std::abs(voltage_pu - voltage_pu_) + uncertainty_pu_ < std::abs(other_pu - voltage_pu_);
}

void FluxObserver::initialise_fluxes(double voltage_pu, std::complex<double> current_pu, double field_current_pu) {
  const SteadyState steady = solve_steady_state(generator_, voltage_pu, voltage_pu * std::conj(current_pu));
  field_flux_pu_ = steady.field_flux_pu;
  direct_damper_flux_pu_ = field_flux_pu_ - (generator_.xd_p - generator_.xl) * steady.direct_current_pu;
  quadrature_flux_pu_ = quadrature_damper_flux_pu_ = steady.quadrature_flux_pu;
  if (generator_.model == MachineModel::kGenrou) {
    quadrature_flux_pu_ -= (generator_.xq_p - generator_.xd_pp) * steady.quadrature_current_pu;
    quadrature_damper_flux_pu_ += (generator_.xd_pp - generator_.xl) * steady.quadrature_current_pu;
  }
  residual_pu_ = field_current_pu - steady.measurement.field_current_pu;
  voltage_residual_pu_ = spread_error_pu_ = uncertainty_pu_ = 0;
}

void FluxObserver::advance_fluxes(const Measurement& measurement, std::complex<double> current_pu) {
  const GeneratorConfig& machine = generator_;
  // E''q - j E''d, which is also the terminal voltage plus the drop across xd_pp.
  const std::complex flux_pu(std::lerp(direct_damper_flux_pu_, field_flux_pu_, direct_weight_),
                             -std::lerp(quadrature_damper_flux_pu_, quadrature_flux_pu_, quadrature_weight_));
  const double flux_norm = std::norm(flux_pu);
  const double active_drop_pu = machine.xd_pp * current_pu.real();
  const std::complex source_pu(std::sqrt(flux_norm - active_drop_pu * active_drop_pu), active_drop_pu);
  voltage_pu_ = source_pu.real() + machine.xd_pp * current_pu.imag();

  const std::complex<double> rotor_current_pu = current_pu * std::conj(source_pu) * flux_pu / flux_norm;
  const double direct_current_pu = -rotor_current_pu.imag();
  const double quadrature_current_pu = rotor_current_pu.real();
  const double direct_drive_pu =
      field_flux_pu_ - direct_damper_flux_pu_ - (machine.xd_p - machine.xl) * direct_current_pu;
  double saturation_current_pu = 0;
  double quadrature_drive_pu = -quadrature_damper_flux_pu_;
  if (machine.model == MachineModel::kGensal) {
    saturation_current_pu = saturation_.get_extra_current_pu(field_flux_pu_);
    quadrature_drive_pu += (machine.xq - machine.xd_pp) * quadrature_current_pu;
  } else {
    const std::complex<double> extra_current_pu = flux_pu * saturation_.get_factor(std::sqrt(flux_norm));
    saturation_current_pu = extra_current_pu.real();
    quadrature_drive_pu += quadrature_flux_pu_ + (machine.xq_p - machine.xl) * quadrature_current_pu;
    const double damper_current_pu = quadrature_drive_pu * (1 - quadrature_weight_) / (machine.xq_p - machine.xl);
    quadrature_flux_pu_ +=
        get_gain(machine.tqo_p) * ((machine.xq - machine.xq_p) * (quadrature_current_pu - damper_current_pu) +
                                   get_saturation_ratio(machine) * extra_current_pu.imag() - quadrature_flux_pu_);
  }
  const double damper_current_pu = direct_drive_pu * (1 - direct_weight_) / (machine.xd_p - machine.xl);
  const double residual_pu = measurement.field_current_pu - field_flux_pu_ - saturation_current_pu -
                             (machine.xd - machine.xd_p) * (direct_current_pu + damper_current_pu);

  const double flux_step_pu = get_gain(machine.tdo_p) * (measurement.field_voltage_pu - measurement.field_current_pu);
  field_flux_pu_ += flux_step_pu + get_gain(kCorrectionTimeS) * residual_pu;
  spread_error_pu_ += flux_step_pu * machine.parameter_spread / (1 - machine.parameter_spread) -
                      get_gain(kCorrectionTimeS) * spread_error_pu_;
  direct_damper_flux_pu_ += get_gain(machine.tdo_pp) * direct_drive_pu;
  quadrature_damper_flux_pu_ += get_gain(machine.tqo_pp) * quadrature_drive_pu;
  residual_pu_ += get_gain(kResidualFilterTimeS) * (residual_pu - residual_pu_);
  voltage_residual_pu_ *= 1 - get_gain(kVoltageResidualDecayTimeS);
  uncertainty_pu_ = std::max({std::abs(residual_pu_), std::abs(spread_error_pu_),
                              kVoltageResidualFactor * std::abs(voltage_residual_pu_),
                              uncertainty_pu_ * (1 - get_gain(kUncertaintyDecayTimeS))});
}

}  // namespace peerex
