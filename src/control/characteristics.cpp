#include "control/characteristics.h"

#include <algorithm>
#include <numbers>

#include "core/portable_math.h"

namespace peerex {
namespace {

/// Bounds a self-excited exciter that does not saturate.
constexpr double kMaxExciterVoltagePu = 100;

}  // namespace

Saturation::Saturation(const GeneratorConfig& config) {
  if (config.s12 == 0) return;
  if (!config.has_exponential_saturation()) {
    fit_parabola(1, config.s10, 1.2, config.s12);
    return;
  }
  knee_pu_ = 0;
  curvature_ = config.s10;
  exponent_ = 1 + compute_logarithm(config.s12 / config.s10) / compute_logarithm(1.2);
}

Saturation::Saturation(const RotatingExciterConfig& config) {
  if (!config.has_saturation()) return;
  if (config.e1 < config.e2) {
    fit_parabola(config.e1, config.se1, config.e2, config.se2);
  } else {
    fit_parabola(config.e2, config.se2, config.e1, config.se1);
  }
}

void Saturation::fit_parabola(double first_pu, double first_factor, double second_pu, double second_factor) {
  const double ratio = std::sqrt(first_pu * first_factor / (second_pu * second_factor));
  knee_pu_ = (first_pu - second_pu * ratio) / (1 - ratio);
  curvature_ = second_pu * second_factor / ((second_pu - knee_pu_) * (second_pu - knee_pu_));
}

double Saturation::compute_power_law_pu(double flux_pu) const {
  // No machine has this flux. Beyond it the curve is linear, which keeps a search or an explicit step finite.
  constexpr double kMaxFluxPu = 1.6;
  const double limited_pu = std::min(flux_pu, kMaxFluxPu);
  return curvature_ * compute_exponential(exponent_ * compute_logarithm(limited_pu)) * (flux_pu / limited_pu);
}

RotatingExciter::RotatingExciter(const RegulatorConfig& config)
    : ke_(config.rotating.ke),
      te_(config.lead_lag.te),
      min_voltage_pu_(config.model == ExciterModel::kIeeet1 ? -kMaxExciterVoltagePu : 0),
      saturation_(config.rotating) {}

double RotatingExciter::step(double field_voltage_pu, double input_pu, double step_s) const {
  // The trapezoidal rule on the local slope is stable however deep the saturation is.
  constexpr double kDifferencePu = 0x1p-20;
  const double steady_input_pu = get_steady_input_pu(field_voltage_pu);
  const double slope = (get_steady_input_pu(field_voltage_pu + kDifferencePu) - steady_input_pu) / kDifferencePu;
  return correct_voltage_pu(field_voltage_pu, input_pu - steady_input_pu,
                            step_s / (1 + std::max(slope, 0.0) * step_s / (2 * te_)));
}

double RotatingExciter::correct_voltage_pu(double field_voltage_pu, double change_pu, double elapsed_s) const {
  return std::clamp(field_voltage_pu + change_pu * elapsed_s / te_, min_voltage_pu_, kMaxExciterVoltagePu);
}

SteadyState solve_steady_state(const GeneratorConfig& config, double voltage_pu, std::complex<double> power_pu) {
  const std::complex<double> current_pu = std::conj(power_pu) / voltage_pu;
  const Saturation saturation(config);
  const bool is_gensal = config.model == MachineModel::kGensal;
  // The other models saturate both axes by the subtransient flux, which the terminal's values give.
  const double factor = is_gensal ? 0
                                  : saturation.get_factor(std::sqrt(
                                        std::norm(voltage_pu + std::complex<double>(0, config.xd_pp) * current_pu)));
  const double xq =
      is_gensal ? config.xq : config.xd_pp + (config.xq - config.xd_pp) / (1 + factor * get_saturation_ratio(config));
  const std::complex<double> internal_voltage_pu = voltage_pu + std::complex<double>(0, xq) * current_pu;
  SteadyState state;
  state.rotor = internal_voltage_pu / std::sqrt(std::norm(internal_voltage_pu));
  const std::complex<double> rotor_current_pu = current_pu * std::conj(state.rotor);
  state.direct_current_pu = -rotor_current_pu.imag();
  state.quadrature_current_pu = rotor_current_pu.real();
  state.field_flux_pu = voltage_pu * state.rotor.real() + config.xd_p * state.direct_current_pu;
  state.quadrature_flux_pu = (xq - config.xd_pp) * state.quadrature_current_pu;
  const double extra_current_pu =
      is_gensal ? saturation.get_extra_current_pu(state.field_flux_pu)
                : factor * (state.field_flux_pu - (config.xd_p - config.xd_pp) * state.direct_current_pu);
  const double field_current_pu =
      state.field_flux_pu + extra_current_pu + (config.xd - config.xd_p) * state.direct_current_pu;
  state.measurement = {.voltage_pu = voltage_pu,
                       .active_power_pu = power_pu.real(),
                       .reactive_power_pu = power_pu.imag(),
                       .field_current_pu = field_current_pu,
                       .field_voltage_pu = field_current_pu,
                       .breaker_closed = config.breaker_closed ? 1.0 : 0.0};
  return state;
}

}  // namespace peerex
