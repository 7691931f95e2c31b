#include "physics/generator.h"

#include <algorithm>

#include "core/portable_math.h"

namespace peerex {
namespace {

/// In multiples of the field's resistance. A crowbar also connects it while the field current is negative.
constexpr double kDischargeResistance = 3;
/// The excitation transformer saturates, which bounds a runaway self-excitation.
constexpr double kMaxSupplyVoltagePu = 2;
/// The flashing source stays connected a little beyond the voltage at which the regulator takes over.
constexpr double kFlashingOverlapPu = 0.005;

}  // namespace

void Generator::State::add_scaled(const State& rate, double step_s) {
  field_flux += rate.field_flux * step_s;
  direct_damper_flux += rate.direct_damper_flux * step_s;
  quadrature_damper_flux += rate.quadrature_damper_flux * step_s;
  quadrature_flux += rate.quadrature_flux * step_s;
  speed_deviation += rate.speed_deviation * step_s;
  angle_turns += rate.angle_turns * step_s;
}

Generator::Generator(const UnitConfig& unit, double frequency_hz, Phasor voltage_pu, Phasor power_pu,
                     const BusConnection& connection)
    : state_{.speed_deviation = unit.generator.breaker_closed ? connection.speed_deviation_pu : 0},
      rating_ratio_(connection.rating_ratio),
      config_(unit.generator),
      saturation_(config_),
      rate_scale_{1 / config_.tdo_p, 1 / config_.tdo_pp, 1 / config_.tqo_pp, 0, 1 / (2 * config_.h), frequency_hz},
      field_flux_weight_((config_.xd_pp - config_.xl) / (config_.xd_p - config_.xl)),
      damper_coupling_((1 - field_flux_weight_) / (config_.xd_p - config_.xl)),
      has_independent_supply_(unit.regulator.has_independent_supply()),
      kp_(unit.regulator.kp),
      kc_(unit.regulator.kc),
      flashing_voltage_pu_(unit.regulator.flashing_voltage_pu),
      flashing_end_pu_(unit.regulator.flashing_end_pu + kFlashingOverlapPu),
      turbine_(unit, power_pu.real() / (1 + state_.speed_deviation) + config_.d * state_.speed_deviation,
               state_.speed_deviation),
      exciter_(make_rotating_exciter(unit.regulator)) {
  if (config_.has_round_rotor()) {
    rate_scale_.quadrature_flux = 1 / config_.tqo_p;
    quadrature_weight_ = (config_.xd_pp - config_.xl) / (config_.xq_p - config_.xl);
    quadrature_coupling_ = (1 - quadrature_weight_) / (config_.xq_p - config_.xl);
  }
  if (config_.breaker_closed) susceptance_pu_ = 1 / (config_.xd_pp + config_.transformer_x_pu);
  const double magnitude_pu = get_magnitude(voltage_pu);
  if (magnitude_pu > 0) {
    const SteadyState steady = solve_steady_state(config_, magnitude_pu, power_pu);
    state_ = {.field_flux = steady.field_flux_pu,
              .direct_damper_flux = steady.field_flux_pu - (config_.xd_p - config_.xl) * steady.direct_current_pu,
              .quadrature_damper_flux = steady.quadrature_flux_pu,
              .speed_deviation = state_.speed_deviation,
              .angle_turns = compute_argument(steady.rotor * voltage_pu) / kRadiansPerTurn};
    if (config_.has_round_rotor()) {
      state_.quadrature_flux =
          steady.quadrature_flux_pu - (config_.xq_p - config_.xd_pp) * steady.quadrature_current_pu;
      state_.quadrature_damper_flux += (config_.xd_pp - config_.xl) * steady.quadrature_current_pu;
    }
    const double field_current_pu = steady.measurement.field_current_pu;
    const double supply_pu = kp_ * (has_independent_supply_ ? 1 : magnitude_pu);
    supply_.command = exciter_ ? exciter_->get_steady_input_pu(field_current_pu) / kp_
                               : field_current_pu / get_ceiling_voltage_pu(supply_pu, kc_ * field_current_pu);
    exciter_voltage_pu_ = field_current_pu;
    start_output_ = {voltage_pu,       std::conj(power_pu / voltage_pu), field_current_pu,
                     field_current_pu, state_.speed_deviation,           state_.angle_turns};
    end_output_ = start_output_;
  }
  update_sources({this, 1});
}

double Generator::get_max_step_s() const {
  const double external_x_pu = config_.transformer_x_pu;
  return 0.5 * (config_.xd_pp + external_x_pu) *
         std::min({config_.tdo_p / (config_.xd + external_x_pu), config_.tdo_pp / (config_.xd_p + external_x_pu),
                   config_.tqo_pp / (config_.xq + external_x_pu)});
}

Phasor Generator::get_subtransient_flux_pu() const {
  return {
      state_.direct_damper_flux + field_flux_weight_ * (state_.field_flux - state_.direct_damper_flux),
      -state_.quadrature_damper_flux - quadrature_weight_ * (state_.quadrature_flux - state_.quadrature_damper_flux)};
}

void Generator::update_source(Phasor rotor) {
  rotor_ = rotor;
  source_pu_ = multiply_phasors(get_subtransient_flux_pu(), rotor_);
  // The models neglect the effect of speed on voltage. That is exact enough on the grid, but not after a load
  // rejection.
  if (!is_breaker_closed()) source_pu_ *= 1 + state_.speed_deviation;
}

void Generator::update_sources(std::span<Generator> generators) {
  // One phasor is a chain of 22 dependent operations, so several at once take hardly longer.
  constexpr std::size_t kLaneCount = 8;
  using Lanes [[gnu::vector_size(kLaneCount * sizeof(double))]] = double;
  for (std::size_t first = 0; first < generators.size(); first += kLaneCount) {
    const std::span batch = generators.subspan(first, std::min(kLaneCount, generators.size() - first));
    Lanes turns{}, cosines, sines;
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < kLaneCount; ++lane)
      turns[lane] = batch[std::min(lane, batch.size() - 1)].state_.angle_turns;
    compute_unit_phasor(turns, cosines, sines);
    for (std::size_t lane = 0; lane < batch.size(); ++lane) batch[lane].update_source({cosines[lane], sines[lane]});
  }
}

