#include "commission/response.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <vector>

namespace peerex {
namespace {

constexpr double kIntervalS = 0.001;

template <typename Function>
std::vector<double> sample_function(Function function) {
  std::vector<double> values(8000);
  for (int index = 0; index < std::ssize(values); ++index) values[index] = function(index * kIntervalS);
  return values;
}

TEST(StepResponse, MatchesTheFormulasOfAFirstOrderLag) {
  const StepResponse response =
      measure_step_response(sample_function([](double time_s) { return 1 + std::exp(-time_s); }), kIntervalS, 2, 1);
  EXPECT_NEAR(response.rise_time_s, std::log(9), 0.002);
  EXPECT_NEAR(response.settling_time_s, std::log(50), 0.002);
  EXPECT_EQ(response.overshoot_pct, 0);
}

TEST(StepResponse, OvershootIsRelativeToTheStep) {
  EXPECT_NEAR(measure_step_response(std::vector{0.9, 1.02, 1.0}, kIntervalS, 0.9, 1).overshoot_pct, 20, 1e-9);
}

TEST(StepResponse, TargetThatIsNotReachedGivesNoTimes) {
  const StepResponse response = measure_step_response(std::vector{0.0, 0.5, 0.5}, kIntervalS, 0, 1);
  EXPECT_TRUE(std::isnan(response.rise_time_s));
  EXPECT_TRUE(std::isnan(response.settling_time_s));
}

TEST(Oscillation, RecoversTheDampingRatioDespiteATrend) {
  for (const double damping_ratio : {-0.02, 0.03, 0.2}) {
    const Oscillation oscillation = measure_oscillation(
        sample_function([&](double time_s) {
          const double angle = 2 * std::numbers::pi * 1.2 * time_s;
          return 3 + 0.02 * time_s +
                 std::sin(angle) * std::exp(-angle * damping_ratio / std::sqrt(1 - damping_ratio * damping_ratio));
        }),
        kIntervalS);
    EXPECT_NEAR(oscillation.damping_ratio, damping_ratio, 0.001);
    EXPECT_NEAR(oscillation.frequency_hz, 1.2, 0.01);
  }
}

TEST(Oscillation, IsUndeterminedWithoutSwings) {
  EXPECT_TRUE(std::isnan(
      measure_oscillation(sample_function([](double time_s) { return std::exp(-time_s); }), kIntervalS).damping_ratio));
}

}  // namespace
}  // namespace peerex
