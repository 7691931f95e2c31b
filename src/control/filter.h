#pragma once

#include <algorithm>

namespace peerex {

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
    // The offset keeps a decaying state out of the subnormal range, where arithmetic is slow.
    state += state_gain_ * difference + 1e-30;
    return output;
  }

 private:
  double state_gain_ = 1;
  double dc_gain_ = 1;
  double transient_gain_ = 1;
};

/// Returns `value` moved towards `target` by at most `max_change`.
[[nodiscard]] inline double limit_rate(double value, double target, double max_change) {
  return std::clamp(target, value - max_change, value + max_change);
}

}  // namespace peerex
