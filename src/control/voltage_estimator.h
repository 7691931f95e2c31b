#pragma once

#include "control/characteristics.h"

namespace peerex {

/// Two checks of a measured terminal voltage that do not depend on a voltage transformer or on each other.
/// The first is wrong while a bridge holds or does not fire, and the second while damper currents flow.
class VoltageEstimator {
 public:
  /// The division by a smaller command would amplify the noise of the field voltage.
  static constexpr double kMinCommand = 0.01;
  /// Below this voltage, the powers are too small to give the stator current.
  static constexpr double kMinVoltagePu = 0.05;

  explicit VoltageEstimator(const UnitConfig& unit);

  /// Returns the terminal voltage at which `command` gives the measured field voltage. Returns NaN if `command` is NaN
  /// or near 0, if commutations overlap, as in a near short circuit, while the field is being flashed, or
  /// if the bridges have an independent supply.
  [[nodiscard]] double estimate_voltage_pu(const Measurement& measurement, double command) const;

  /// Returns the field current that the machine needs for `voltage_pu` and the measured stator current, minus the
  /// measured field current. The stator current is power over voltage, in which a voltage transformer's error cancels.
  [[nodiscard]] double compute_field_residual_pu(const Measurement& measurement, double voltage_pu) const;

  /// Returns whether `voltage_pu` explains the field current much better than the measured voltage does.
  [[nodiscard]] bool is_better_voltage(const Measurement& measurement, double voltage_pu) const;

  [[nodiscard]] bool has_independent_supply() const { return has_independent_supply_; }

 private:
  bool has_independent_supply_;
  double kp_;
  double kc_;
  double flashing_end_pu_;
  GeneratorConfig generator_;
};

}  // namespace peerex
