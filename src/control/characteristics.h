#pragma once

#include <cmath>
#include <complex>

#include "config/machine.h"
#include "core/signals.h"

// Static characteristics of a unit. The regulator derives settings from them, and the physics builds on them.

namespace peerex {

/// Commutations overlap once kc * field current exceeds this fraction of kp * terminal voltage.
inline constexpr double kMaxLinearLoadRatio = 0.433;

/// The quadratic open-circuit saturation curve through s10 and s12.
class Saturation {
 public:
  explicit Saturation(const GeneratorConfig& config);

  /// Returns the field current that `flux_pu` needs beyond the air-gap line.
  [[nodiscard]] double get_extra_current_pu(double flux_pu) const {
    const double excess_pu = std::abs(flux_pu) - knee_pu_;
    return excess_pu > 0 ? std::copysign(curvature_ * excess_pu * excess_pu, flux_pu) : 0;
  }

  /// Returns that current over `flux_pu`, which is not negative.
  [[nodiscard]] double get_factor(double flux_pu) const {
    return flux_pu > 0 ? get_extra_current_pu(flux_pu) / flux_pu : 0;
  }

 private:
  double knee_pu_ = 1;
  double curvature_ = 0;
};

/// Returns the rectifier's output at firing angle 0: supply_pu * FEX(load_pu / supply_pu).
/// supply_pu is kp * terminal voltage, and load_pu is kc * field current.
[[nodiscard]] inline double get_ceiling_voltage_pu(double supply_pu, double load_pu) {
  if (load_pu <= 0) return supply_pu;
  if (load_pu <= kMaxLinearLoadRatio * supply_pu) return supply_pu - kCommutationDropFactor * load_pu;
  if (load_pu <= 0.75 * supply_pu) return std::sqrt(0.75 * supply_pu * supply_pu - load_pu * load_pu);
  return load_pu <= supply_pu ? 1.732 * (supply_pu - load_pu) : 0;
}

/// Returns GENROU's ratio of the quadrature axis's saturation to the direct axis's.
[[nodiscard]] inline double get_saturation_ratio(const GeneratorConfig& config) {
  return (config.xq - config.xl) / (config.xd - config.xl);
}

/// A machine's steady state. Phasors are relative to the terminal voltage.
struct SteadyState {
  Measurement measurement;
  /// Unit phasor of the quadrature axis.
  std::complex<double> rotor;
  double direct_current_pu = 0;
  double quadrature_current_pu = 0;
  /// E'q.
  double field_flux_pu = 0;
  /// E''d.
  double quadrature_flux_pu = 0;
};

/// Requires voltage_pu > 0. `power_pu` is the generated P + jQ.
[[nodiscard]] SteadyState solve_steady_state(const GeneratorConfig& config, double voltage_pu,
                                             std::complex<double> power_pu);

}  // namespace peerex
