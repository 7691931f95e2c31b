#pragma once

#include <algorithm>
#include <span>

namespace peerex {

/// Keeps a decaying state out of the subnormal range, where arithmetic is slow.
inline constexpr double kSubnormalOffset = 1e-30;

/// (dc_gain + s lead_s) / (1 + s lag_s), discretised by the trapezoidal rule, which adds no phase error.
/// lag_s = 0 passes the input through. The caller holds the state, which in steady state equals the input.
class FirstOrderFilter {
 public:
  FirstOrderFilter() = default;
  FirstOrderFilter(double lead_s, double lag_s, double cycle_s, double dc_gain = 1)
      : state_gain_(std::min(2 * cycle_s / (2 * lag_s + cycle_s), 1.0)) {
    if (lag_s == 0) return;
    const double input_weight = cycle_s / (2 * lag_s + cycle_s);
    dc_gain_ = dc_gain;
    transient_gain_ = dc_gain * input_weight + lead_s / lag_s * (1 - input_weight);
  }

  [[nodiscard]] static FirstOrderFilter make_washout(double time_constant_s, double cycle_s) {
    return {time_constant_s, time_constant_s, cycle_s, 0};
  }

  /// Advances `state` by one cycle and returns the output.
  double step(double input, double& state) const {
    const double difference = input - state;
    const double output = dc_gain_ * state + transient_gain_ * difference;
    state += state_gain_ * difference + kSubnormalOffset;
    return output;
  }

  /// Returns the change of step()'s result for each unit of its input.
  [[nodiscard]] double get_transient_gain() const { return transient_gain_; }

 private:
  double state_gain_ = 1;
  double dc_gain_ = 1;
  double transient_gain_ = 1;
};

/// 1 + linear s + quadratic s^2.
struct Quadratic {
  double linear = 0, quadratic = 0;
};

/// A ratio of two quadratics, as two trapezoidal integrators. Unlike a difference equation's, their states have the
/// scale of the input, so single precision suffices. In steady state they are the input and 0.
class SecondOrderFilter {
 public:
  /// Requires a numerator of no higher order than the denominator.
  SecondOrderFilter(Quadratic numerator, Quadratic denominator, double cycle_s);

  /// Advances `state` by one cycle and returns the output.
  double step(double input, std::span<double, 2> state) const;

 private:
  /// Used if the denominator has no quadratic term.
  FirstOrderFilter first_order_;
  /// All are relative to the natural frequency.
  double half_step_ = 0, damping_ = 0, band_gain_ = 0, high_gain_ = 0;
};

/// Returns `value` moved towards `target` by at most `max_change`.
[[nodiscard]] inline double limit_rate(double value, double target, double max_change) {
  return std::clamp(target, value - max_change, value + max_change);
}

}  // namespace peerex
