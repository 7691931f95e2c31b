#pragma once

#include <array>
#include <cmath>
#include <complex>
#include <cstdint>
#include <memory>
#include <optional>

#include "config/plant.h"
#include "control/characteristics.h"
#include "control/exciter.h"
#include "control/filter.h"
#include "control/flux_observer.h"
#include "control/joint_control.h"
#include "control/limiters.h"
#include "control/stabiliser.h"
#include "core/setpoint.h"
#include "core/signals.h"
#include "core/static_vector.h"
#include "core/time.h"

namespace peerex {

inline constexpr std::size_t kRegulatorStateSize = 6 + Limiters::kStateSize + Stabiliser::kStateSize;
inline constexpr std::size_t kIntegratorIndex = 0;
inline constexpr std::size_t kVoltageReferenceIndex = 3;

/// The regulator's whole memory. The component-wise median of several peers' states is a valid state.
using RegulatorState = std::array<double, kRegulatorStateSize>;

struct RegulatorOutput {
  /// cos(firing angle), in [vrmin, vrmax].
  double command = 0;
  /// One bit for each Limiter that acts; 0 in normal regulation.
  std::uint8_t limiter_mask = 0;
};

/// What a regulator without state knows of the time before its start.
struct StartContext {
  /// The step limiter continues from the measured voltage if this leaves room for an unfinished ramp.
  std::optional<Cycle> setpoint_age_cycles;
  /// The bridges hold a command, so an earlier state has been lost.
  bool is_restart = false;
  /// The stored voltage reference of a setpoint in the mode kHold.
  std::optional<double> held_reference_pu;
};

/// One unit's control law. It holds only constants, so equal arguments give bit-identical results on every peer.
class Regulator {
 public:
  /// Throws InputError if the exciter and the stabiliser need more than the state's components, or if the
  /// unit's plug-in is not loaded. The message of a plug-in's failure begins with `owner_name`.
  Regulator(const PlantConfig& plant, UnitId unit, std::string_view owner_name = {});
  /// For a unit outside a plant. Requires a regulator.bias_pu that is not negative, if the model uses it.
  Regulator(const UnitConfig& unit, double cycle_s, std::string_view owner_name = {});

  /// Returns the state that continues the measured operating point. Only for use when no peer has a state.
  [[nodiscard]] RegulatorState make_initial_state(const Measurement& measurement, const Setpoint& setpoint,
                                                  const StartContext& context = {}) const;

  /// Advances `state` by one cycle. A NaN voltage_pu means that all voltage measurement is lost, and selects
  /// field-current control; active and reactive power are then ignored.
  RegulatorOutput step(const Measurement& sample, const Setpoint& setpoint, RegulatorState& state) const;

  /// Call it after a step() on the grid that held the field current for lack of a voltage. Moves the held current if
  /// `estimate` shows that it is too low to keep the machine in step, or high enough for an overvoltage.
  void correct_held_current(const VoltageEstimate& estimate, RegulatorState& state) const;

  /// Returns the setpoint with which step() follows `order`. That is `setpoint` itself unless its mode is joint.
  /// Without an order, such a mode holds the voltage.
  [[nodiscard]] Setpoint apply_order(const Measurement& sample, const Setpoint& setpoint,
                                     const JointOrder* order) const {
    return order != nullptr && is_joint(setpoint.mode) ? convert_order(sample, *order) : setpoint;
  }
  /// Returns whether a limiter or the range of voltage setpoints has held the unit in the step that gave the arguments.
  [[nodiscard]] bool is_limited(std::uint8_t limiter_mask, const RegulatorState& state) const;

  /// Returns the control error of a machine with cold windings that is steady at `measurement`. It falls as the
  /// excitation rises, and is 0 in equilibrium.
  [[nodiscard]] double compute_steady_error(const Measurement& measurement, const Setpoint& setpoint) const;

  /// Returns the terminal voltage that the voltage reference asks for at the measured load; during soft start, the
  /// voltage at which it will end.
  [[nodiscard]] double get_target_voltage_pu(const Measurement& measurement, const Setpoint& setpoint,
                                             const RegulatorState& state) const;
  /// Returns the terminal voltage that, with droop compensation at the measured load, equals `reference_pu`.
  [[nodiscard]] double remove_compensation(const Measurement& measurement, double reference_pu) const;
  [[nodiscard]] const RegulatorSettings& get_config() const { return config_; }

