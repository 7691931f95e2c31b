#include "control/characteristics.h"

namespace peerex {

Saturation::Saturation(const GeneratorConfig& config) {
  if (config.s12 == 0) return;
  const double ratio = std::sqrt(config.s10 / (1.2 * config.s12));
  knee_pu_ = (1 - 1.2 * ratio) / (1 - ratio);
  curvature_ = 1.2 * config.s12 / ((1.2 - knee_pu_) * (1.2 - knee_pu_));
}

SteadyState solve_steady_state(const GeneratorConfig& config, double voltage_pu, std::complex<double> power_pu) {
  const std::complex<double> current_pu = std::conj(power_pu) / voltage_pu;
  const Saturation saturation(config);
  const bool is_salient = config.model == MachineModel::kGensal;
  // GENROU saturates both axes by the subtransient flux, which the terminal's values give.
  const double factor = is_salient ? 0
                                   : saturation.get_factor(std::sqrt(
                                         std::norm(voltage_pu + std::complex<double>(0, config.xd_pp) * current_pu)));
  const double xq =
      is_salient ? config.xq : config.xd_pp + (config.xq - config.xd_pp) / (1 + factor * get_saturation_ratio(config));
  const std::complex<double> internal_voltage_pu = voltage_pu + std::complex<double>(0, xq) * current_pu;
  SteadyState state;
  state.rotor = internal_voltage_pu / std::sqrt(std::norm(internal_voltage_pu));
  const std::complex<double> rotor_current_pu = current_pu * std::conj(state.rotor);
  state.direct_current_pu = -rotor_current_pu.imag();
  state.quadrature_current_pu = rotor_current_pu.real();
  state.field_flux_pu = voltage_pu * state.rotor.real() + config.xd_p * state.direct_current_pu;
  state.quadrature_flux_pu = (xq - config.xd_pp) * state.quadrature_current_pu;
  const double extra_current_pu =
      is_salient ? saturation.get_extra_current_pu(state.field_flux_pu)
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
