#include "control/operating_point.h"

#include <gtest/gtest.h>

#include <cmath>

namespace peerex {
namespace {

double smooth_voltages(std::initializer_list<double> voltages_pu) {
  OperatingPointFilter filter;
  for (const double voltage_pu : voltages_pu) filter.add_measurement({.voltage_pu = voltage_pu});
  return filter.smooth_measurement({.voltage_pu = *std::rbegin(voltages_pu)}).voltage_pu;
}

TEST(OperatingPointFilter, AveragesNoise) { EXPECT_NEAR(smooth_voltages({1.0002, 0.9996, 0.9997, 1.0005}), 1, 1e-12); }

TEST(OperatingPointFilter, DiscardsTheSamplesBeforeAStep) {
  EXPECT_EQ(smooth_voltages({1, 1, 0.6}), 0.6);
  EXPECT_NEAR(smooth_voltages({1, 1, 0.6002, 0.5998}), 0.6, 1e-12);
}

TEST(OperatingPointFilter, DiscardsTheActivePowerBeforeAStepOfTheReactivePower) {
  constexpr Measurement kBefore{.active_power_pu = 0.8};
  constexpr Measurement kAfter{.active_power_pu = 0.801, .reactive_power_pu = 0.01};
  OperatingPointFilter filter;
  for (const Measurement& measurement : {kBefore, kBefore, kAfter, kAfter}) filter.add_measurement(measurement);
  EXPECT_EQ(filter.smooth_measurement(kAfter).active_power_pu, 0.801);
}

TEST(OperatingPointFilter, ReportsALostVoltageOnlyWhileItIsLost) {
  EXPECT_TRUE(std::isnan(smooth_voltages({1, NAN})));
  EXPECT_EQ(smooth_voltages({NAN, 1}), 1);
}

}  // namespace
}  // namespace peerex
