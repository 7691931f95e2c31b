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

std::vector<std::size_t> find_extrema(std::span<const double> values, std::size_t radius) {
  std::vector<std::size_t> indices;
  for (std::size_t index = radius; index + radius < values.size() && indices.size() < kMaxExtremumCount; ++index) {
    const auto [minimum, maximum] = std::ranges::minmax(values.subspan(index - radius, 2 * radius + 1));
    if (minimum == maximum || (values[index] != minimum && values[index] != maximum)) continue;
    indices.push_back(index);
    index += radius;
  }
  return indices;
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

Oscillation measure_oscillation(std::span<const double> values, double interval_s) {
  const std::vector<std::size_t> extrema =
      find_extrema(values, static_cast<std::size_t>(kExtremumRadiusS / interval_s));
  if (extrema.size() < 4) return {kUndetermined, kUndetermined};
  const auto get_swing = [&](std::size_t first) {
    return std::abs(values[extrema[first]] - 2 * values[extrema[first + 1]] + values[extrema[first + 2]]);
  };
  const std::size_t last = extrema.size() - 3;
  const double half_period_decrement = std::log(get_swing(0) / get_swing(last)) / static_cast<double>(last);
  const double duration_s = static_cast<double>(extrema.back() - extrema.front()) * interval_s;
  return {half_period_decrement / std::hypot(std::numbers::pi, half_period_decrement),
          static_cast<double>(extrema.size() - 1) / (2 * duration_s)};
}

double measure_max_difference(std::span<const double> first, std::span<const double> second) {
  if (first.empty() || first.size() != second.size()) return kUndetermined;
  double difference = 0;
  for (std::size_t index = 0; index < first.size(); ++index)
    difference = std::max(difference, std::abs(first[index] - second[index]));
  return difference;
}

}  // namespace peerex