 private:
  [[nodiscard]] Setpoint convert_order(const Measurement& sample, const JointOrder& order) const;
  [[nodiscard]] double compensate_voltage(const Measurement& measurement) const;
  [[nodiscard]] double get_final_reference_pu(const Measurement& measurement, const Setpoint& setpoint,
                                              double reference_pu) const;
  /// Returns whether the step limiter acts. The state's voltage reference is then the base from which it allows a step.
  [[nodiscard]] bool is_step_limited(const Measurement& measurement, const Setpoint& setpoint) const;
  [[nodiscard]] double get_no_load_command() const;
  [[nodiscard]] double get_steady_command(const Measurement& measurement) const;
  /// Returns whether de-excitation has left a rotating exciter's voltage so low that the flux still falls. The
  /// model's own law would restore that voltage too slowly (journal/rotating-exciters.md).
  [[nodiscard]] bool needs_field_forcing(const Measurement& measurement, const Setpoint& setpoint,
                                         const RegulatorState& state) const;
  /// Sets the ramp with which voltage control will begin. It depends on the requests and the breaker, never on noise.
  void select_ramp(const Measurement& measurement, const Setpoint& setpoint, RegulatorState& state) const;
  ControlError regulate_voltage(const Measurement& measurement, const Setpoint& setpoint, double voltage_pu,
                                RegulatorState& state) const;
  /// Returns this cycle's upper limit of the voltage reference.
  double advance_soft_start(RegulatorState& state) const;
  /// Returns this cycle's voltage reference. It is at most the transfer's remaining distance from `target_pu`; a new
  /// setpoint can shorten that distance, but not lengthen it.
  double advance_transfer(const Setpoint& setpoint, double target_pu, double change_pu, RegulatorState& state) const;
  void track_field_current(const Measurement& measurement, double lag_s, RegulatorState& state) const;
  void track_voltage(const Measurement& measurement, double voltage_pu, RegulatorState& state) const;
  ControlError regulate_field_current(const Measurement& measurement, const Setpoint& setpoint,
                                      RegulatorState& state) const;
  /// Returns the command that lets a field current of `induced_pu` above the held one decay only slowly.
  double sustain_flux(const Measurement& measurement, double induced_pu, RegulatorState& state) const;
  RegulatorOutput run_sequence(const Measurement& measurement, Limiter sequence, RegulatorState& state) const;
  /// Returns the command that takes a rotating exciter's voltage to `target_pu` as fast as vrmin and vrmax allow.
  [[nodiscard]] double compute_forcing_command(const Measurement& measurement, double target_pu) const;
  [[nodiscard]] double compute_inverting_command(const Measurement& measurement, double previous_command) const;
  double run_pi_controller(double error_pu, RegulatorState& state) const;
  /// Returns the error that the exciter needs to sustain the measured field current; 0 with integral action.
  [[nodiscard]] double get_steady_offset_pu(const Measurement& measurement) const {
    return exciter_ ? exciter_->get_steady_offset_pu(measurement) : 0;
  }
  /// Calls `function` with the exciter's components of `state` as one array, and stores what it leaves there.
  template <typename Function>
  void update_exciter_state(RegulatorState& state, const Function& function) const;
  /// Sets the exciter's state to that which continues the command in `state`.
  void reset_exciter(const Measurement& measurement, RegulatorState& state) const;
  double run_exciter(const ExciterInput& input, RegulatorState& state) const;
  double run_stabiliser(const Measurement& measurement, RegulatorState& state) const;

  /// Null for ESST4B, which this class computes without an indirect call.
  std::shared_ptr<const Exciter> exciter_;
  RegulatorSettings config_;
  double cycle_s_;
  FirstOrderFilter voltage_filter_;
  FirstOrderFilter output_filter_;
  Limiters limiters_;
  Stabiliser stabiliser_;
  Saturation saturation_;
  bool has_independent_supply_;
  bool does_gain_follow_supply_;
  double transformer_x_pu_;
  double max_held_current_pu_;
  /// Where the exciter's components are in RegulatorState.
  StaticVector<std::uint8_t, kMaxExciterStateSize> exciter_indices_;
  std::optional<RotatingExciter> rotating_exciter_;
};

/// Returns whether the regulator de-excites the machine. With the breaker closed, kOff holds the voltage instead:
/// a synchronised machine without excitation would slip poles.
[[nodiscard]] inline bool is_de_exciting(const Measurement& measurement, const Setpoint& setpoint) {
  return setpoint.mode == ControlMode::kOff && !measurement.is_breaker_closed();
}

/// Returns 0 unless the mode regulates reactive power and the breaker is closed.
[[nodiscard]] double get_reactive_power_error_pu(const Measurement& measurement, const Setpoint& setpoint);
/// Returns j * droop_pu * current, relative to the terminal voltage.
[[nodiscard]] std::complex<double> get_droop_voltage_pu(const Measurement& measurement, double droop_pu);

/// A smaller magnitude, other than 0, is no operator's value. It is what a float in the wrong word order decodes to.
inline constexpr double kMinSetpointMagnitudePu = 1e-6;

[[nodiscard]] inline bool is_implausibly_small(double value_pu) {
  return value_pu != 0 && std::abs(value_pu) < kMinSetpointMagnitudePu;
}

/// Returns whether `value_pu` is finite, plausible and within the unit's limits for `mode`.
[[nodiscard]] bool is_valid_setpoint(const RegulatorConfig& config, ControlMode mode, double value_pu);

}  // namespace peerex
