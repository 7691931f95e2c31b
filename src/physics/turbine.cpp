#include "physics/turbine.h"

#include <algorithm>
#include <cmath>

#include "control/filter.h"

namespace peerex {
namespace {

/// Without a governor: torque per unit of speed deviation. On the grid it acts only on an overspeed beyond the
/// deadband.
constexpr double kOverspeedGain = 5;
constexpr double kOverspeedDeadbandPu = 0.04;
/// Braking by losses, with the guide vanes closed.
constexpr double kMinOutputPu = -0.1;

/// Returns the change of a first-order lag's output in one backward Euler step, which is stable for any lag.
double compute_lag_change(double input, double output, double lag_s, double step_s) {
  return (input - output) * step_s / (lag_s + step_s);
}

}  // namespace

double compute_steady_gate_pu(const GovernorConfig& config, double power_pu, double speed_deviation_pu) {
  if (config.model == GovernorModel::kIeeeg3) return power_pu / config.a23;
  return (power_pu + config.at * config.qnl) / (config.at - config.dturb * speed_deviation_pu);
}

double compute_steady_power_pu(const UnitConfig& unit, double initial_power_pu, double initial_speed_deviation_pu,
                               double speed_deviation_pu) {
  const auto compute_damping_pu = [&](double speed_pu) { return unit.generator.d * speed_pu * (1 + speed_pu); };
  double power_pu = initial_power_pu + compute_damping_pu(initial_speed_deviation_pu);
  if (const GovernorConfig& governor = unit.governor; governor.enabled) {
    const double gate_pu = std::clamp(compute_steady_gate_pu(governor, power_pu, initial_speed_deviation_pu) +
                                          (initial_speed_deviation_pu - speed_deviation_pu) / governor.droop_pu,
                                      governor.gmin, governor.gmax);
    power_pu = governor.model == GovernorModel::kIeeeg3
                   ? governor.a23 * gate_pu
                   : governor.at * (gate_pu - governor.qnl) - governor.dturb * gate_pu * speed_deviation_pu;
  } else if (unit.generator.turbine != TurbineModel::kConstantPower) {
    power_pu *= (1 + speed_deviation_pu) / (1 + initial_speed_deviation_pu);
  }
  return power_pu - compute_damping_pu(speed_deviation_pu);
}

HydroGovernor::HydroGovernor(const GovernorConfig& config, double power_pu, double speed_deviation_pu)
    : config_(config) {
  settle_state(power_pu, speed_deviation_pu);
  dispatch_pu_ = reference_pu_;
}

void HydroGovernor::settle_state(double power_pu, double speed_deviation_pu) {
  filtered_error_pu_ = 0;
  flow_pu_ = gate_pu_ = desired_gate_pu_ = compute_steady_gate_pu(config_, power_pu, speed_deviation_pu);
  reference_pu_ = gate_pu_ + speed_deviation_pu / config_.droop_pu;
}

double HydroGovernor::step_ieeeg3(double speed_deviation_pu, bool is_breaker_closed, double step_s) {
  reference_pu_ =
      is_breaker_closed ? limit_rate(reference_pu_, dispatch_pu_, step_s * kLoadingRatePuS / config_.a23) : 0;
  const double error_pu = config_.droop_pu * (reference_pu_ - gate_pu_) - speed_deviation_pu -
                          config_.temporary_droop_pu * (gate_pu_ - desired_gate_pu_);
  filtered_error_pu_ += compute_lag_change(error_pu, filtered_error_pu_, config_.tp, step_s);
  // The model counts the gate from its opening at no load, so only a lower one can end an overspeed.
  const double min_gate_pu = is_breaker_closed ? std::min(config_.gmin, gate_pu_) : kMinOutputPu / config_.a23;
  gate_pu_ = std::clamp(gate_pu_ + step_s * std::clamp(filtered_error_pu_ / config_.tg, config_.uc, config_.uo),
                        min_gate_pu, config_.gmax);
  desired_gate_pu_ += compute_lag_change(gate_pu_, desired_gate_pu_, config_.tr, step_s);
  flow_pu_ += compute_lag_change(gate_pu_, flow_pu_, config_.a11 * config_.tw, step_s);
  return config_.a23 * gate_pu_ - config_.a13 * config_.a21 / config_.a11 * (gate_pu_ - flow_pu_);
}

double HydroGovernor::step(double speed_deviation_pu, bool is_breaker_closed, double step_s) {
  if (config_.model == GovernorModel::kIeeeg3) return step_ieeeg3(speed_deviation_pu, is_breaker_closed, step_s);
  reference_pu_ =
      is_breaker_closed ? limit_rate(reference_pu_, dispatch_pu_, step_s * kLoadingRatePuS / config_.at) : config_.qnl;
  const double error_pu = config_.droop_pu * (reference_pu_ - desired_gate_pu_) - speed_deviation_pu;
  const double error_change_pu = compute_lag_change(error_pu, filtered_error_pu_, config_.tf, step_s);
  filtered_error_pu_ += error_change_pu;
  const double gate_change_pu =
      (error_change_pu + filtered_error_pu_ * step_s / config_.tr) / config_.temporary_droop_pu;
  desired_gate_pu_ = std::clamp(limit_rate(desired_gate_pu_, desired_gate_pu_ + gate_change_pu, config_.velm * step_s),
                                config_.gmin, config_.gmax);
  gate_pu_ += compute_lag_change(desired_gate_pu_, gate_pu_, config_.tg, step_s);

  // The water column's time constant is proportional to the gate opening, so only an implicit step is stable while
  // the gate closes. It is the positive root of ratio * velocity^2 + gate * velocity = flow + ratio.
  const double ratio = step_s / config_.tw;
  const double free_flow_pu = flow_pu_ + ratio;
  const double velocity_pu = 2 * free_flow_pu / (gate_pu_ + std::sqrt(gate_pu_ * gate_pu_ + 4 * ratio * free_flow_pu));
  flow_pu_ = gate_pu_ * velocity_pu;
  const double head_pu = velocity_pu * velocity_pu;
  return config_.at * head_pu * (flow_pu_ - config_.qnl) - config_.dturb * gate_pu_ * speed_deviation_pu;
}

Turbine::Turbine(const UnitConfig& unit, double torque_pu, double speed_deviation_pu)
    : is_output_power_(unit.governor.enabled || unit.generator.turbine == TurbineModel::kConstantPower),
      output_pu_(is_output_power_ ? torque_pu * (1 + speed_deviation_pu) : torque_pu),
      dispatch_pu_(output_pu_),
      gate_rate_pu_s_(1 / unit.generator.gate_stroke_s) {
  if (unit.governor.enabled) governor_.emplace(unit.governor, output_pu_, speed_deviation_pu);
}

void Turbine::step(double speed_deviation_pu, bool is_breaker_closed, double step_s) {
  if (governor_) {
    output_pu_ = governor_->step(speed_deviation_pu, is_breaker_closed, step_s);
    return;
  }
  const double demand_pu =
      is_breaker_closed ? dispatch_pu_ - kOverspeedGain * std::max(speed_deviation_pu - kOverspeedDeadbandPu, 0.0)
                        : -kOverspeedGain * speed_deviation_pu;
  if (demand_pu == output_pu_) return;
  const bool is_loading = is_breaker_closed && demand_pu > output_pu_;
  output_pu_ = limit_rate(output_pu_, std::max(demand_pu, kMinOutputPu),
                          step_s * (is_loading ? kLoadingRatePuS : gate_rate_pu_s_));
}

void Turbine::unload(double speed_deviation_pu) {
  output_pu_ = 0;
  if (governor_) governor_->settle_state(0, speed_deviation_pu);
}

}  // namespace peerex
