#include "physics/generator.h"

#include <algorithm>

#include "control/filter.h"

namespace peerex {
namespace {

/// In multiples of the field's resistance. A crowbar also connects it while the field current is negative.
constexpr double kDischargeResistance = 3;
/// The excitation transformer saturates, which bounds a runaway self-excitation.
constexpr double kMaxSupplyVoltagePu = 2;
/// Torque per unit of speed deviation. On the grid the governor acts only on an overspeed beyond its deadband.
constexpr double kGovernorGain = 5;
constexpr double kGovernorDeadbandPu = 0.04;
constexpr double kLoadingRatePuS = 0.01;
/// Braking by losses, with the guide vanes closed.
constexpr double kMinTurbineOutputPu = -0.1;
/// The flashing source stays connected a little beyond the voltage at which the regulator takes over.
constexpr double kFlashingOverlapPu = 0.005;

}  // namespace

void Generator::State::add_scaled(const State& rate, double step_s) {
  field_flux += rate.field_flux * step_s;
  direct_damper_flux += rate.direct_damper_flux * step_s;
  quadrature_damper_flux += rate.quadrature_damper_flux * step_s;
  speed_deviation += rate.speed_deviation * step_s;
  angle_turns += rate.angle_turns * step_s;
}

Generator::Generator(const UnitConfig& unit, double frequency_hz, Phasor voltage_pu, Phasor power_pu)
    : turbine_output_pu_(power_pu.real()),
      config_(unit.generator),
      saturation_(config_),
      rate_scale_{1 / config_.tdo_p, 1 / config_.tdo_pp, 1 / config_.tqo_pp, 1 / (2 * config_.h), frequency_hz},
      field_flux_weight_((config_.xd_pp - config_.xl) / (config_.xd_p - config_.xl)),
      damper_coupling_((1 - field_flux_weight_) / (config_.xd_p - config_.xl)),
      has_independent_supply_(unit.regulator.has_independent_supply()),
      kp_(unit.regulator.kp),
      kc_(unit.regulator.kc),
      flashing_voltage_pu_(unit.regulator.flashing_voltage_pu),
      flashing_end_pu_(unit.regulator.flashing_end_pu + kFlashingOverlapPu) {
  if (config_.breaker_closed) susceptance_pu_ = 1 / (config_.xd_pp + config_.transformer_x_pu);
  const double magnitude_pu = get_magnitude(voltage_pu);
  if (magnitude_pu > 0) {
    const SteadyState steady = solve_steady_state(config_, magnitude_pu, power_pu);
    state_ = {.field_flux = steady.field_flux_pu,
              .direct_damper_flux = steady.field_flux_pu - (config_.xd_p - config_.xl) * steady.direct_current_pu,
              .quadrature_damper_flux = (config_.xq - config_.xd_pp) * steady.quadrature_current_pu,
              .angle_turns = std::arg(steady.rotor * voltage_pu) / kRadiansPerTurn};
    const double field_current_pu = steady.measurement.field_current_pu;
    const double supply_pu = kp_ * (has_independent_supply_ ? 1 : magnitude_pu);
    supply_.command = field_current_pu / get_ceiling_voltage_pu(supply_pu, kc_ * field_current_pu);
    start_output_ = {voltage_pu,        std::conj(power_pu / voltage_pu), field_current_pu, field_current_pu, 0,
                     state_.angle_turns};
    end_output_ = start_output_;
  }
  update_source();
}

double Generator::get_max_step_s() const {
  const double external_x_pu = config_.transformer_x_pu;
  return 0.5 * (config_.xd_pp + external_x_pu) *
         std::min({config_.tdo_p / (config_.xd + external_x_pu), config_.tdo_pp / (config_.xd_p + external_x_pu),
                   config_.tqo_pp / (config_.xq + external_x_pu)});
}

void Generator::update_source() {
  rotor_ = make_unit_phasor(state_.angle_turns);
  const double direct_flux =
      state_.direct_damper_flux + field_flux_weight_ * (state_.field_flux - state_.direct_damper_flux);
  source_pu_ = multiply_phasors({direct_flux, -state_.quadrature_damper_flux}, rotor_);
  // GENSAL neglects the effect of speed on voltage. That is exact enough on the grid, but not after a load rejection.
  if (!is_breaker_closed()) source_pu_ *= 1 + state_.speed_deviation;
}

double Generator::compute_field_voltage_pu(const GeneratorOutput& output) const {
  const double discharge_voltage_pu = -kDischargeResistance * output.field_current_pu;
  if (supply_.is_field_breaker_open) return discharge_voltage_pu;
  const double voltage_pu = std::min(get_magnitude(output.voltage_pu), kMaxSupplyVoltagePu);
  const double supply_pu = kp_ * (has_independent_supply_ ? 1 : voltage_pu);
  double field_voltage_pu =
      supply_.command * get_ceiling_voltage_pu(supply_pu, kc_ * supply_.loading_factor * output.field_current_pu);
  if (output.field_current_pu < 0) field_voltage_pu = std::max(field_voltage_pu, discharge_voltage_pu);
  if (voltage_pu < flashing_end_pu_ && supply_.is_flashing_enabled && !is_breaker_closed()) {
    field_voltage_pu = std::max(field_voltage_pu, flashing_voltage_pu_);
  }
  return field_voltage_pu + supply_.series_voltage_pu;
}

Generator::State Generator::compute_rate(Phasor bus_voltage_pu, GeneratorOutput& output) const {
  const Phasor j_current_pu = (source_pu_ - bus_voltage_pu) * susceptance_pu_;
  const Phasor rotor_current_pu = multiply_phasors(j_current_pu, std::conj(rotor_));
  const double direct_current_pu = rotor_current_pu.real();
  const double damper_drive =
      state_.field_flux - state_.direct_damper_flux - (config_.xd_p - config_.xl) * direct_current_pu;
  output.current_pu = {j_current_pu.imag(), -j_current_pu.real()};
  output.voltage_pu = source_pu_ - config_.xd_pp * j_current_pu;
  output.field_current_pu = state_.field_flux + saturation_.get_extra_current_pu(state_.field_flux) +
                            (config_.xd - config_.xd_p) * (direct_current_pu + damper_coupling_ * damper_drive);
  output.field_voltage_pu = compute_field_voltage_pu(output);
  output.speed_deviation_pu = state_.speed_deviation;
  output.rotor_angle_turns = state_.angle_turns;

  double torque_pu = turbine_output_pu_;
  if (config_.turbine == TurbineModel::kConstantPower) torque_pu /= 1 + state_.speed_deviation;
  return {rate_scale_.field_flux * (output.field_voltage_pu - output.field_current_pu),
          rate_scale_.direct_damper_flux * damper_drive,
          rate_scale_.quadrature_damper_flux *
              ((config_.xq - config_.xd_pp) * rotor_current_pu.imag() - state_.quadrature_damper_flux),
          rate_scale_.speed_deviation * (torque_pu - output.get_power_pu().real() - config_.d * state_.speed_deviation),
          rate_scale_.angle_turns * state_.speed_deviation};
}

void Generator::predict_state(Phasor bus_voltage_pu, double step_s) {
  state_.angle_turns = std::abs(state_.angle_turns) > 0.5 ? wrap_turns(state_.angle_turns) : state_.angle_turns;
  start_rate_ = compute_rate(bus_voltage_pu, start_output_);
  state_.add_scaled(start_rate_, step_s);
  update_source();
}

void Generator::correct_state(Phasor bus_voltage_pu, double step_s) {
  state_.add_scaled(compute_rate(bus_voltage_pu, end_output_), step_s / 2);
  state_.add_scaled(start_rate_, -step_s / 2);
  update_source();
  advance_turbine(step_s);
}

void Generator::advance_turbine(double step_s) {
  const double demand_pu =
      is_breaker_closed()
          ? config_.active_power_pu - kGovernorGain * std::max(state_.speed_deviation - kGovernorDeadbandPu, 0.0)
          : -kGovernorGain * state_.speed_deviation;
  if (demand_pu == turbine_output_pu_) return;
  const bool is_loading = is_breaker_closed() && demand_pu > turbine_output_pu_;
  turbine_output_pu_ = limit_rate(turbine_output_pu_, std::max(demand_pu, kMinTurbineOutputPu),
                                  step_s * (is_loading ? kLoadingRatePuS : 1 / config_.gate_stroke_s));
}

GeneratorOutput Generator::get_output(double fraction) const {
  const auto interpolate = [&](auto member) {
    return start_output_.*member + (end_output_.*member - start_output_.*member) * fraction;
  };
  return {interpolate(&GeneratorOutput::voltage_pu),         interpolate(&GeneratorOutput::current_pu),
          interpolate(&GeneratorOutput::field_voltage_pu),   interpolate(&GeneratorOutput::field_current_pu),
          interpolate(&GeneratorOutput::speed_deviation_pu), interpolate(&GeneratorOutput::rotor_angle_turns)};
}

void Generator::set_supply(const FieldSupply& supply, double elapsed_s) {
  supply_ = supply;
  const double field_voltage_pu = compute_field_voltage_pu(end_output_);
  const double flux_change = rate_scale_.field_flux * (field_voltage_pu - end_output_.field_voltage_pu) * elapsed_s;
  end_output_.field_voltage_pu = field_voltage_pu;
  state_.field_flux += flux_change;
  source_pu_ += rotor_ * (field_flux_weight_ * flux_change);
}

void Generator::open_breaker() {
  if (!is_breaker_closed()) return;
  susceptance_pu_ = 0;
  update_source();
}

void Generator::close_breaker(Phasor bus_voltage_pu) {
  susceptance_pu_ = 1 / (config_.xd_pp + config_.transformer_x_pu);
  const double speed_pu = 1 + state_.speed_deviation;
  state_ = {.field_flux = state_.field_flux * speed_pu,
            .direct_damper_flux = state_.direct_damper_flux * speed_pu,
            .angle_turns = std::arg(bus_voltage_pu) / kRadiansPerTurn};
  turbine_output_pu_ = 0;
  update_source();
}

}  // namespace peerex
