#include "control/single_input_stabiliser.h"

#include <array>
#include <cmath>
#include <utility>

namespace peerex {
namespace {

/// In the order of StabiliserInput.
constexpr std::array kInputs{&Measurement::speed_deviation_pu, &Measurement::active_power_pu, &Measurement::voltage_pu};

}  // namespace

std::shared_ptr<const SingleInputStabiliser> SingleInputStabiliser::create(const StabiliserConfig& config,
                                                                           double cycle_s) {
  if (config.model == StabiliserModel::kIeeest) return std::make_shared<SingleInputStabiliser>(config.ieeest, cycle_s);
  if (config.model == StabiliserModel::kStab2a) return std::make_shared<SingleInputStabiliser>(config.stab2a, cycle_s);
  return nullptr;
}

SingleInputStabiliser::SingleInputStabiliser(const IeeestConfig& config, double cycle_s)
    : input_(kInputs.at(static_cast<std::size_t>(config.input))),
      stages_{FirstOrderFilter::make_washout(config.t6, cycle_s),
              {config.t1, config.t2, cycle_s},
              {config.t3, config.t4, cycle_s}},
      gain_(config.ks * config.t5 / config.t6),
      min_output_pu_(config.lsmin),
      max_output_pu_(config.lsmax),
      min_voltage_pu_(config.vcl),
      max_voltage_pu_(config.vcu) {
  // The numerator goes with the denominator of the higher order, which two of first order form together.
  Quadratic first{config.a1, config.a2};
  Quadratic second{config.a3, config.a4};
  if (first.quadratic == 0) std::swap(first, second);
  if (first.quadratic == 0) {
    first = {config.a1 + config.a3, config.a1 * config.a3};
    second = {};
  }
  second_order_stages_ = {{{}, second, cycle_s}, {{config.a5, config.a6}, first, cycle_s}};
}

SingleInputStabiliser::SingleInputStabiliser(const Stab2aConfig& config, double cycle_s)
    : input_(&Measurement::active_power_pu),
      stages_(3, FirstOrderFilter::make_washout(config.t2, cycle_s)),
      gain_(-config.k2 * config.k2 * config.k2 * config.k5 * config.k5 * (config.t3 > 0 ? 1 : config.k3 + config.k4)),
      min_output_pu_(-config.hlim),
      max_output_pu_(config.hlim) {
  stages_.emplace_back(config.k4 * config.t3, config.t3, cycle_s, config.k3 + config.k4);
  stages_.insert(stages_.end(), 2, FirstOrderFilter(0, config.t5, cycle_s));
}

void SingleInputStabiliser::reset_state(const Measurement& measurement, std::span<double> state) const {
  // The second-order stages pass a steady input unchanged, and the first of the others is a washout.
  std::ranges::fill(state.first(get_state_size()), 0);
  for (std::size_t stage = 0; stage <= second_order_stages_.size(); ++stage) state[2 * stage] = measurement.*input_;
}

double SingleInputStabiliser::step(const Measurement& measurement, std::span<double> state) const {
  double signal = measurement.*input_;
  std::size_t index = 0;
  for (const SecondOrderFilter& stage : second_order_stages_) {
    signal = stage.step(signal, state.subspan(index).first<2>());
    index += 2;
  }
  for (const FirstOrderFilter& stage : stages_) signal = stage.step(signal, state[index++]);
  const bool is_cut_off = (min_voltage_pu_ != 0 && measurement.voltage_pu < min_voltage_pu_) ||
                          (max_voltage_pu_ != 0 && measurement.voltage_pu > max_voltage_pu_);
  return is_cut_off ? 0 : std::clamp(gain_ * signal, min_output_pu_, max_output_pu_);
}

}  // namespace peerex
