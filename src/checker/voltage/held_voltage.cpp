#include "checker/voltage/held_voltage.h"

#include "checker/limits.h"

namespace peerex {
namespace {

constexpr double kHeldVoltageBandPu = 0.01;
/// A voltage with a smaller allowance is undisturbed.
constexpr double kMaxUncertaintyPu = kHeldVoltageBandPu / 2;

/// Returns the distance of the voltage from what the unit may hold. Requires state.held_pu.
double compute_held_error_pu(const JointSample& sample, const HeldVoltageState& state) {
  const double error_pu = std::abs(sample.voltage_pu - state.held_pu);
  if (!sample.has_twin || sample.has_no_order) return error_pu - state.uncertainty_pu;
  // The first value can have a transient, so the voltage may settle from there to the reference.
  const bool can_settle = std::abs(sample.reference_pu - state.held_pu) <= kHeldVoltageBandPu + state.uncertainty_pu;
  return can_settle ? std::min(error_pu, std::abs(sample.voltage_pu - sample.reference_pu)) : error_pu;
}

/// Takes the first voltage within the range of setpoints. If that is disturbed, the first undisturbed one that is
/// consistent with it replaces it.
void update_held_voltage(const RegulatorConfig& regulator, const JointSample& sample, double uncertainty_pu,
                         HeldVoltageState& state) {
  if (!(sample.voltage_pu > regulator.setpoint_min_pu - kMaxUncertaintyPu &&
        sample.voltage_pu < regulator.setpoint_max_pu + kMaxUncertaintyPu))
    return;
  const bool is_undisturbed = uncertainty_pu < kMaxUncertaintyPu;
  if (std::isnan(state.held_pu) ||
      (is_undisturbed && state.uncertainty_pu > 0 && compute_held_error_pu(sample, state) <= kHeldVoltageBandPu)) {
    state.held_pu = sample.voltage_pu;
    state.uncertainty_pu = is_undisturbed ? 0 : static_cast<float>(uncertainty_pu);
  }
}

}  // namespace

HeldVoltage judge_held_voltage(const RegulatorConfig& regulator, const JointSample& previous, const JointSample& sample,
                               bool is_displaced, HeldVoltageState& state) {
  using enum HeldVoltage::Finding;
  const ControlMode mode = sample.setpoint.mode;
  if (sample.is_disconnected || !(sample.has_no_order || mode == ControlMode::kHold || mode == ControlMode::kOff)) {
    state = {};
    return {};
  }
  const bool must_hold = sample.has_no_order || !sample.is_displaced;
  // Controllers that have lost their state hold the voltage that they find.
  if (!sample.has_no_order && must_hold && previous.is_displaced) state.held_pu = NAN;
  state.limited_error_pu *= compute_decay_factor(kWidthIntervalNs, kDecayTimeS);
  // The voltage can still lag the unit's earlier setpoints.
  const bool is_uncertain = std::isnan(state.held_pu) || state.uncertainty_pu > 0;
  const double allowance_pu = kBusPerTerminal * sample.allowance_pu + (is_uncertain ? sample.own_width_pu : 0);
  if (!sample.has_active_limit) {
    if (must_hold) update_held_voltage(regulator, sample, allowance_pu + state.limited_error_pu, state);
    if (std::isnan(state.held_pu)) return {};
  }
  const double expected_pu = std::isnan(state.held_pu) ? sample.reference_pu : state.held_pu;
  const double error_pu =
      std::isnan(state.held_pu) ? std::abs(sample.voltage_pu - expected_pu) : compute_held_error_pu(sample, state);
  if (sample.has_active_limit) state.limited_error_pu = std::max(state.limited_error_pu, error_pu);
  if (error_pu <= kHeldVoltageBandPu) return {};
  const double excess_pu = error_pu - kHeldVoltageBandPu - allowance_pu;
  if (excess_pu <= state.limited_error_pu) return {excess_pu <= 0 ? kUnsettled : kLimited, expected_pu};
  return {is_displaced && !sample.has_no_order ? kDisplaced : kNotHeld, expected_pu};
}

}  // namespace peerex
