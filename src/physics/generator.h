#pragma once

#include "config/machine.h"
#include "control/characteristics.h"
#include "physics/phasor.h"

namespace peerex {

/// What is connected to the field winding.
struct FieldSupply {
  /// Mean cos(firing angle) of the conducting bridges.
  double command = 0;
  /// Installed over conducting bridges, by which the commutation drop grows.
  double loading_factor = 1;
  /// An ideal source in series with the rectifier, for tests against other exciter models.
  double series_voltage_pu = 0;
  /// The flashing source conducts while the generator breaker is open and the voltage is below flashing_end_pu.
  bool is_flashing_enabled = false;
  /// The field discharges through its resistor.
  bool is_field_breaker_open = false;
};

/// A machine's electrical quantities at one instant. Phasors and the rotor angle are relative to the grid's source.
struct GeneratorOutput {
  Phasor voltage_pu;
  Phasor current_pu;
  double field_voltage_pu = 0;
  double field_current_pu = 0;
  double speed_deviation_pu = 0;
  double rotor_angle_turns = 0;

  [[nodiscard]] Phasor get_power_pu() const { return multiply_phasors(voltage_pu, std::conj(current_pu)); }

  [[nodiscard]] Measurement get_measurement(bool is_breaker_closed) const {
    const Phasor power_pu = get_power_pu();
    return {get_magnitude(voltage_pu),
            power_pu.real(),
            power_pu.imag(),
            field_current_pu,
            field_voltage_pu,
            speed_deviation_pu,
            is_breaker_closed ? 1.0 : 0.0};
  }
};

/// A GENSAL machine with its transformer, turbine and terminal-fed rectifier, integrated by Heun's method.
///
/// One step is predict_state() and then correct_state(). Before each call, the caller solves the high-voltage bus
/// from get_source_pu() and get_susceptance_pu() of all machines.
class Generator {
 public:
  /// Starts in steady state at `voltage_pu` and `power_pu`, or de-excited if `voltage_pu` is 0.
  Generator(const UnitConfig& unit, double frequency_hz, Phasor voltage_pu, Phasor power_pu);

  /// The subtransient voltage, and the inverse of the reactance from it to the bus; 0 with the breaker open.
  [[nodiscard]] Phasor get_source_pu() const { return source_pu_; }
  [[nodiscard]] double get_susceptance_pu() const { return susceptance_pu_; }
  [[nodiscard]] bool is_breaker_closed() const { return susceptance_pu_ > 0; }
  /// Returns the longest step that is stable in a short circuit at the bus.
  [[nodiscard]] double get_max_step_s() const;

  void predict_state(Phasor bus_voltage_pu, double step_s);
  void correct_state(Phasor bus_voltage_pu, double step_s);
  /// Interpolates within the last step; `fraction` is in [0, 1].
  [[nodiscard]] GeneratorOutput get_output(double fraction) const;

  [[nodiscard]] const FieldSupply& get_supply() const { return supply_; }
  /// Changes the supply with effect from `elapsed_s` before the end of the last step.
  void set_supply(const FieldSupply& supply, double elapsed_s);

  void open_breaker();
  /// Closes the breaker as an ideal synchroniser does: unloaded, at rated speed and in phase with `bus_voltage_pu`.
  void close_breaker(Phasor bus_voltage_pu);

 private:
  struct State {
    /// E'q, psi_kd and E''d.
    double field_flux = 0, direct_damper_flux = 0, quadrature_damper_flux = 0;
    double speed_deviation = 0;
    double angle_turns = 0;

    void add_scaled(const State& rate, double step_s);
  };

  [[nodiscard]] double compute_field_voltage_pu(const GeneratorOutput& output) const;
  [[nodiscard]] State compute_rate(Phasor bus_voltage_pu, GeneratorOutput& output) const;
  void update_source();
  void advance_turbine(double step_s);

  State state_;
  State start_rate_;
  Phasor rotor_;
  Phasor source_pu_;
  double susceptance_pu_ = 0;
  double turbine_output_pu_;
  FieldSupply supply_;
  GeneratorOutput start_output_;
  GeneratorOutput end_output_;

  GeneratorConfig config_;
  Saturation saturation_;
  /// The inverses of the time constants that multiply each component's derivative.
  State rate_scale_;
  double field_flux_weight_;
  double damper_coupling_;
  bool has_independent_supply_;
  double kp_, kc_, flashing_voltage_pu_, flashing_end_pu_;
};

}  // namespace peerex
