#include "control/selection.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

namespace peerex {
namespace {

SensorSample make_sensor_sample(Cycle cycle, float voltage_pu) {
  return {cycle, {voltage_pu, 0.8F, 0, 1.5F, 1.5F, 0, 1}};
}

double select_value(const std::vector<FiringCommand>& commands, double last_value) {
  std::vector<const FiringCommand*> pointers(commands.size());
  std::ranges::transform(commands, pointers.begin(), [](const FiringCommand& command) { return &command; });
  return select_command(pointers, last_value).value;
}

RC_GTEST_PROP(SelectMeasurement, IsTheMedianOfAnySubsetOfSensorsWithoutItsOutlier,
              (const std::array<std::uint8_t, 8>& levels, std::uint8_t mask)) {
  RC_PRE(mask != 0);
  std::array<SensorSample, kMaxSensorsPerUnit> samples;
  std::vector<double> sorted;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    if ((mask >> index & 1U) == 0) continue;
    samples[index] = make_sensor_sample(7, static_cast<float>(levels[index]) / 128);
    sorted.push_back(levels[index] / 128.0);
  }
  std::ranges::sort(sorted);
  if (sorted.size() >= 4) {
    const double range = sorted.back() - sorted.front();
    const double low_excess = 10 * (sorted[1] - sorted[0]) - 7 * range;
    const double high_excess = 10 * (sorted.back() - sorted[sorted.size() - 2]) - 7 * range;
    RC_PRE(range == 0 || (low_excess != 0 && high_excess != 0));
    if (low_excess > 0) sorted.erase(sorted.begin());
    if (high_excess > 0) sorted.pop_back();
  }
  const SelectedMeasurement selected = select_measurement(samples, 7).value();
  RC_ASSERT(selected.measurement.voltage_pu == (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2);
  RC_ASSERT(selected.sensor_mask == mask);
}

RC_GTEST_PROP(SelectMeasurement, StaysAmongFourGoodSensorsWhateverTwoOthersRead,
              (const std::array<std::uint8_t, 6>& levels)) {
  std::array<SensorSample, kMaxSensorsPerUnit> samples;
  std::ranges::transform(levels, samples.begin(), [](float level) { return make_sensor_sample(7, level / 128); });
  const auto [minimum, maximum] = std::ranges::minmax(std::span(levels).first(4));
  const double selected_level = select_measurement(samples, 7).value().measurement.voltage_pu * 128;
  RC_ASSERT(selected_level >= minimum && selected_level <= maximum);
}

TEST(SelectMeasurement, OneBadSensorDoesNotBiasTheMedian) {
  for (const float bad_pu : {0.9F, 1.1F}) {
    const auto selected = select_measurement(
        {make_sensor_sample(7, 0.998F), make_sensor_sample(7, 0.999F), make_sensor_sample(7, 1),
         make_sensor_sample(7, 1.001F), make_sensor_sample(7, 1.002F), make_sensor_sample(7, bad_pu)},
        7);
    EXPECT_EQ(selected.value().measurement.voltage_pu, 1);
  }
}

TEST(SelectMeasurement, RejectsFutureStaleOutOfRangeAndNanSamples) {
  const auto selected =
      select_measurement({make_sensor_sample(8, 0.5F), make_sensor_sample(5, 0.5F), make_sensor_sample(7, 9),
                          make_sensor_sample(7, NAN), make_sensor_sample(7, 1)},
                         7);
  EXPECT_EQ(selected.value().measurement.voltage_pu, 1);
  EXPECT_EQ(selected.value().sensor_mask, 0b10000);
  EXPECT_FALSE(select_measurement({make_sensor_sample(5, 1)}, 7));
}

TEST(SelectMeasurement, UsesThePreviousCycleOnlyToOutvoteASensor) {
  std::array<SensorSample, kMaxSensorsPerUnit> samples{make_sensor_sample(7, 0.5F), make_sensor_sample(6, 1),
                                                       make_sensor_sample(6, 1)};
  EXPECT_EQ(select_measurement(samples, 7).value().measurement.voltage_pu, 1);
  EXPECT_EQ(select_measurement(samples, 7).value().oldest_sample_cycle, 6);
  samples[3] = samples[4] = make_sensor_sample(7, 1);
  EXPECT_EQ(select_measurement(samples, 7).value().oldest_sample_cycle, 7);
}

TEST(SelectState, OutvotesOnePeerInEachComponent) {
  const RegulatorState expected{1, 2};
  const RegulatorState high{9, 2};
  const RegulatorState low{1, -9};
  EXPECT_EQ(select_state(std::array{&high, &low, &expected}), expected);
  EXPECT_EQ(select_state(std::array{&low, &expected, &high, &expected}), expected);
}

TEST(CheckCommand, NamesEachReasonForRejection) {
  const CommandLimits limits{.firing_cycle = 10, .last_applied_cycle = 8, .min_value = -0.87, .max_value = 1};
  EXPECT_EQ(check_command({9, 8, 0.3}, limits), HoldReason::kNone);
  EXPECT_EQ(check_command({9, 7, 0.3}, limits), HoldReason::kStaleSample);
  EXPECT_EQ(check_command({8, 8, 0.3}, limits), HoldReason::kOutOfOrder);
  EXPECT_EQ(check_command({10, 9, 0.3}, limits), HoldReason::kNoCommand);
  EXPECT_EQ(check_command({9, 9, -0.9}, limits), HoldReason::kInvalidValue);
  EXPECT_EQ(check_command({9, 9, NAN}, limits), HoldReason::kInvalidValue);
}

TEST(SelectCommand, TakesTheMedianOfTheNewestCycle) {
  EXPECT_EQ(select_value({{9, 9, 0.1}, {9, 9, 0.9}, {9, 9, 0.2}, {8, 8, 0.9}}, 0.9), 0.2);
  EXPECT_EQ(select_value({{9, 9, 0.9}, {9, 9, 0.2}, {9, 9, 0.2}, {9, 9, 0.2}}, 0.9), 0.2);
}

TEST(SelectCommand, OfTwoTakesTheOneNearerToTheLastValue) {
  EXPECT_EQ(select_value({{9, 9, 0.1}, {9, 9, 0.9}}, 0.3), 0.1);
  EXPECT_EQ(select_value({{9, 9, 0.1}, {9, 9, 0.9}}, 0.7), 0.9);
}

}  // namespace
}  // namespace peerex
