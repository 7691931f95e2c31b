#pragma once

#include <cstdint>
#include <span>

#include "config/machine.h"
#include "core/machine_observation.h"
#include "core/signals.h"

namespace peerex {

/// Excitation cannot reduce active current, so the stator-current limiter leaves this band around unity power factor.
inline constexpr double kReactiveDeadbandPu = 0.1;

/// Returns regulator.oel_limit_pu, or the default that 0 selects.
[[nodiscard]] double get_continuous_field_current_pu(const UnitConfig& unit);

/// The input of the PI controller, and the limiters and sequences that determined it.
struct ControlError {
  double value_pu = 0;
  std::uint8_t limiter_mask = 0;
};

/// An inverse-time limit: the integral of (current / continuous current)^2 - 1 may not exceed capacity_s.
struct ThermalLimit {
  double continuous_pu = 0;
  double capacity_s = 0;

  /// Advances `heat_s` by one cycle and returns the square of the allowed current, which falls continuously to
  /// continuous_pu as the capacity is used up.
  double step(double squared_current_pu, double cycle_s, double& heat_s) const;
};

/// Over-excitation, under-excitation, V/Hz and stator-current limiters.
///
/// Each converts its distance from its limit to an equivalent voltage error, which bounds the control error. The result
/// is continuous in the measurements, so noise cannot make peers, or plant and twin, take different paths.
class Limiters {
 public:
  static constexpr std::size_t kStateSize = 4;
  using State = std::span<double, kStateSize>;

  Limiters(const UnitConfig& unit, double cycle_s);

  /// Sets `state` to that of cold windings at the measured load. Requires a voltage that is not NaN.
  static void reset_state(const Measurement& measurement, State state);

  /// Advances `state` by one cycle and returns the bounded error. A NaN voltage leaves only the field-current limit.
  ControlError step(const Measurement& measurement, double error_pu, State state) const;

 private:
  LimiterConfig config_;
  double cycle_s_;
  double field_current_gain_;
  double reactive_current_gain_;
  ThermalLimit field_limit_;
  ThermalLimit stator_limit_;
};

}  // namespace peerex
