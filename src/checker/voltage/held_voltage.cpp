#include "checker/voltage/held_voltage.h"

#include "checker/limits.h"

namespace peerex {
namespace {

constexpr double kHeldVoltageBandPu = 0.01;

}  // namespace

HeldVoltage judge_held_voltage(const RegulatorConfig& regulator, const JointSample& previous, const JointSample& sample,
                               bool is_displaced, HeldVoltageState& state) {
  using enum HeldVoltage::Finding;
  const ControlMode mode = sample.setpoint.mode;
  if (sample.is_disconnected || !(sample.has_no_order || mode == ControlMode::kHold || mode == ControlMode::kOff)) {
    state = {};
    return {};
  }
  const bool must_hold = sample.has_no_order || (mode == ControlMode::kHold && !sample.is_displaced);
  // Controllers that have lost their state hold the voltage that they find.
  if (mode == ControlMode::kOff || (mode == ControlMode::kHold && must_hold && previous.is_displaced))
    state.held_pu = NAN;
  state.limited_error_pu *= compute_decay_factor(kWidthIntervalNs, kDecayTimeS);
  const double allowance_pu = kBusPerTerminal * sample.allowance_pu;
  if (std::isnan(state.held_pu) && !sample.has_active_limit) {
    // Only an undisturbed voltage shows the reference that is held. That is within the range of setpoints.
    constexpr double kMaxUncertaintyPu = kHeldVoltageBandPu / 2;
    if (must_hold && allowance_pu + state.limited_error_pu < kMaxUncertaintyPu &&
        sample.voltage_pu > regulator.setpoint_min_pu - kMaxUncertaintyPu &&
        sample.voltage_pu < regulator.setpoint_max_pu + kMaxUncertaintyPu)
      state.held_pu = sample.voltage_pu;
    return {};
  }
  const double expected_pu = std::isnan(state.held_pu) ? sample.reference_pu : state.held_pu;
  // The first value can have the end of a transient, so the voltage may settle from there to the reference.
  const bool is_settling = mode == ControlMode::kHold && sample.has_twin &&
                           std::abs(sample.reference_pu - expected_pu) <= kHeldVoltageBandPu;
  const double error_pu = std::min(std::abs(sample.voltage_pu - expected_pu),
                                   is_settling ? std::abs(sample.voltage_pu - sample.reference_pu) : HUGE_VAL);
  if (sample.has_active_limit) state.limited_error_pu = std::max(state.limited_error_pu, error_pu);
  if (error_pu <= kHeldVoltageBandPu) return {};
  const double excess_pu = error_pu - kHeldVoltageBandPu - allowance_pu;
  if (excess_pu <= state.limited_error_pu) return {excess_pu <= 0 ? kUnsettled : kLimited, expected_pu};
  return {is_displaced && !sample.has_no_order ? kDisplaced : kNotHeld, expected_pu};
}

}  // namespace peerex
