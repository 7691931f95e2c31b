#pragma once

#include <cmath>
#include <optional>
#include <span>
#include <string_view>

#include "config/machine.h"
#include "core/machine_observation.h"
#include "core/time.h"

namespace peerex {

inline constexpr double kVoltageBandPu = 0.01;
inline constexpr double kReactivePowerBandPu = 0.05;
inline constexpr double kFieldCurrentBandPu = 0.05;

/// The part of a setpoint change by which it may overshoot.
inline constexpr double kOvershootRatio = 0.1;
/// The change of field current that a disturbance of 1 pu of terminal voltage can induce.
inline constexpr double kFieldCurrentPerVoltage = 5;

/// From `time_ns` on, `setpoint` is the highest version that a bridge of the unit has applied.
struct SetpointChange {
  TimeNs time_ns = 0;
  Setpoint setpoint;
};

/// The quantity that the mode in force regulates, in its own unit.
struct RegulatedQuantity {
  std::string_view name;
  double value_pu = 0;
  double setpoint_pu = 0;
  /// The largest error of a settled unit.
  double band_pu = 0;
};

/// One row of a machine, compared with its setpoint. Members in pu are terminal voltages or their equivalent.
struct EnvelopeSample {
  RegulatedQuantity quantity;
  /// The distance beyond the envelope and the band; not positive within them. NaN counts as infinite.
  double excess_pu = 0;
  /// What is left of the recent setpoint changes.
  double width_pu = 0;
  /// The factor by which an allowance decays in this cycle.
  double decay_factor = 1;
  /// Absent in field-current mode, during de-excitation, and unless has_own_setpoint.
  std::optional<double> voltage_error_pct;
  /// The setpoint changed in this cycle, or its ramp has not ended.
  bool is_changing = false;
  /// If the reactive-power setpoint needs a voltage beyond setpoint_min_pu or setpoint_max_pu: how far the voltage is
  /// inside that bound, less the band and the overshoot of a move into that range. Otherwise infinite.
  double setpoint_bound_distance_pu = HUGE_VAL;
  bool is_field_current_mode = false;
  /// False if any valid voltage is right for the unit by itself. `quantity` then has the nearest such voltage.
  bool has_own_setpoint = true;

  [[nodiscard]] std::string_view get_setpoint_name() const {
    return has_own_setpoint ? "setpoint" : "nearest valid setpoint";
  }
};

/// The values that a unit's regulated quantity may take in an undisturbed grid. It uses the plant file and true
/// measurements, and nothing from a regulator. docs/guarantees.md, "The envelope", defines it.
class SetpointEnvelope {
 public:
  /// `ramp_pu` follows a target. `low_pu` and `high_pu` contain both, and relax towards the nearer one.
  struct Range {
    double ramp_pu = 0;
    double low_pu = 0;
    double high_pu = 0;
    /// Differs from ramp_pu only if the start of the ramp is uncertain.
    double second_ramp_pu = 0;

    void restart(double start_pu, double measured_pu);
    void advance(double target_pu, double max_change_pu, double decay_factor);
    [[nodiscard]] double compute_distance_pu(double value_pu) const;
  };

  /// The slower ramps that precede normal regulation.
  enum class Sequence : std::uint8_t { kNone, kTransfer, kSoftStart };

  /// The envelope's memory of its rows. Stored as bytes.
  struct State {
    /// Of the last row.
    TimeNs time_ns = -kNever;
    bool has_started = false;
    Sequence sequence = Sequence::kNone;
    TimeNs sequence_end_ns = kNever;
    /// Since the sequence began.
    double lowest_target_pu = HUGE_VAL;
    Range voltage;
    Range field_current;
    /// The values from which a transfer to the quantity starts.
    double tracked_voltage_pu = 0;
    double tracked_field_current_pu = 0;
    /// The width in the modes whose target voltage follows the machine, so that an oscillation cannot excuse itself.
    double change_width_pu = 0;
  };

  /// `config` and `changes` outlive the envelope; `changes` is not empty. Unless `starts_settled`, the first row may
  /// be on a ramp. `earlier_state` is nullptr, or outlives the envelope and is the state of one that began with earlier
  /// rows. It replaces the own state after its last row.
  SetpointEnvelope(const UnitConfig& config, TimeNs cycle_ns, std::span<const SetpointChange> changes,
                   bool starts_settled, const State* earlier_state = nullptr);

  /// Takes consecutive rows.
  EnvelopeSample add_row(TimeNs time_ns, const MachineObservation& row);
  /// Returns the lowest and highest terminal voltage without an excess, or NaN in field-current mode. `sample` is the
  /// result of the last add_row().
  [[nodiscard]] std::pair<double, double> get_voltage_limits(const MachineObservation& row,
                                                             const EnvelopeSample& sample) const;
  [[nodiscard]] const State& get_state() const { return state_; }
  /// Returns the mode in force at the last row.
  [[nodiscard]] ControlMode get_mode() const { return setpoint_.mode; }

 private:
  void start(const MachineObservation& row, double voltage_pu);
  void change_mode(const Setpoint& previous, const MachineObservation& row, double voltage_pu);
  void begin_sequence(Sequence sequence);
  /// Returns the sequence of a regulator that may have ended its soft start.
  [[nodiscard]] Sequence select_slower_sequence() const;
  /// Returns whether a soft start's ramp has yet to reach the lowest target since it began.
  [[nodiscard]] bool is_soft_start_rising() const;
  [[nodiscard]] double get_voltage_rate_pu_s(const MachineObservation& row) const;
  void advance_voltage(TimeNs time_ns, const MachineObservation& row, double target_pu, double decay_factor);
  EnvelopeSample follow_voltage(TimeNs time_ns, const MachineObservation& row, double voltage_pu, double target_pu);
  EnvelopeSample follow_reactive_power(TimeNs time_ns, const MachineObservation& row, double voltage_pu, bool is_new);
  /// Updates the width by the station's target. Returns whether the ramp towards that can still be in progress.
  bool follow_station_target(const MachineObservation& row, bool is_new);
  EnvelopeSample follow_field_current(const MachineObservation& row, bool is_flashing);
  EnvelopeSample follow_de_excitation(double voltage_pu);

  const RegulatorConfig& config_;
  double cycle_s_;
  double transformer_x_pu_;
  /// The change of the compensated voltage for 1 pu of reactive power, at a constant bus voltage.
  double reactance_pu_;
  double decay_factor_;
  double reactive_decay_factor_;
  double de_excitation_decay_factor_;
  std::span<const SetpointChange> pending_changes_;
  Setpoint setpoint_;
  bool starts_settled_;
  /// Even if an event at time 0 has opened the breaker before the first row.
  bool starts_synchronised_;
  const State* earlier_state_;
  State state_;
  /// What is left of the move into the range of setpoints that a reactive-power request caused.
  double range_entry_pu_ = 0;
};

/// Returns the factor by which an allowance with `time_constant_s` decays in one cycle.
[[nodiscard]] double compute_decay_factor(TimeNs cycle_ns, double time_constant_s);

/// NaN counts as infinite.
[[nodiscard]] double compute_voltage_error_pct(double voltage_pu, double target_pu);

/// Returns |V + j droop_pu I|.
[[nodiscard]] double compensate_voltage(const MachineObservation& row, double droop_pu);

}  // namespace peerex
