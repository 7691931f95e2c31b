#include "control/regulator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "config/names.h"
#include "control/dispatch.h"
#include "core/error.h"

namespace peerex {
namespace {

// The state has no component for the mode, and no component whose meaning depends on the mode: peers can learn of a
// mode change in different cycles, and their median must remain valid. Each loop has its own reference, which tracks
// the measurement while the other loop is in control.
constexpr std::size_t kVoltageFilterIndex = 1;
constexpr std::size_t kOutputFilterIndex = 2;
constexpr std::size_t kFieldReferenceIndex = 4;
/// Selects the rate of the voltage reference, and holds the distance in pu that is left at that rate: above kNormalRamp
/// for a transfer, to the setpoint; and above kSoftStartRamp for a soft start, to beyond the highest valid setpoint.
constexpr std::size_t kRampIndex = 5;
constexpr std::size_t kLimitersIndex = 6;

constexpr double kNormalRamp = 0;
/// The value in any mode other than voltage control.
constexpr double kTransferRamp = 1;
/// The same in field-current mode, so that the next mode knows that the field reference has not been tracking.
constexpr double kFieldTransferRamp = 1.25;
constexpr double kSoftStartRamp = 2;
/// The value during de-excitation and field flashing.
constexpr double kWholeSoftStartRamp = kSoftStartRamp + 10;

/// The field-current reference tracks slowly, so that it still holds the operating point from before a failure of the
/// voltage measurement.
constexpr double kFieldTrackingTimeS = 1;
/// In de-excitation and field flashing, this keeps the noise of one sample out of the next field-current ramp.
constexpr double kSequenceTrackingTimeS = 0.005;
/// The field-current loop follows its reference more closely than this, unless a limit holds the current.
constexpr double kMaxFieldErrorPu = 0.02;
/// A grid fault adds at most this many times the change of the voltage to that error.
constexpr double kFieldErrorPerVoltage = 20;
/// The field-current loop keeps its gain down to this supply. A lower limit would amplify the noise further.
constexpr double kMinScheduledSupplyPu = 0.1;
/// On the grid, the voltage reference tracks at most this fast, so that a transfer does not keep the voltage of a
/// fault.
constexpr double kVoltageTrackingPuS = 0.1;
/// Time constant with which the integrator returns to the no-load command during a soft start's ramp.
constexpr double kSoftStartLeakS = 0.05;
/// A soft start is reported for this much longer than its ramp, which the voltage lags.
constexpr double kSoftStartSettlingS = 0.2;
/// An unloaded machine that a regulator without state finds this far below its reference gets a soft start.
constexpr double kSoftStartThresholdPu = 0.1;
/// A low field-current setpoint can rest on the flashing source. The threshold to re-enter flashing is lower by up to
/// this much, so that noise does not restart the sequence there.
constexpr double kFlashingNoiseMarginPu = 0.004;
/// Keeps the rounding errors of the reference from shortening a transfer, which would speed it up.
constexpr double kRoundingMarginPu = 1e-5;
/// The field voltage of de-excitation relative to that at vrmin. The margin covers the loss of one of two bridges.
constexpr double kInversionRatio = 0.98;
/// The fraction of the field voltage's error that one cycle corrects. The loop has two cycles of delay.
constexpr double kFieldVoltageGain = 0.1;
/// Field forcing aims this far above the field voltage at which it ends, so that noise cannot prolong it.
constexpr double kForcingMarginPu = 0.05;

/// A falling voltage or a rising rotor angle induces field current. Without a voltage measurement, the loop opposes at
/// most this much of it: to cancel more would remove the flux that keeps the machine in step.
constexpr double kMaxOpposedCurrentPu = 0.05;
/// A larger induced current decays at this fraction of its rate at a constant field voltage.
constexpr double kInducedCurrentDecayRatio = 0.25;
/// Up to 1 pu, the field current of an unloaded machine exceeds its voltage by less than this.
constexpr double kMaxUnloadedCurrentExcessPu = 0.2;
/// A held field current is corrected at this rate while the estimated voltage is this far from the reference. The
/// values are empirical; see journal/unconfirmed-readings.md.
constexpr double kHeldCurrentRatePuS = 1;
constexpr double kMaxHeldUndervoltagePu = 0.03;
constexpr double kMaxHeldOvervoltagePu = 0.1;
/// Half the tolerance of a rejoin, so that a joiner with another estimate still matches its peers.
constexpr double kMaxHeldCurrentStepPu = 0.001;

/// The median of an even number of peers can lie between two values.
bool has_ramp(const RegulatorState& state, double ramp) {
  const double value = state[kRampIndex];
  if (value <= kNormalRamp) return ramp == kNormalRamp;
  return ramp == (value < (kTransferRamp + kSoftStartRamp) / 2 ? kTransferRamp : kSoftStartRamp);
}

/// Reduces the distance that is left above `base` by `change_pu`, and to at most `max_distance_pu`. Returns it.
double shorten_ramp(double base, double change_pu, double max_distance_pu, RegulatorState& state) {
  const double distance_pu = std::min(state[kRampIndex] - base - change_pu, max_distance_pu);
  state[kRampIndex] = distance_pu > 0 ? base + distance_pu : kNormalRamp;
  return std::max(distance_pu, 0.0);
}

/// Returns whether `setpoint` takes the machine below the end of field flashing, so that a soft start must follow.
bool is_flux_removed(const RegulatorSettings& config, const Measurement& measurement, const Setpoint& setpoint) {
  return !measurement.is_breaker_closed() && config.get_flashing_ratio(setpoint) < 1;
}

/// Returns the field voltage at which the flux stops falling. The bound excludes the field current of a grid fault.
double get_restored_field_voltage_pu(const Measurement& measurement) {
  constexpr double kMaxNoLoadCurrentPu = 1.5;
  return std::min(measurement.field_current_pu, kMaxNoLoadCurrentPu);
}

Limiters::State get_limiter_state(RegulatorState& state) {
  return std::span(state).subspan<kLimitersIndex, Limiters::kStateSize>();
}
Stabiliser::State get_stabiliser_state(RegulatorState& state) {
  return std::span(state).last<Stabiliser::kStateSize>();
}

}  // namespace

Regulator::Regulator(const PlantConfig& plant, UnitId unit, std::string_view owner_name) try
    : Regulator(resolve_bias(plant, unit), to_seconds(from_us(plant.timing.cycle_us)), owner_name) {
  if (const auto& speed_pu = plant.grid.initial_speed_deviation_pu)
    stabiliser_.expect_varying_frequency(*speed_pu, plant.units[unit].governor.enabled);
} catch (const InputError& error) {
  throw InputError("unit {}: {}", get_unit_name(unit), error.what());
}

Regulator::Regulator(const UnitConfig& unit, double cycle_s, std::string_view owner_name)
    : exciter_(create_exciter(unit.regulator, cycle_s, owner_name)),
      config_(unit.regulator),
      cycle_s_(cycle_s),
      voltage_filter_(0, config_.tr, cycle_s),
      output_filter_(0, config_.ta, cycle_s),
      limiters_(unit, cycle_s),
      stabiliser_(unit.regulator.stabiliser, unit.generator, cycle_s),
      saturation_(unit.generator),
      has_independent_supply_(unit.regulator.has_independent_supply()),
      does_gain_follow_supply_(!has_independent_supply_ &&
                               (!unit.regulator.compensates_supply() || !unit.regulator.plugin.empty())),
      transformer_x_pu_(unit.generator.transformer_x_pu),
      max_held_current_pu_(config_.limiters.enabled ? get_continuous_field_current_pu(unit)
                                                    : config_.field_setpoint_max_pu),
      rotating_exciter_(make_rotating_exciter(unit.regulator)) {
  if (!exciter_) return;
  // The state has one size for all models, so the exciter takes the components that the stabiliser leaves free.
  exciter_indices_.push_back(kIntegratorIndex);
  for (std::size_t index = 0; index < Stabiliser::kStateSize; ++index) {
    if (!stabiliser_.uses_component(index))
      exciter_indices_.push_back(kRegulatorStateSize - Stabiliser::kStateSize + index);
  }
  if (exciter_->get_state_size() > exciter_indices_.size()) {
    throw InputError(
        "the exciter needs {} components of the replicated state, but the stabiliser leaves {}; reduce "
        "regulator.pss_m * pss_n, bypass one of its stages, or set pss_enabled = false",
        exciter_->get_state_size(), exciter_indices_.size());
  }
  exciter_indices_.resize(exciter_->get_state_size());
}

template <typename Function>
void Regulator::update_exciter_state(RegulatorState& state, const Function& function) const {
  std::array<double, kMaxExciterStateSize> components{};
  const std::size_t count = exciter_indices_.size();
  for (std::size_t index = 0; index < count; ++index)
    components[index] = std::exchange(state[exciter_indices_[index]], 0);
  function(std::span(components).first(count));
  for (std::size_t index = 0; index < count; ++index) state[exciter_indices_[index]] = components[index];
}

void Regulator::reset_exciter(const Measurement& measurement, RegulatorState& state) const {
  if (!exciter_) return;
  const double command = state[kIntegratorIndex];
  update_exciter_state(state, [&](Exciter::State own) { exciter_->reset_state(measurement, command, own); });
}

double Regulator::run_exciter(const ExciterInput& input, RegulatorState& state) const {
  // De-excitation continues from this component.
  double& command = state[kOutputFilterIndex];
  update_exciter_state(state, [&](Exciter::State own) { command = exciter_->step(input, own); });
  return command = std::clamp(command, config_.vrmin, config_.vrmax);
}

double Regulator::run_stabiliser(const Measurement& measurement, RegulatorState& state) const {
  if (!exciter_) return stabiliser_.step(measurement, get_stabiliser_state(state));
  // A bypassed stage overwrites its component, which the exciter may hold.
  double output_pu = 0;
  update_exciter_state(state,
                       [&](Exciter::State) { output_pu = stabiliser_.step(measurement, get_stabiliser_state(state)); });
  return output_pu;
}

double Regulator::compensate_voltage(const Measurement& measurement) const {
  if (config_.droop_pu == 0) return measurement.voltage_pu;
  return std::sqrt(std::norm(measurement.voltage_pu + get_droop_voltage_pu(measurement, config_.droop_pu)));
}

double Regulator::get_final_reference_pu(const Measurement& measurement, const Setpoint& setpoint,
                                         double reference_pu) const {
  if (setpoint.mode == ControlMode::kVoltage) return setpoint.value_pu;
  // Without load the outer loop has no feedback, so a reference that a restart took from a transient would persist.
  if (!measurement.is_breaker_closed()) reference_pu = 1;
  return std::clamp(reference_pu, config_.setpoint_min_pu, config_.setpoint_max_pu);
}

bool Regulator::is_step_limited(const Measurement& measurement, const Setpoint& setpoint) const {
  return config_.limiters.enabled && config_.ramp_pu_s == 0 && measurement.is_breaker_closed() &&
         setpoint.mode == ControlMode::kVoltage;
}

double Regulator::get_steady_command(const Measurement& measurement) const {
  if (!rotating_exciter_) return get_sustaining_command(config_, has_independent_supply_, measurement);
  return std::clamp(rotating_exciter_->get_steady_input_pu(measurement.field_current_pu) / config_.kp, config_.vrmin,
                    config_.vrmax);
}

double Regulator::get_no_load_command() const {
  // A negative input would make a self-excited exciter build up with the wrong polarity.
  if (rotating_exciter_) return std::max(get_steady_command({.field_current_pu = 1}), 0.0);
  return std::min(1 / std::max(get_ceiling_voltage_pu(config_.kp, config_.kc), kMinDivisorPu), config_.vrmax);
}

double Regulator::get_target_voltage_pu(const Measurement& measurement, const Setpoint& setpoint,
                                        const RegulatorState& state) const {
  double reference_pu = state[kVoltageReferenceIndex];
  if (has_ramp(state, kSoftStartRamp) || (has_ramp(state, kNormalRamp) && is_step_limited(measurement, setpoint))) {
    reference_pu = get_final_reference_pu(measurement, setpoint, reference_pu);
  }
  return remove_compensation(measurement, reference_pu);
}

double Regulator::remove_compensation(const Measurement& measurement, double reference_pu) const {
  if (config_.droop_pu == 0) return reference_pu;
  const std::complex<double> droop_pu = get_droop_voltage_pu(measurement, config_.droop_pu);
  return std::sqrt(std::max(reference_pu * reference_pu - droop_pu.imag() * droop_pu.imag(), 0.0)) - droop_pu.real();
}

double Regulator::compute_steady_error(const Measurement& measurement, const Setpoint& setpoint) const {
  const double voltage_pu = compensate_voltage(measurement) + get_steady_offset_pu(measurement);
  const double error_pu =
      setpoint.mode == ControlMode::kFieldCurrent
          ? setpoint.value_pu - measurement.field_current_pu
          : get_final_reference_pu(measurement, setpoint,
                                   voltage_pu + get_reactive_power_error_pu(measurement, setpoint)) -
                voltage_pu;
  RegulatorState state{};
  Limiters::reset_state(measurement, get_limiter_state(state));
  return limiters_.step(measurement, error_pu, get_limiter_state(state)).value_pu;
}

RegulatorState Regulator::make_initial_state(const Measurement& measurement, const Setpoint& setpoint,
                                             const StartContext& context) const {
  Measurement estimate = measurement;
  if (std::isnan(measurement.voltage_pu)) {
    estimate.voltage_pu = get_usable_voltage_pu(measurement);
    estimate.active_power_pu = estimate.reactive_power_pu = 0;
  }
  const double voltage_pu = compensate_voltage(estimate) + get_steady_offset_pu(estimate);
  const bool needs_soft_start =
      !estimate.is_breaker_closed() && compute_steady_error(estimate, setpoint) > kSoftStartThresholdPu;

  RegulatorState state{};
  state[kIntegratorIndex] = state[kOutputFilterIndex] = needs_soft_start && setpoint.mode != ControlMode::kFieldCurrent
                                                            ? get_no_load_command()
                                                            : get_steady_command(estimate);
  state[kVoltageFilterIndex] = compensate_voltage(estimate);
  const bool is_at_setpoint = setpoint.mode == ControlMode::kVoltage && !needs_soft_start;
  state[kVoltageReferenceIndex] = is_at_setpoint ? setpoint.value_pu : voltage_pu;
  const bool is_in_fault = voltage_pu < config_.setpoint_min_pu - kFaultMarginPu;
  if (!is_at_setpoint && estimate.is_breaker_closed()) {
    // The outer loops would take half a minute to raise a reference that was taken from a grid fault.
    state[kVoltageReferenceIndex] =
        get_final_reference_pu(estimate, setpoint, context.held_reference_pu.value_or(is_in_fault ? 1 : voltage_pu));
  }
  // A higher current can be that of a grid fault, which must not be held if the voltage measurement fails.
  const bool may_be_transient = (context.is_restart || is_in_fault) && setpoint.mode != ControlMode::kFieldCurrent;
  state[kFieldReferenceIndex] = std::min(estimate.field_current_pu, may_be_transient ? max_held_current_pu_ : HUGE_VAL);
  state[kRampIndex] = needs_soft_start ? kWholeSoftStartRamp : kNormalRamp;
  if (context.setpoint_age_cycles && !is_in_fault && is_step_limited(estimate, setpoint)) {
    const double ramped_pu =
        config_.limiters.step_ramp_pu_s * cycle_s_ * static_cast<double>(*context.setpoint_age_cycles);
    state[kVoltageReferenceIndex] =
        std::clamp(voltage_pu, std::min(config_.setpoint_min_pu + ramped_pu, setpoint.value_pu),
                   std::max(config_.setpoint_max_pu - ramped_pu, setpoint.value_pu));
  }
  Limiters::reset_state(estimate, get_limiter_state(state));
  stabiliser_.reset_state(estimate, get_stabiliser_state(state), context.is_restart);
  reset_exciter(estimate, state);
  return state;
}

RegulatorOutput Regulator::step(const Measurement& sample, const Setpoint& setpoint, RegulatorState& state) const {
  Measurement measurement = sample;
  const bool has_voltage = !std::isnan(measurement.voltage_pu);
  double voltage_pu = state[kVoltageFilterIndex];
  double stabiliser_pu = 0;
  if (has_voltage) {
    const double unfiltered_pu = compensate_voltage(measurement);
    voltage_pu = voltage_filter_.step(unfiltered_pu, state[kVoltageFilterIndex]);
    // The limiters need the same lag as the voltage loop, or they take over for a moment whenever a fault clears.
    measurement.voltage_pu += voltage_pu - unfiltered_pu;
    stabiliser_pu = run_stabiliser(measurement, state);
  }
  const bool needs_forcing = needs_field_forcing(measurement, setpoint, state);
  if (!needs_forcing) select_ramp(measurement, setpoint, state);
  if (is_de_exciting(measurement, setpoint)) return run_sequence(measurement, Limiter::kDeExcitation, state);
  // The field current tells a de-excited machine from one whose breaker has just opened in a short circuit.
  if (has_voltage && !has_ramp(state, kNormalRamp) && !measurement.is_breaker_closed() &&
      measurement.field_current_pu < 1) {
    const double ratio = config_.get_flashing_ratio(setpoint);
    // A sequence keeps the voltage reference at flashing_end_pu or above, and field-current control at the voltage.
    const bool was_in_sequence = state[kVoltageReferenceIndex] > config_.flashing_end_pu - kRoundingMarginPu;
    if (voltage_pu < ratio * config_.flashing_end_pu - (was_in_sequence ? 0 : (1 - ratio) * kFlashingNoiseMarginPu))
      return run_sequence(measurement, Limiter::kFieldFlashing, state);
  }
  if (needs_forcing) return run_sequence(measurement, Limiter::kSoftStart, state);

  // The loops and limiters work with errors that are 0 in equilibrium, so only voltage control has a finite gain.
  const double offset_pu = get_steady_offset_pu(sample);
  voltage_pu += offset_pu;
  ControlError error;
  if (has_voltage && setpoint.mode != ControlMode::kFieldCurrent) {
    error = regulate_voltage(measurement, setpoint, voltage_pu, state);
  } else {
    if (has_voltage) track_voltage(measurement, voltage_pu, state);
    error = regulate_field_current(measurement, setpoint, state);
    if (!has_voltage) error.limiter_mask |= get_mask(Limiter::kFieldCurrentFallback);
    const double induced_pu = measurement.field_current_pu - state[kFieldReferenceIndex];
    if (error.limiter_mask == get_mask(Limiter::kFieldCurrentFallback) && measurement.is_breaker_closed() &&
        setpoint.mode != ControlMode::kFieldCurrent && induced_pu > kMaxOpposedCurrentPu)
      return {sustain_flux(measurement, induced_pu, state), error.limiter_mask};
  }
  // The stabiliser acts after the limiters, so that a limited machine keeps its damping.
  if (exciter_) {
    const ExciterInput input{sample, error.value_pu + offset_pu, stabiliser_pu, error.limiter_mask};
    return {run_exciter(input, state), error.limiter_mask};
  }
  return {run_pi_controller(error.value_pu + stabiliser_pu, state), error.limiter_mask};
}

Setpoint Regulator::convert_order(const Measurement& sample, const JointOrder& order) const {
  // An order from the samples of a grid fault lasts for a period more or less, depending on the statuses' phases. At
  // this rate that changes the voltage by 0.1% at most.
  constexpr double kMaxChangePerCyclePu = 1e-5;
  double error_pu = order.loading_pu - sample.reactive_power_pu;
  // Each unit measures the bus itself, so that no frame's delay is in that loop.
  if (order.target.mode == ControlMode::kBusVoltage) {
    error_pu += (order.target.value_pu - estimate_bus_voltage_pu(sample, transformer_x_pu_)) *
                config_.bus_voltage_gain_per_s / config_.reactive_power_gain_per_s;
  }
  const double max_error_pu = kMaxChangePerCyclePu / (config_.reactive_power_gain_per_s * cycle_s_);
  return {.value_pu = sample.reactive_power_pu + std::clamp(error_pu, -max_error_pu, max_error_pu),
          .mode = ControlMode::kReactivePower};
}

bool Regulator::is_limited(std::uint8_t limiter_mask, const RegulatorState& state) const {
  return limiter_mask != 0 || state[kVoltageReferenceIndex] < config_.setpoint_min_pu + kRoundingMarginPu ||
         state[kVoltageReferenceIndex] > config_.setpoint_max_pu - kRoundingMarginPu;
}

bool Regulator::needs_field_forcing(const Measurement& measurement, const Setpoint& setpoint,
                                    const RegulatorState& state) const {
  return rotating_exciter_ && state[kRampIndex] > (kSoftStartRamp + kWholeSoftStartRamp) / 2 &&
         !is_flux_removed(config_, measurement, setpoint) &&
         measurement.field_voltage_pu < get_restored_field_voltage_pu(measurement);
}

void Regulator::select_ramp(const Measurement& measurement, const Setpoint& setpoint, RegulatorState& state) const {
  double& ramp = state[kRampIndex];
  if (is_flux_removed(config_, measurement, setpoint)) {
    ramp = kWholeSoftStartRamp;
  } else if (setpoint.mode == ControlMode::kFieldCurrent) {
    ramp = kFieldTransferRamp;
  } else if (ramp > kTransferRamp && has_ramp(state, kTransferRamp)) {
    ramp = kTransferRamp;
    const double disturbance_pu =
        std::abs(state[kVoltageFilterIndex] + get_steady_offset_pu(measurement) - state[kVoltageReferenceIndex]);
    state[kFieldReferenceIndex] = limit_rate(measurement.field_current_pu, state[kFieldReferenceIndex],
                                             kMaxFieldErrorPu + kFieldErrorPerVoltage * disturbance_pu);
  } else if (setpoint.mode != ControlMode::kVoltage) {
    ramp = std::max(ramp, kTransferRamp);
  }
}

RegulatorOutput Regulator::run_sequence(const Measurement& measurement, Limiter sequence, RegulatorState& state) const {
  limiters_.step(measurement, 0, get_limiter_state(state));
  state[kIntegratorIndex] = get_no_load_command();
  reset_exciter(measurement, state);
  double& command = state[kOutputFilterIndex];
  if (sequence == Limiter::kDeExcitation) {
    command = compute_inverting_command(measurement, command);
  } else if (sequence == Limiter::kSoftStart) {
    command = compute_forcing_command(measurement, get_restored_field_voltage_pu(measurement) + kForcingMarginPu);
  } else {
    command = get_no_load_command();
  }
  state[kVoltageReferenceIndex] = std::max(state[kVoltageFilterIndex], config_.flashing_end_pu);
  track_field_current(measurement, kSequenceTrackingTimeS + cycle_s_, state);
  return {command, get_mask(sequence)};
}

double Regulator::compute_forcing_command(const Measurement& measurement, double target_pu) const {
  if (!rotating_exciter_) return get_no_load_command();
  const double input_pu =
      rotating_exciter_->get_input_pu(measurement.field_voltage_pu, target_pu, cycle_s_ / kFieldVoltageGain);
  return std::clamp(input_pu / config_.kp, config_.vrmin, config_.vrmax);
}

double Regulator::compute_inverting_command(const Measurement& measurement, double previous_command) const {
  if (rotating_exciter_) return compute_forcing_command(measurement, 0);
  const double supply_pu = has_independent_supply_ ? 1 : measurement.voltage_pu;
  if (std::isnan(supply_pu)) return config_.vrmin;
  // An independent supply does not decay with the field, and would drive the current through zero.
  const double min_command =
      config_.vrmin * (has_independent_supply_ ? std::clamp(measurement.field_current_pu, 0.0, 1.0) : 1);
  // At a fixed angle, the voltage's decay would depend on how many bridges conduct (journal/de-excitation.md).
  const double ceiling_pu = get_ceiling_voltage_pu(config_.kp * supply_pu, config_.kc * measurement.field_current_pu);
  const double error =
      kInversionRatio * min_command - measurement.field_voltage_pu / std::max(ceiling_pu, kMinDivisorPu);
  // The upper bound keeps the bridges inverting whatever the sensors read.
  return std::clamp(previous_command + kFieldVoltageGain * error, min_command, (2 * kInversionRatio - 1) * min_command);
}

ControlError Regulator::regulate_voltage(const Measurement& measurement, const Setpoint& setpoint, double voltage_pu,
                                         RegulatorState& state) const {
  track_field_current(measurement, kFieldTrackingTimeS, state);
  double& reference_pu = state[kVoltageReferenceIndex];
  const double reactive_change_pu =
      config_.reactive_power_gain_per_s * cycle_s_ * get_reactive_power_error_pu(measurement, setpoint);
  const double previous_reference_pu = reference_pu;
  const double target_pu = get_final_reference_pu(measurement, setpoint, reference_pu + reactive_change_pu);
  // A large step would move the common bus faster than the other units can follow (journal/step-limiter.md).
  const bool is_limited = is_step_limited(measurement, setpoint);
  double rate_pu_s = is_limited ? config_.limiters.step_ramp_pu_s : config_.ramp_pu_s;
  // Each ramp has released the reference by the time that it ends. So nothing happens at that instant, which depends
  // on noise (journal/twin-deviation.md).
  double ramped_target_pu = target_pu;
  bool is_soft_start = false;
  if (has_ramp(state, kSoftStartRamp)) {
    const double ceiling_pu = advance_soft_start(state);
    ramped_target_pu = std::min(target_pu, ceiling_pu);
    is_soft_start = ceiling_pu < target_pu + config_.soft_start_ramp_pu_s * kSoftStartSettlingS;
    if (is_soft_start && rate_pu_s > 0) rate_pu_s = std::max(rate_pu_s, config_.soft_start_ramp_pu_s);
    if (!is_soft_start && setpoint.mode != ControlMode::kVoltage) state[kRampIndex] = kTransferRamp;
  } else if (has_ramp(state, kTransferRamp)) {
    // The rate depends on the reference, and not on how the unloaded machine came to be below the setpoint range.
    const bool is_low = !measurement.is_breaker_closed() && reference_pu < config_.setpoint_min_pu;
    const double transfer_pu_s = std::max(config_.transfer_ramp_pu_s, is_low ? config_.soft_start_ramp_pu_s : 0);
    ramped_target_pu = advance_transfer(setpoint, target_pu, transfer_pu_s * cycle_s_, state);
    if (rate_pu_s > 0) rate_pu_s = std::max(rate_pu_s, transfer_pu_s);
  }
  reference_pu = rate_pu_s > 0 ? limit_rate(reference_pu, ramped_target_pu, rate_pu_s * cycle_s_) : ramped_target_pu;

  const double voltage_error_pu =
      limit_rate(reference_pu, ramped_target_pu, is_limited ? config_.limiters.step_limit_pu : 0) - voltage_pu;
  ControlError error = limiters_.step(measurement, voltage_error_pu, get_limiter_state(state));
  // The outer loop must not wind up against a limiter. A reference outside the setpoint range can ramp away from it.
  const double correction_pu = error.value_pu - voltage_error_pu;
  if (correction_pu * reactive_change_pu < 0 && correction_pu * (reference_pu - previous_reference_pu) < 0)
    reference_pu = previous_reference_pu;
  // A transfer that leads away from a limiter continues from the voltage at which that holds the unit.
  if (setpoint.mode == ControlMode::kVoltage && has_ramp(state, kTransferRamp) &&
      correction_pu * (target_pu - reference_pu) > 0) {
    const double held_pu = std::clamp(voltage_pu, std::min(reference_pu, target_pu), std::max(reference_pu, target_pu));
    reference_pu = limit_rate(reference_pu, held_pu, std::abs(correction_pu));
  }
  if (is_soft_start) {
    error.limiter_mask |= get_mask(Limiter::kSoftStart);
    // An integrator that supplied the ramp's forcing would overshoot at its end. A reset instead of the leak would
    // make the voltage dip after a small setpoint change in the last cycles of the soft start.
    double& integrator = state[kIntegratorIndex];
    if (ramped_target_pu < target_pu && !exciter_)
      integrator += (get_no_load_command() - integrator) * cycle_s_ / (kSoftStartLeakS + cycle_s_);
  }
  return error;
}

double Regulator::advance_soft_start(RegulatorState& state) const {
  const double change_pu = config_.soft_start_ramp_pu_s * cycle_s_;
  const double end_pu = config_.setpoint_max_pu + config_.soft_start_ramp_pu_s * kSoftStartSettlingS;
  // Only the first cycle takes the distance from the reference. Later ones would accumulate its rounding errors.
  if (state[kRampIndex] > kSoftStartRamp + end_pu)
    state[kRampIndex] = kSoftStartRamp + std::max(end_pu - state[kVoltageReferenceIndex], 0.0);
  return end_pu - shorten_ramp(kSoftStartRamp, change_pu, end_pu, state);
}

double Regulator::advance_transfer(const Setpoint& setpoint, double target_pu, double change_pu,
                                   RegulatorState& state) const {
  const double ramped_pu = limit_rate(state[kVoltageReferenceIndex], target_pu, change_pu);
  if (setpoint.mode != ControlMode::kVoltage) return ramped_pu;
  const double max_distance_pu = std::abs(target_pu - ramped_pu) + kRoundingMarginPu;
  return limit_rate(target_pu, ramped_pu, shorten_ramp(kNormalRamp, change_pu, max_distance_pu, state));
}

void Regulator::track_field_current(const Measurement& measurement, double lag_s, RegulatorState& state) const {
  state[kFieldReferenceIndex] += (measurement.field_current_pu - state[kFieldReferenceIndex]) * cycle_s_ / lag_s;
}

void Regulator::track_voltage(const Measurement& measurement, double voltage_pu, RegulatorState& state) const {
  double& reference_pu = state[kVoltageReferenceIndex];
  reference_pu = measurement.is_breaker_closed() ? limit_rate(reference_pu, voltage_pu, kVoltageTrackingPuS * cycle_s_)
                                                 : voltage_pu;
}

ControlError Regulator::regulate_field_current(const Measurement& measurement, const Setpoint& setpoint,
                                               RegulatorState& state) const {
  double& reference_pu = state[kFieldReferenceIndex];
  if (setpoint.mode == ControlMode::kFieldCurrent)
    reference_pu = limit_rate(reference_pu, setpoint.value_pu, config_.field_ramp_pu_s * cycle_s_);
  const auto get_no_load_current_pu = [&](double flux_pu) {
    return flux_pu + saturation_.get_extra_current_pu(flux_pu);
  };
  // Without a voltage a soft start does not advance, and its references are too low for a machine on the grid.
  if (setpoint.mode != ControlMode::kFieldCurrent && measurement.is_breaker_closed() &&
      has_ramp(state, kSoftStartRamp)) {
    reference_pu = std::max(reference_pu, get_no_load_current_pu(1));
    state[kVoltageReferenceIndex] = get_final_reference_pu(measurement, setpoint, 1);
    state[kRampIndex] = kNormalRamp;
  }
  double target_pu = reference_pu;
  if (setpoint.mode != ControlMode::kFieldCurrent && !measurement.is_breaker_closed()) {
    // Low readings can have begun a soft start in a machine that, by its field current, was excited.
    const double raise_pu = std::min(reference_pu, 1.0) - kMaxUnloadedCurrentExcessPu - state[kVoltageReferenceIndex];
    if (raise_pu > 0 && has_ramp(state, kSoftStartRamp)) {
      state[kVoltageReferenceIndex] += raise_pu;
      shorten_ramp(kSoftStartRamp, raise_pu, HUGE_VAL, state);
    }
    // The voltage measurement is lost, and the field current of a loaded machine would now cause an overvoltage.
    const double voltage_pu = state[kVoltageReferenceIndex];
    reference_pu = std::min(reference_pu, get_no_load_current_pu(voltage_pu));
    target_pu = std::min(reference_pu,
                         get_no_load_current_pu(voltage_pu / (1 + std::max(measurement.speed_deviation_pu, 0.0))));
  }
  double gain = config_.field_current_gain;
  // Off the grid, the supply of the bridges, and with it the loop's gain, is proportional to the field current.
  if (setpoint.mode == ControlMode::kFieldCurrent && !measurement.is_breaker_closed() && does_gain_follow_supply_)
    gain /= std::clamp(measurement.field_current_pu, kMinScheduledSupplyPu, 1.0);
  return limiters_.step(measurement, gain * (target_pu - measurement.field_current_pu), get_limiter_state(state));
}

double Regulator::sustain_flux(const Measurement& measurement, double induced_pu, RegulatorState& state) const {
  state[kIntegratorIndex] = get_steady_command(measurement);
  reset_exciter(measurement, state);
  const double target_pu = measurement.field_current_pu - kInducedCurrentDecayRatio * induced_pu;
  double& command = state[kOutputFilterIndex];
  if (rotating_exciter_) return command = compute_forcing_command(measurement, target_pu);
  // The bridges' supply is unknown, so the command integrates the error of the measured field voltage.
  const double change = kFieldVoltageGain * (target_pu - measurement.field_voltage_pu) / config_.kp;
  return command = std::clamp(command + change, config_.vrmin, config_.vrmax);
}

void Regulator::correct_held_current(const VoltageEstimate& estimate, RegulatorState& state) const {
  const double error_pu = estimate.voltage_pu - std::max(state[kVoltageReferenceIndex], config_.setpoint_min_pu);
  const double change_pu = std::min(kHeldCurrentRatePuS * cycle_s_, kMaxHeldCurrentStepPu);
  // More excitation keeps the machine in step, so only a decrease needs certainty.
  if (error_pu < -kMaxHeldUndervoltagePu && state[kFieldReferenceIndex] < config_.field_setpoint_max_pu)
    state[kFieldReferenceIndex] += change_pu;
  if (error_pu - estimate.uncertainty_pu > kMaxHeldOvervoltagePu) state[kFieldReferenceIndex] -= change_pu;
}

double Regulator::run_pi_controller(double error_pu, RegulatorState& state) const {
  double& integrator = state[kIntegratorIndex];
  const double demand = config_.kpr * error_pu + integrator;
  const double command = std::clamp(demand, config_.vrmin, config_.vrmax);
  const double excess = demand - command;
  if (config_.anti_windup == AntiWindup::kBackCalculation) {
    integrator += config_.kir * cycle_s_ * error_pu - std::min(config_.kir * cycle_s_ * config_.ks, 1.0) * excess;
  } else if (excess * error_pu <= 0) {
    integrator += config_.kir * cycle_s_ * error_pu;
  }
  return std::clamp(output_filter_.step(command, state[kOutputFilterIndex]), config_.vrmin, config_.vrmax);
}

double get_reactive_power_error_pu(const Measurement& measurement, const Setpoint& setpoint) {
  if (!measurement.is_breaker_closed()) return 0;
  if (setpoint.mode == ControlMode::kReactivePower) return setpoint.value_pu - measurement.reactive_power_pu;
  if (setpoint.mode != ControlMode::kPowerFactor) return 0;
  const double tangent = std::sqrt(1 - setpoint.value_pu * setpoint.value_pu) / setpoint.value_pu;
  return std::abs(measurement.active_power_pu) * tangent - measurement.reactive_power_pu;
}

std::complex<double> get_droop_voltage_pu(const Measurement& measurement, double droop_pu) {
  return std::complex(measurement.reactive_power_pu, measurement.active_power_pu) *
         (droop_pu / std::max(measurement.voltage_pu, kMinDivisorPu));
}

bool is_valid_setpoint(const RegulatorConfig& config, ControlMode mode, double value_pu) {
  if (mode != ControlMode::kOff && mode != ControlMode::kHold && is_implausibly_small(value_pu)) return false;
  switch (mode) {
    case ControlMode::kVoltage:
    case ControlMode::kBusVoltage:
      return value_pu >= config.setpoint_min_pu && value_pu <= config.setpoint_max_pu;
    case ControlMode::kFieldCurrent:
      return value_pu >= 0 && value_pu <= config.field_setpoint_max_pu;
    case ControlMode::kReactivePower:
    case ControlMode::kStationReactivePower:
      return std::abs(value_pu) <= config.reactive_setpoint_max_pu;
    case ControlMode::kPowerFactor:
      return std::abs(value_pu) >= config.power_factor_min && std::abs(value_pu) <= 1;
    case ControlMode::kOff:
    case ControlMode::kHold:
      return std::isfinite(value_pu);
  }
  return false;
}

}  // namespace peerex
