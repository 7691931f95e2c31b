#include "operator/view/regulation.h"

#include <cmath>

#include "core/machine_observation.h"

namespace peerex {
namespace {

/// Below this apparent power, the ratio of the two powers is noise.
constexpr float kMinLoadPu = 0.02F;

Regulation make_regulation(const Sample& sample, std::optional<ControlMode> mode, double target,
                           std::string_view note) {
  if (mode == ControlMode::kFieldCurrent) return {mode, "field_current_pu", sample.field_current_pu, target, note};
  if (mode == ControlMode::kReactivePower) return {mode, "reactive_power_pu", sample.reactive_power_pu, target, note};
  if (mode == ControlMode::kPowerFactor) return {mode, "power_factor", compute_power_factor(sample), target, note};
  return {mode, "voltage_pu", sample.voltage_pu, target, note};
}

}  // namespace

float compute_power_factor(const Sample& sample) {
  const float apparent_power_pu = std::hypot(sample.active_power_pu, sample.reactive_power_pu);
  return apparent_power_pu >= kMinLoadPu
             ? std::copysign(sample.active_power_pu / apparent_power_pu, sample.reactive_power_pu)
             : NAN;
}

Regulation find_regulation(const ControllerStatus& status, bool is_tripped) {
  const Sample& sample = status.measurement;
  const ControlMode mode = status.setpoint.mode;
  const bool is_breaker_open = sample.breaker_closed < 0.5F;
  const auto make_substitute = [&](std::optional<ControlMode> actual_mode, std::string_view note) {
    return make_regulation(sample, actual_mode, NAN, note);
  };
  if (is_tripped || status.state != ControllerState::kDriving) {
    Regulation regulation =
        make_substitute(std::nullopt, is_tripped ? "The protection has opened the generator and field breakers"
                                                 : "No controller drives the bridges");
    regulation.is_tripped = is_tripped;
    return regulation;
  }
  if (mode == ControlMode::kOff && is_breaker_open) return make_substitute(mode, "");
  if (mode != ControlMode::kFieldCurrent && (status.limiter_mask & get_mask(Limiter::kFieldCurrentFallback)) != 0)
    return make_substitute(ControlMode::kFieldCurrent, "The voltage measurement is lost; the field current is held");
  if (mode == ControlMode::kOff)
    return make_substitute(ControlMode::kVoltage, "Off waits for the breaker to open; the voltage is held");
  if (is_breaker_open && (mode == ControlMode::kReactivePower || mode == ControlMode::kPowerFactor))
    return make_substitute(ControlMode::kVoltage, "The breaker is open; rated voltage is held");
  return make_regulation(sample, mode, status.setpoint.value_pu, "");
}

}  // namespace peerex
