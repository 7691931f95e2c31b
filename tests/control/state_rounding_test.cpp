#include "control/state_rounding.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

#include "core/random.h"

namespace peerex {
namespace {

/// The shortest cycle that a plant file accepts, which gives the smallest increments.
constexpr double kCycleS = 500e-6;
constexpr Cycle kCycleCount = 100'000;
constexpr double kFloatEpsilon = std::numeric_limits<float>::epsilon();

/// Applies `update` to a rounded and an unrounded value, and returns their largest relative difference.
template <typename Update>
double measure_relative_error(double initial_value, Update update) {
  double expected = initial_value;
  RegulatorState state{initial_value};
  double max_error = 0;
  for (Cycle cycle = -100; cycle < kCycleCount; ++cycle) {
    update(expected);
    update(state[0]);
    round_state(state, cycle);
    max_error = std::max(max_error, std::abs(state[0] / expected - 1));
  }
  EXPECT_GT(std::abs(expected / initial_value - 1), 100 * kFloatEpsilon) << "a stalled value would pass";
  return max_error;
}

TEST(StateRounding, SelectsAnAdjacentFloatAndKeepsIt) {
  Random random(1);
  for (int index = 0; index < 1000; ++index) {
    RegulatorState original;
    for (double& value : original) value = (random.draw_real() - 0.5) * std::pow(10, 40 * random.draw_real() - 20);
    RegulatorState rounded = original;
    round_state(rounded, index - 500);
    for (std::size_t component = 0; component < rounded.size(); ++component) {
      ASSERT_EQ(rounded[component], static_cast<float>(rounded[component]));
      ASSERT_LT(std::abs(rounded[component] / original[component] - 1), kFloatEpsilon);
    }
    RegulatorState rounded_again = rounded;
    round_state(rounded_again, index);
    ASSERT_EQ(rounded_again, rounded);
  }
}

TEST(StateRounding, ValuesOutsideTheRangeOfFloatBecomeFiniteFloats) {
  constexpr double kMax = std::numeric_limits<float>::max();
  for (Cycle cycle = 0; cycle < 10; ++cycle) {
    RegulatorState state{1e300, -1e300, 1e-300, -1e-42};
    round_state(state, cycle);
    EXPECT_EQ(state, (RegulatorState{kMax, -kMax, 0, 0}));
  }
}

TEST(StateRounding, SlowestRampsAndIntegratorsKeepTheirRate) {
  // The voltage and field-current references, a winding's heat at its largest capacity, and a negative integrator.
  for (const auto& [initial_value, rate_per_s] : {std::pair{0.98, 0.001}, {20, -0.001}, {99'000, -0.1}, {-0.5, 1e-6}}) {
    const double increment = rate_per_s * kCycleS;
    EXPECT_LT(measure_relative_error(initial_value, [&](double& value) { value += increment; }), 10 * kFloatEpsilon)
        << initial_value;
  }
}

TEST(StateRounding, SlowestFilterHasNoDeadband) {
  const FirstOrderFilter washout = FirstOrderFilter::make_washout(100, kCycleS);
  for (const double input : {0.799, 0.801, 0.9}) {
    EXPECT_LT(measure_relative_error(0.8, [&](double& value) { washout.step(input, value); }), 10 * kFloatEpsilon)
        << input;
  }
}

}  // namespace
}  // namespace peerex