[[gnu::always_inline]] inline double Generator::compute_field_voltage_pu(const GeneratorOutput& output) const {
  const double discharge_voltage_pu = -kDischargeResistance * output.field_current_pu;
  if (supply_.is_field_breaker_open) return discharge_voltage_pu;
  const double voltage_pu = std::min(get_magnitude(output.voltage_pu), kMaxSupplyVoltagePu);
  const double supply_pu = kp_ * (has_independent_supply_ ? 1 : voltage_pu);
  double field_voltage_pu =
      exciter_
          ? exciter_voltage_pu_
          : supply_.command * get_ceiling_voltage_pu(supply_pu, kc_ * supply_.loading_factor * output.field_current_pu);
  if (output.field_current_pu < 0) field_voltage_pu = std::max(field_voltage_pu, discharge_voltage_pu);
  if (voltage_pu < supply_.flashing_ratio * flashing_end_pu_ && !is_breaker_closed()) {
    field_voltage_pu = std::max(field_voltage_pu, flashing_voltage_pu_);
  }
  return field_voltage_pu + supply_.series_voltage_pu;
}

[[gnu::always_inline]] inline Generator::State Generator::compute_rate(const BusState& bus,
                                                                       GeneratorOutput& output) const {
  const Phasor j_current_pu = (source_pu_ - bus.voltage_pu) * susceptance_pu_;
  const Phasor rotor_current_pu = multiply_phasors(j_current_pu, std::conj(rotor_));
  const double direct_current_pu = rotor_current_pu.real();
  const double damper_drive =
      state_.field_flux - state_.direct_damper_flux - (config_.xd_p - config_.xl) * direct_current_pu;
  double saturation_current_pu = 0;
  double quadrature_saturation_pu = 0;
  double quadrature_damper_drive = 0;
  double quadrature_drive = 0;
  if (config_.model == MachineModel::kGensal) {
    saturation_current_pu = saturation_.get_extra_current_pu(state_.field_flux);
  } else {
    const Phasor flux_pu = get_subtransient_flux_pu();
    const Phasor extra_current_pu = flux_pu * saturation_.get_factor(get_magnitude(flux_pu));
    saturation_current_pu = extra_current_pu.real();
    quadrature_saturation_pu = get_saturation_ratio(config_) * extra_current_pu.imag();
  }
  if (!config_.has_round_rotor()) {
    quadrature_damper_drive = (config_.xq - config_.xd_pp) * rotor_current_pu.imag() - state_.quadrature_damper_flux +
                              quadrature_saturation_pu;
  } else {
    quadrature_damper_drive =
        state_.quadrature_flux - state_.quadrature_damper_flux + (config_.xq_p - config_.xl) * rotor_current_pu.imag();
    quadrature_drive =
        (config_.xq - config_.xq_p) * (rotor_current_pu.imag() - quadrature_coupling_ * quadrature_damper_drive) +
        quadrature_saturation_pu - state_.quadrature_flux;
  }
  output.current_pu = {j_current_pu.imag(), -j_current_pu.real()};
  output.voltage_pu = source_pu_ - config_.xd_pp * j_current_pu;
  output.field_current_pu = state_.field_flux + saturation_current_pu +
                            (config_.xd - config_.xd_p) * (direct_current_pu + damper_coupling_ * damper_drive);
  output.field_voltage_pu = compute_field_voltage_pu(output);
  output.speed_deviation_pu = state_.speed_deviation;
  output.rotor_angle_turns = state_.angle_turns;

  const double torque_pu =
      turbine_.get_torque_pu(state_.speed_deviation) - output.get_power_pu().real() * bus.inverse_speed_pu;
  return {rate_scale_.field_flux * (output.field_voltage_pu - output.field_current_pu),
          rate_scale_.direct_damper_flux * damper_drive,
          rate_scale_.quadrature_damper_flux * quadrature_damper_drive,
          rate_scale_.quadrature_flux * quadrature_drive,
          rate_scale_.speed_deviation * (torque_pu - config_.d * state_.speed_deviation),
          rate_scale_.angle_turns * (state_.speed_deviation - bus.speed_deviation_pu)};
}

