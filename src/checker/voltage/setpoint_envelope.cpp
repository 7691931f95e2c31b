#include "checker/voltage/setpoint_envelope.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "checker/limits.h"
#include "core/portable_math.h"

namespace peerex {
namespace {

/// In multiples of generator.tdo_p, with which the voltage decays if the field is short-circuited.
constexpr double kDeExcitationTimeRatio = 1.5;
/// A transfer starts from the recent operating point, and not from the value during a grid fault.
constexpr double kVoltageTrackingPuS = 0.1;
constexpr double kFieldTrackingTimeS = 1;
/// De-excitation is an order and no disturbance, so there is no earlier operating point to return to.
constexpr double kDeExcitedTrackingTimeS = 0.005;
/// A regulator's ramp starts from its own measurement, so it can end later than the envelope's.
constexpr TimeNs kSequenceMarginNs = 3 * kSecond;
/// An unloaded machine that starts this far below its setpoint has a soft start.
constexpr double kSoftStartThresholdPu = 0.1;
constexpr double kMinDivisorPu = 0.01;

double move_towards(double value, double target, double max_change) {
  return std::clamp(target, value - max_change, value + max_change);
}

}  // namespace

double compute_voltage_error_pct(double voltage_pu, double target_pu) {
  const double error_pct = 100 * std::abs(voltage_pu - target_pu) / std::max(target_pu, kMinDivisorPu);
  return std::isnan(error_pct) ? HUGE_VAL : error_pct;
}

double compensate_voltage(const MachineObservation& row, double droop_pu) {
  if (droop_pu == 0) return row.voltage_pu;
  const double factor = droop_pu / std::max(row.voltage_pu, kMinDivisorPu);
  return std::hypot(row.voltage_pu + factor * row.reactive_power_pu, factor * row.active_power_pu);
}

double compute_decay_factor(TimeNs cycle_ns, double time_constant_s) {
  return compute_exponential(-to_seconds(cycle_ns) / time_constant_s);
}

void SetpointEnvelope::Range::restart(double start_pu, double measured_pu) {
  *this = {start_pu, std::min(start_pu, measured_pu), std::max(start_pu, measured_pu), start_pu};
}

void SetpointEnvelope::Range::advance(double target_pu, double max_change_pu, double decay_factor) {
  ramp_pu = move_towards(ramp_pu, target_pu, max_change_pu);
  second_ramp_pu = move_towards(second_ramp_pu, target_pu, max_change_pu);
  const auto [min_pu, max_pu] = std::minmax({target_pu, ramp_pu, second_ramp_pu});
  low_pu = min_pu - std::max(min_pu - low_pu, 0.0) * decay_factor;
  high_pu = max_pu + std::max(high_pu - max_pu, 0.0) * decay_factor;
}

double SetpointEnvelope::Range::compute_distance_pu(double value_pu) const {
  return std::isnan(value_pu) ? HUGE_VAL : std::max(low_pu - value_pu, value_pu - high_pu);
}

SetpointEnvelope::SetpointEnvelope(const UnitConfig& config, TimeNs cycle_ns, std::span<const SetpointChange> changes,
                                   bool starts_settled, const State* earlier_state)
    : config_(config.regulator),
      cycle_s_(to_seconds(cycle_ns)),
      transformer_x_pu_(config.generator.transformer_x_pu),
      reactance_pu_(transformer_x_pu_ + std::abs(config_.droop_pu)),
      decay_factor_(compute_decay_factor(cycle_ns, kDecayTimeS)),
      reactive_decay_factor_(
          compute_decay_factor(cycle_ns, kDecayTimeS + reactance_pu_ / config_.reactive_power_gain_per_s)),
      de_excitation_decay_factor_(compute_decay_factor(cycle_ns, kDeExcitationTimeRatio * config.generator.tdo_p)),
      pending_changes_(changes.subspan(1)),
      setpoint_(changes.front().setpoint),
      starts_settled_(starts_settled),
      starts_synchronised_(starts_settled && config.generator.breaker_closed),
      earlier_state_(earlier_state) {}

EnvelopeSample SetpointEnvelope::add_row(TimeNs time_ns, const MachineObservation& row) {
  const double voltage_pu = compensate_voltage(row, config_.droop_pu);
  const bool is_closed = row.breaker_closed != 0;
  if (earlier_state_ != nullptr && time_ns > earlier_state_->time_ns) state_ = *std::exchange(earlier_state_, nullptr);
  state_.time_ns = time_ns;
  if (!state_.has_started) start(row, voltage_pu);
  bool is_new = false;
  for (; !pending_changes_.empty() && pending_changes_.front().time_ns <= time_ns; is_new = true) {
    const Setpoint previous = std::exchange(setpoint_, pending_changes_.front().setpoint);
    pending_changes_ = pending_changes_.subspan(1);
    if (setpoint_.mode != previous.mode) change_mode(previous, row, voltage_pu);
  }
  state_.tracked_voltage_pu =
      is_closed ? move_towards(state_.tracked_voltage_pu, voltage_pu, kVoltageTrackingPuS * cycle_s_) : voltage_pu;
  const bool is_de_exciting = setpoint_.mode == ControlMode::kOff && !is_closed;
  const double lag_s = is_de_exciting ? kDeExcitedTrackingTimeS + cycle_s_ : kFieldTrackingTimeS;
  state_.tracked_field_current_pu += (row.field_current_pu - state_.tracked_field_current_pu) * cycle_s_ / lag_s;
  state_.change_width_pu *= decay_factor_;
  range_entry_pu_ *= decay_factor_;

  if (is_de_exciting) return follow_de_excitation(voltage_pu);
  const bool is_flashing = state_.sequence != Sequence::kNone && !is_closed &&
                           voltage_pu < config_.get_flashing_ratio(setpoint_) * config_.flashing_end_pu;
  if (is_flashing) state_.voltage.restart(voltage_pu, voltage_pu);
  const auto limit_to_range = [&](double target_pu) {
    return std::clamp(target_pu, config_.setpoint_min_pu, config_.setpoint_max_pu);
  };
  EnvelopeSample sample;
  if (setpoint_.mode == ControlMode::kVoltage) {
    sample = follow_voltage(time_ns, row, voltage_pu, setpoint_.value_pu);
  } else if (setpoint_.mode == ControlMode::kFieldCurrent) {
    sample = follow_field_current(row, is_flashing);
  } else if (!is_closed) {
    sample = follow_voltage(time_ns, row, voltage_pu, limit_to_range(1));
  } else if (setpoint_.mode >= ControlMode::kOff) {
    // The unit has no value of its own, so any valid setpoint is right. JointControlFindings judges the station's.
    sample = follow_voltage(time_ns, row, voltage_pu, limit_to_range(voltage_pu));
    if (is_joint(setpoint_.mode)) sample.is_changing = follow_station_target(row, is_new);
    sample.width_pu = state_.change_width_pu;
    sample.has_own_setpoint = false;
    sample.voltage_error_pct.reset();
  } else {
    sample = follow_reactive_power(time_ns, row, voltage_pu, is_new);
  }
  sample.is_changing |= is_new;
  return sample;
}

std::pair<double, double> SetpointEnvelope::get_voltage_limits(const MachineObservation& row,
                                                               const EnvelopeSample& sample) const {
  if (sample.is_field_current_mode) return {std::nan(""), std::nan("")};
  const double voltage_pu = compensate_voltage(row, config_.droop_pu);
  const double band_pu = state_.voltage.compute_distance_pu(voltage_pu) - sample.excess_pu;
  const double droop_pu = voltage_pu - row.voltage_pu;
  return {state_.voltage.low_pu - band_pu - droop_pu, state_.voltage.high_pu + band_pu - droop_pu};
}

void SetpointEnvelope::start(const MachineObservation& row, double voltage_pu) {
  state_.has_started = true;
  const bool is_at_setpoint = setpoint_.mode == ControlMode::kVoltage &&
                              (starts_settled_ || std::abs(voltage_pu - setpoint_.value_pu) <= kVoltageBandPu);
  state_.tracked_voltage_pu = is_at_setpoint ? setpoint_.value_pu : voltage_pu;
  state_.tracked_field_current_pu = row.field_current_pu;
  state_.voltage.restart(state_.tracked_voltage_pu, state_.tracked_voltage_pu);
  state_.field_current.restart(row.field_current_pu, row.field_current_pu);
  if (is_at_setpoint) return;
  const double target_pu = setpoint_.mode == ControlMode::kVoltage ? setpoint_.value_pu : 1;
  const bool is_de_excited =
      !starts_synchronised_ && row.breaker_closed == 0 && voltage_pu < target_pu - kSoftStartThresholdPu;
  begin_sequence(is_de_excited ? Sequence::kSoftStart : Sequence::kTransfer);
}

void SetpointEnvelope::change_mode(const Setpoint& previous, const MachineObservation& row, double voltage_pu) {
  const Sequence sequence = is_soft_start_rising() ? Sequence::kSoftStart : select_slower_sequence();
  const double pending_width_pu = state_.change_width_pu;
  state_.change_width_pu = std::max(state_.change_width_pu, state_.voltage.high_pu - state_.voltage.low_pu);
  if (setpoint_.mode == ControlMode::kFieldCurrent) {
    state_.field_current.restart(state_.tracked_field_current_pu, row.field_current_pu);
  } else if (previous.mode != ControlMode::kVoltage) {
    const double ramp_pu = state_.voltage.ramp_pu;
    state_.voltage.restart(state_.tracked_voltage_pu, voltage_pu);
    // The regulator keeps its voltage reference, which can still lead the voltage by what is left of a step.
    if (previous.mode != ControlMode::kFieldCurrent)
      state_.voltage.second_ramp_pu = move_towards(state_.tracked_voltage_pu, ramp_pu, pending_width_pu);
  } else if (state_.sequence != Sequence::kNone) {
    // The regulator may have ended that sequence, and so be anywhere between the ramp and the setpoint.
    state_.voltage.second_ramp_pu = previous.value_pu;
  }
  begin_sequence(sequence);
}

SetpointEnvelope::Sequence SetpointEnvelope::select_slower_sequence() const {
  const bool is_soft_start_slower = config_.soft_start_ramp_pu_s <= config_.transfer_ramp_pu_s;
  return state_.sequence == Sequence::kSoftStart && is_soft_start_slower ? Sequence::kSoftStart : Sequence::kTransfer;
}

void SetpointEnvelope::begin_sequence(Sequence sequence) {
  state_.sequence = sequence;
  state_.lowest_target_pu = HUGE_VAL;
  state_.sequence_end_ns = kNever;
}

bool SetpointEnvelope::is_soft_start_rising() const {
  return state_.sequence == Sequence::kSoftStart && state_.sequence_end_ns == kNever &&
         state_.voltage.ramp_pu < state_.lowest_target_pu;
}

double SetpointEnvelope::get_voltage_rate_pu_s(const MachineObservation& row) const {
  double rate_pu_s = config_.ramp_pu_s;
  if (rate_pu_s == 0) {
    rate_pu_s = config_.limiters.enabled && row.breaker_closed != 0 ? config_.limiters.step_ramp_pu_s : HUGE_VAL;
  }
  if (is_soft_start_rising()) return config_.soft_start_ramp_pu_s;
  if (setpoint_.mode != ControlMode::kVoltage) return config_.transfer_ramp_pu_s;
  if (state_.sequence == Sequence::kSoftStart) return std::min(rate_pu_s, config_.soft_start_ramp_pu_s);
  return state_.sequence == Sequence::kTransfer ? std::min(rate_pu_s, config_.transfer_ramp_pu_s) : rate_pu_s;
}

void SetpointEnvelope::advance_voltage(TimeNs time_ns, const MachineObservation& row, double target_pu,
                                       double decay_factor) {
  // A NaN voltage is a breach, and must not stay in the envelope.
  if (std::isnan(target_pu)) return;
  state_.lowest_target_pu = std::min(state_.lowest_target_pu, target_pu);
  // A soft start limits only the rise of the reference.
  if (state_.sequence == Sequence::kSoftStart && row.breaker_closed == 0)
    state_.voltage.second_ramp_pu = std::min(state_.voltage.second_ramp_pu, target_pu);
  state_.voltage.advance(target_pu, get_voltage_rate_pu_s(row) * cycle_s_, decay_factor);
  if (state_.sequence == Sequence::kNone || state_.voltage.ramp_pu != target_pu ||
      state_.voltage.second_ramp_pu != target_pu)
    return;
  state_.sequence_end_ns = std::min(state_.sequence_end_ns, time_ns + kSequenceMarginNs);
  if (time_ns >= state_.sequence_end_ns) state_.sequence = Sequence::kNone;
}

EnvelopeSample SetpointEnvelope::follow_voltage(TimeNs time_ns, const MachineObservation& row, double voltage_pu,
                                                double target_pu) {
  advance_voltage(time_ns, row, target_pu, decay_factor_);
  return {.quantity = {"voltage", voltage_pu, target_pu, kVoltageBandPu * target_pu},
          .excess_pu = state_.voltage.compute_distance_pu(voltage_pu) - kVoltageBandPu,
          .width_pu = state_.voltage.high_pu - state_.voltage.low_pu,
          .decay_factor = decay_factor_,
          .voltage_error_pct = compute_voltage_error_pct(voltage_pu, target_pu),
          .is_changing = state_.voltage.ramp_pu != target_pu};
}

EnvelopeSample SetpointEnvelope::follow_reactive_power(TimeNs time_ns, const MachineObservation& row, double voltage_pu,
                                                       bool is_new) {
  double setpoint_pu = setpoint_.value_pu;
  if (setpoint_.mode == ControlMode::kPowerFactor)
    setpoint_pu = std::abs(row.active_power_pu) * std::sqrt(1 - setpoint_pu * setpoint_pu) / setpoint_pu;
  // The voltage that gives the requested reactive power at the present bus voltage.
  const double target_pu = voltage_pu + reactance_pu_ * (setpoint_pu - row.reactive_power_pu);
  if (is_new) {
    state_.change_width_pu = std::max(state_.change_width_pu, std::abs(target_pu - voltage_pu));
    range_entry_pu_ =
        std::max({range_entry_pu_, config_.setpoint_min_pu - voltage_pu, voltage_pu - config_.setpoint_max_pu});
  }
  advance_voltage(time_ns, row, target_pu, reactive_decay_factor_);
  double bound_distance_pu = HUGE_VAL;
  if (target_pu > config_.setpoint_max_pu) bound_distance_pu = config_.setpoint_max_pu - voltage_pu;
  if (target_pu < config_.setpoint_min_pu) bound_distance_pu = voltage_pu - config_.setpoint_min_pu;
  return {.quantity = {"reactive power", row.reactive_power_pu, setpoint_pu, kReactivePowerBandPu},
          .excess_pu = state_.voltage.compute_distance_pu(voltage_pu) - reactance_pu_ * kReactivePowerBandPu,
          .width_pu = state_.change_width_pu,
          .decay_factor = reactive_decay_factor_,
          .voltage_error_pct = compute_voltage_error_pct(voltage_pu, target_pu),
          .is_changing = state_.voltage.ramp_pu != target_pu,
          .setpoint_bound_distance_pu = bound_distance_pu - kVoltageBandPu - kOvershootRatio * range_entry_pu_};
}

bool SetpointEnvelope::follow_station_target(const MachineObservation& row, bool is_new) {
  // A grid as stiff as the transformer takes half of a change of the terminal voltage.
  constexpr double kTerminalPerBus = 2;
  double& width_pu = state_.change_width_pu;
  width_pu =
      std::max(width_pu, width_pu / decay_factor_ - std::min(config_.transfer_ramp_pu_s * cycle_s_, kMaxJointStepPu));
  if (is_new) {
    const double error_pu = setpoint_.mode == ControlMode::kBusVoltage
                                ? setpoint_.value_pu - compensate_voltage(row, -transformer_x_pu_)
                                : reactance_pu_ * (setpoint_.value_pu - row.reactive_power_pu);
    width_pu = std::max(width_pu, kTerminalPerBus * std::abs(error_pu));
  }
  return width_pu >= kMinCausePu;
}

EnvelopeSample SetpointEnvelope::follow_field_current(const MachineObservation& row, bool is_flashing) {
  if (is_flashing) state_.field_current.restart(row.field_current_pu, row.field_current_pu);
  state_.field_current.advance(setpoint_.value_pu, config_.field_ramp_pu_s * cycle_s_, decay_factor_);
  const bool needs_soft_start = row.breaker_closed == 0 && config_.get_flashing_ratio(setpoint_) < 1;
  begin_sequence(needs_soft_start ? Sequence::kSoftStart : select_slower_sequence());
  return {.quantity = {"field current", row.field_current_pu, setpoint_.value_pu, kFieldCurrentBandPu},
          .excess_pu = (state_.field_current.compute_distance_pu(row.field_current_pu) - kFieldCurrentBandPu) /
                       kFieldCurrentPerVoltage,
          .width_pu = (state_.field_current.high_pu - state_.field_current.low_pu) / kFieldCurrentPerVoltage +
                      state_.change_width_pu,
          .decay_factor = decay_factor_,
          .is_changing = state_.field_current.ramp_pu != setpoint_.value_pu,
          .is_field_current_mode = true};
}

EnvelopeSample SetpointEnvelope::follow_de_excitation(double voltage_pu) {
  begin_sequence(Sequence::kSoftStart);
  state_.voltage.advance(0, HUGE_VAL, de_excitation_decay_factor_);
  // If the breaker closes, the soft start begins at the voltage that is left.
  if (!std::isnan(voltage_pu)) state_.voltage.ramp_pu = state_.voltage.second_ramp_pu = voltage_pu;
  const double excess_pu = state_.voltage.compute_distance_pu(voltage_pu) - kVoltageBandPu;
  return {
      .quantity = {"voltage", voltage_pu, 0, kVoltageBandPu}, .excess_pu = excess_pu, .decay_factor = decay_factor_};
}

}  // namespace peerex
