#include "commission/response.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <vector>

namespace peerex {
namespace {

constexpr double kUndetermined = std::numeric_limits<double>::quiet_NaN();
/// An extremum is the largest or smallest value within this time on both sides, which rejects noise.
constexpr double kExtremumRadiusS = 0.15;
/// The swings that follow can be as small as the noise.
constexpr std::size_t kMaxExtremumCount = 5;
/// A smaller swing, relative to the response's amplitude, can be noise.
constexpr double kMinSwingRatio = 0.01;
/// The half periods of one mode differ by less than this factor.
constexpr double kMaxHalfPeriodRatio = 1.5;
/// A response has settled if its last quarter is within this part of its peak.
constexpr double kSettledRatio = 0.05;

/// Returns the first extrema, as far as they alternate at regular intervals and differ by more than `min_swing`.
std::vector<std::size_t> find_extrema(std::span<const double> values, std::size_t radius, double min_swing) {
  std::vector<std::size_t> indices;
  bool was_maximum = false;
  for (std::size_t index = radius; index + radius < values.size() && indices.size() < kMaxExtremumCount; ++index) {
    const auto [minimum, maximum] = std::ranges::minmax(values.subspan(index - radius, 2 * radius + 1));
    if (minimum == maximum || (values[index] != minimum && values[index] != maximum)) continue;
    const bool is_maximum = values[index] == maximum;
    if (!indices.empty() &&
        (is_maximum == was_maximum || std::abs(values[index] - values[indices.back()]) <= min_swing))
      break;
    if (indices.size() >= 2) {
      const double ratio = static_cast<double>(index - indices.back()) / static_cast<double>(indices[1] - indices[0]);
      if (std::max(ratio, 1 / ratio) > kMaxHalfPeriodRatio) break;
    }
    was_maximum = is_maximum;
    indices.push_back(index);
    index += radius;
  }
  return indices;
}

double compute_damping_ratio(double half_period_decrement) {
  return std::sin(std::atan2(half_period_decrement, std::numbers::pi));
}

/// `values` begins at an extremum. Returns the damping ratio of the second-order system that swings back as far.
double measure_rebound_damping(std::span<const double> values) {
  const auto get_ratio = [&](double value) { return (value - values.back()) / (values.front() - values.back()); };
  const auto is_settled = [&](double value) { return std::abs(get_ratio(value)) < kSettledRatio; };
  if (!std::ranges::all_of(values.subspan(values.size() * 3 / 4), is_settled)) return kUndetermined;
  double lowest_ratio = 1;
  double rebound_ratio = 0;
  for (const double value : values) {
    lowest_ratio = std::min(lowest_ratio, get_ratio(value));
    rebound_ratio = std::max(rebound_ratio, get_ratio(value) - lowest_ratio);
  }
  return compute_damping_ratio(std::log((1 - lowest_ratio) / rebound_ratio));
}

}  // namespace

StepResponse measure_step_response(std::span<const double> values, double interval_s, double initial_value,
                                   double target_value) {
  const auto get_progress = [&](double value) { return (value - initial_value) / (target_value - initial_value); };
  const auto find_crossing_s = [&](double progress) {
    const auto crossing = std::ranges::find_if(values, [&](double value) { return get_progress(value) >= progress; });
    return crossing == values.end() ? kUndetermined : static_cast<double>(crossing - values.begin()) * interval_s;
  };
  return {find_crossing_s(0.9) - find_crossing_s(0.1),
          100 * std::max(get_progress(std::ranges::max(values, {}, get_progress)) - 1, 0.0),
          measure_settling_time_s(values, interval_s, target_value, 0.02 * std::abs(target_value - initial_value))};
}

double measure_settling_time_s(std::span<const double> values, double interval_s, double target_value,
                               double tolerance) {
  std::size_t index = values.size();
  while (index > 0 && std::abs(values[index - 1] - target_value) <= tolerance) --index;
  return index == values.size() ? kUndetermined : static_cast<double>(index) * interval_s;
}

Oscillation measure_oscillation(std::span<const double> response, double interval_s, double transient_s) {
  const std::span<const double> values = response.subspan(std::lround(transient_s / interval_s));
  const auto [minimum, maximum] = std::ranges::minmax(response);
  const auto radius = static_cast<std::size_t>(kExtremumRadiusS / interval_s);
  const std::vector<std::size_t> extrema = find_extrema(values, radius, kMinSwingRatio * (maximum - minimum) / 2);
  if (extrema.size() < 4) {
    const std::vector<std::size_t> peaks = find_extrema(response, radius, 0);
    return {peaks.empty() ? kUndetermined : measure_rebound_damping(response.subspan(peaks.front())), kUndetermined};
  }
  const auto get_swing = [&](std::size_t first) {
    return std::abs(values[extrema[first]] - 2 * values[extrema[first + 1]] + values[extrema[first + 2]]);
  };
  const std::size_t last = extrema.size() - 3;
  const double half_period_decrement = std::log(get_swing(0) / get_swing(last)) / static_cast<double>(last);
  const double duration_s = static_cast<double>(extrema.back() - extrema.front()) * interval_s;
  return {compute_damping_ratio(half_period_decrement), static_cast<double>(extrema.size() - 1) / (2 * duration_s)};
}

double measure_max_difference(std::span<const double> first, std::span<const double> second) {
  if (first.empty() || first.size() != second.size()) return kUndetermined;
  double difference = 0;
  for (std::size_t index = 0; index < first.size(); ++index)
    difference = std::max(difference, std::abs(first[index] - second[index]));
  return difference;
}

}  // namespace peerex
