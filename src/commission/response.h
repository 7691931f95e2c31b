#pragma once

#include <span>

// Figures of a sampled response. A figure that the samples do not determine is NaN.

namespace peerex {

struct StepResponse {
  /// From 10% to 90% of the step.
  double rise_time_s = 0;
  double overshoot_pct = 0;
  /// To within 2% of the step.
  double settling_time_s = 0;
};

/// `values` begins at the step.
[[nodiscard]] StepResponse measure_step_response(std::span<const double> values, double interval_s,
                                                 double initial_value, double target_value);

/// Returns the time after which every value is within `tolerance` of `target_value`.
[[nodiscard]] double measure_settling_time_s(std::span<const double> values, double interval_s, double target_value,
                                             double tolerance);

struct Oscillation {
  double damping_ratio = 0;
  double frequency_hz = 0;
};

/// Measures a free oscillation below 3 Hz by the logarithmic decrement of its first swings after `transient_s`. An
/// offset and a linear trend do not affect the result. If the response settles in fewer than three swings, its
/// rebound gives the damping ratio.
[[nodiscard]] Oscillation measure_oscillation(std::span<const double> response, double interval_s,
                                              double transient_s = 0);

/// Returns the largest absolute difference between corresponding values.
[[nodiscard]] double measure_max_difference(std::span<const double> first, std::span<const double> second);

}  // namespace peerex
