#include "nodes/controller/measurement_codec.h"

#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <cmath>

#include "core/random.h"
#include "nodes/messages/control_messages.h"

namespace peerex {
namespace {

using Values = std::array<double, sizeof(Measurement) / sizeof(double)>;
constexpr std::size_t kAnalogueCount = 6;

TEST(MeasurementCodec, RestoresEachQuantityExactlyIfAndOnlyIfTheOwnOneIsWithinEightTimesTheNoise) {
  Random random(1);
  for (const double noise_rms_pu : {1e-6, 0.0005, 0.1}) {
    const MeasurementCodec codec(noise_rms_pu);
    for (int count = 0; count < 1000; ++count) {
      Values sent{};
      Values own{};
      for (std::size_t index = 0; index < kAnalogueCount; ++index) {
        sent[index] = random.draw_real(-500, 500);
        own[index] = sent[index] + random.draw_real(-7.9, 7.9) * noise_rms_pu;
      }
      auto rounded = std::bit_cast<Measurement>(sent);
      const std::uint64_t code = codec.round_and_encode(rounded);
      const auto expected = std::bit_cast<Values>(rounded);
      ASSERT_EQ(code >> kMeasurementCodeBitCount, 0);
      ASSERT_EQ(std::bit_cast<Values>(codec.decode_measurement(code, std::bit_cast<Measurement>(own))), expected);

      const std::size_t index = count % kAnalogueCount;
      ASSERT_NEAR(expected[index], sent[index], noise_rms_pu / 63);
      own[index] = sent[index] + std::copysign(8.1 * noise_rms_pu, own[index] - sent[index]);
      ASSERT_NE(std::bit_cast<Values>(codec.decode_measurement(code, std::bit_cast<Measurement>(own))), expected);
    }
  }
}

TEST(MeasurementCodec, KeepsALostVoltageAndNoiselessValues) {
  const MeasurementCodec codec(0);
  Measurement measurement{.voltage_pu = NAN, .field_current_pu = 1.23456789, .field_voltage_pu = -500};
  const std::uint64_t code = codec.round_and_encode(measurement);
  const Measurement decoded = codec.decode_measurement(code, measurement);
  EXPECT_TRUE(std::isnan(decoded.voltage_pu));
  EXPECT_NEAR(decoded.field_current_pu, 1.23456789, 1e-12);
  EXPECT_EQ(decoded.field_voltage_pu, measurement.field_voltage_pu);
}

}  // namespace
}  // namespace peerex