void Generator::predict_states(std::span<Generator> generators, const BusState& bus, double step_s) {
  for (Generator& generator : generators) {
    State& state = generator.state_;
    if (std::abs(state.angle_turns) > 0.5) state.angle_turns = wrap_turns(state.angle_turns);
    generator.start_rate_ = generator.compute_rate(bus, generator.start_output_);
    state.add_scaled(generator.start_rate_, step_s);
    if (generator.exciter_) {
      generator.exciter_voltage_pu_ =
          generator.exciter_->step(generator.exciter_voltage_pu_, generator.supply_.command * generator.kp_, step_s);
    }
  }
  update_sources(generators);
}

void Generator::correct_states(std::span<Generator> generators, const BusState& bus, double step_s) {
  for (Generator& generator : generators) {
    generator.state_.add_scaled(generator.compute_rate(bus, generator.end_output_), step_s / 2);
    generator.state_.add_scaled(generator.start_rate_, -step_s / 2);
    generator.turbine_.step(generator.state_.speed_deviation, generator.is_breaker_closed(), step_s);
  }
  update_sources(generators);
}

GeneratorOutput Generator::get_output(double fraction) const {
  const auto interpolate = [&](auto member) {
    return start_output_.*member + (end_output_.*member - start_output_.*member) * fraction;
  };
  return {interpolate(&GeneratorOutput::voltage_pu),         interpolate(&GeneratorOutput::current_pu),
          interpolate(&GeneratorOutput::field_voltage_pu),   interpolate(&GeneratorOutput::field_current_pu),
          interpolate(&GeneratorOutput::speed_deviation_pu), interpolate(&GeneratorOutput::rotor_angle_turns)};
}

double Generator::compute_field_gain_pu(const Measurement& measurement) const {
  constexpr double kMinFieldCurrentPu = 0.05;
  if (exciter_ || measurement.field_current_pu < kMinFieldCurrentPu) return std::nan("");
  const double supply_pu = kp_ * (has_independent_supply_ ? 1 : std::min(measurement.voltage_pu, kMaxSupplyVoltagePu));
  return get_ceiling_voltage_pu(supply_pu, kc_ * supply_.loading_factor * measurement.field_current_pu);
}

void Generator::set_supply(const FieldSupply& supply, double elapsed_s) {
  if (exciter_)
    exciter_voltage_pu_ =
        exciter_->correct_voltage_pu(exciter_voltage_pu_, (supply.command - supply_.command) * kp_, elapsed_s);
  // A copy of the whole structure would wait for the caller's narrower stores.
  supply_.command = supply.command;
  supply_.loading_factor = supply.loading_factor;
  supply_.series_voltage_pu = supply.series_voltage_pu;
  supply_.flashing_ratio = supply.flashing_ratio;
  supply_.is_field_breaker_open = supply.is_field_breaker_open;
  const double field_voltage_pu = compute_field_voltage_pu(end_output_);
  const double flux_change = rate_scale_.field_flux * (field_voltage_pu - end_output_.field_voltage_pu) * elapsed_s;
  end_output_.field_voltage_pu = field_voltage_pu;
  state_.field_flux += flux_change;
  source_pu_ += rotor_ * (field_flux_weight_ * flux_change);
}

void Generator::open_breaker() {
  if (!is_breaker_closed()) return;
  susceptance_pu_ = 0;
  update_source(rotor_);
}

void Generator::close_breaker(const BusState& bus) {
  susceptance_pu_ = 1 / (config_.xd_pp + config_.transformer_x_pu);
  const double speed_pu = 1 + state_.speed_deviation;
  state_ = {.field_flux = state_.field_flux * speed_pu,
            .direct_damper_flux = state_.direct_damper_flux * speed_pu,
            .speed_deviation = bus.speed_deviation_pu,
            .angle_turns = compute_argument(bus.voltage_pu) / kRadiansPerTurn};
  turbine_.unload(bus.speed_deviation_pu);
  update_sources({this, 1});
}

}  // namespace peerex
