#pragma once

#include "control/characteristics.h"

namespace peerex {

/// Estimates the terminal voltage from the rotor's fluxes, which it integrates from the field voltage, the field
/// current and the stator current. Unlike VoltageEstimator, it holds in transients and beside faulty bridges, but it
/// needs the preceding cycles.
class FluxObserver {
 public:
  FluxObserver(const GeneratorConfig& generator, double cycle_s);

  /// Call it once in each cycle. A gain error that the voltage shares with the powers affects only the initial state.
  void update(const Measurement& measurement);
  /// Call it after update() with the range of the sensors' voltages if all agree. At a large rotor angle, the field
  /// current reveals little of the estimate's error.
  void compare_voltage(double min_voltage_pu, double max_voltage_pu);
  /// Makes the next update() start from a steady state.
  void reset() { voltage_pu_ = NAN; }

  /// NaN while the stator current is unknown.
  [[nodiscard]] double get_voltage_pu() const { return voltage_pu_; }
  [[nodiscard]] double get_uncertainty_pu() const { return uncertainty_pu_; }
  /// Returns whether `voltage_pu` is much nearer to the estimate than `other_pu`, even allowing for its uncertainty.
  [[nodiscard]] bool is_better_voltage(double voltage_pu, double other_pu) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(field_flux_pu_, direct_damper_flux_pu_, quadrature_flux_pu_, quadrature_damper_flux_pu_, voltage_pu_,
            residual_pu_, voltage_residual_pu_, spread_error_pu_, uncertainty_pu_, was_breaker_closed_);
  }

 private:
  /// The trapezoidal rule keeps a time constant below the cycle time stable.
  [[nodiscard]] double get_gain(double time_constant_s) const { return cycle_s_ / (time_constant_s + cycle_s_ / 2); }
  /// Assumes a steady state. `current_pu` is relative to the terminal voltage.
  void initialise_fluxes(double voltage_pu, std::complex<double> current_pu, double field_current_pu);
  /// Sets voltage_pu_ for rated speed, and then advances the fluxes by one cycle.
  void advance_fluxes(const Measurement& measurement, std::complex<double> current_pu);

  /// E'q, psi_kd, GENROU's E'd, and psi_kq, which in GENSAL is E''d.
  double field_flux_pu_ = 0, direct_damper_flux_pu_ = 0, quadrature_flux_pu_ = 0, quadrature_damper_flux_pu_ = 0;
  double voltage_pu_ = NAN;
  /// The measured field current minus the model's, low-pass filtered, and the same for the voltage.
  double residual_pu_ = 0, voltage_residual_pu_ = 0;
  /// The error of E'q if the true tdo_p is at the limit of parameter_spread.
  double spread_error_pu_ = 0;
  /// The decaying peak of these three.
  double uncertainty_pu_ = 0;
  bool was_breaker_closed_ = false;
  double cycle_s_;
  /// The shares of E'q and E'd in the subtransient flux.
  double direct_weight_, quadrature_weight_;
  Saturation saturation_;
  GeneratorConfig generator_;
};

}  // namespace peerex
