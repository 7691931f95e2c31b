#include "control/filter.h"

#include <cmath>

namespace peerex {

SecondOrderFilter::SecondOrderFilter(Quadratic numerator, Quadratic denominator, double cycle_s)
    : first_order_(numerator.linear, denominator.linear, cycle_s) {
  if (denominator.quadratic == 0) return;
  const double frequency_rad_s = 1 / std::sqrt(denominator.quadratic);
  half_step_ = frequency_rad_s * cycle_s / 2;
  damping_ = frequency_rad_s * denominator.linear;
  band_gain_ = frequency_rad_s * numerator.linear;
  high_gain_ = numerator.quadratic / denominator.quadratic;
}

double SecondOrderFilter::step(double input, std::span<double, 2> state) const {
  if (half_step_ == 0) return first_order_.step(input, state[0]);
  const double high =
      (input - state[0] - (damping_ + half_step_) * state[1]) / (1 + (damping_ + half_step_) * half_step_);
  const double band = state[1] + half_step_ * high;
  const double low = state[0] + half_step_ * band;
  state[0] = low + half_step_ * band + kSubnormalOffset;
  state[1] = band + half_step_ * high + kSubnormalOffset;
  return low + band_gain_ * band + high_gain_ * high;
}

}  // namespace peerex
