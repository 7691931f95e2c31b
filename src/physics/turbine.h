#pragma once

#include <optional>

#include "config/machine.h"

namespace peerex {

/// The rate at which a turbine reloads after its unit has synchronised.
inline constexpr double kLoadingRatePuS = 0.01;

/// HYGOV or IEEEG3: a governor with permanent and temporary droop, a gate servo, and an inelastic water column.
class HydroGovernor {
 public:
  /// Starts in steady state, and returns to this operating point after each synchronisation.
  HydroGovernor(const GovernorConfig& config, double power_pu, double speed_deviation_pu);

  /// Enters the steady state with this operating point, from which step() returns to the initial one.
  void settle_state(double power_pu, double speed_deviation_pu);
  /// Returns the mechanical power after `step_s`. With the breaker open the reference is rated speed at no load.
  double step(double speed_deviation_pu, bool is_breaker_closed, double step_s);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(reference_pu_, dispatch_pu_, filtered_error_pu_, desired_gate_pu_, gate_pu_, flow_pu_);
  }

 private:
  double step_ieeeg3(double speed_deviation_pu, bool is_breaker_closed, double step_s);

  GovernorConfig config_;
  /// The gate opening that the droop gives at rated speed, and its initial value.
  double reference_pu_ = 0, dispatch_pu_ = 0;
  /// In IEEEG3 the second is the gate behind the dashpot's lag, and the last is the gate behind the water's.
  double filtered_error_pu_ = 0, desired_gate_pu_ = 0, gate_pu_ = 0, flow_pu_ = 0;
};

/// Returns the gate opening at which the governor's turbine gives `power_pu` in steady state.
[[nodiscard]] double compute_steady_gate_pu(const GovernorConfig& config, double power_pu, double speed_deviation_pu);

/// Returns the electrical power at which a synchronised unit settles at `speed_deviation_pu`, if it started with
/// `initial_power_pu` at `initial_speed_deviation_pu`.
[[nodiscard]] double compute_steady_power_pu(const UnitConfig& unit, double initial_power_pu,
                                             double initial_speed_deviation_pu, double speed_deviation_pu);

/// A unit's prime mover: a HydroGovernor, or a constant output that only an overspeed or an open breaker changes.
class Turbine {
 public:
  /// Starts in steady state, and returns to this output after each synchronisation.
  Turbine(const UnitConfig& unit, double torque_pu, double speed_deviation_pu);

  [[nodiscard]] double get_torque_pu(double speed_deviation_pu) const {
    return is_output_power_ ? output_pu_ / (1 + speed_deviation_pu) : output_pu_;
  }

  void step(double speed_deviation_pu, bool is_breaker_closed, double step_s);
  /// Continues at no load, as after a synchronisation.
  void unload(double speed_deviation_pu);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(output_pu_, dispatch_pu_, governor_);
  }

 private:
  bool is_output_power_;
  double output_pu_;
  double dispatch_pu_;
  double gate_rate_pu_s_;
  std::optional<HydroGovernor> governor_;
};

}  // namespace peerex
