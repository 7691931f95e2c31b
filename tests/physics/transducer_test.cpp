#include "physics/transducer.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "core/waveform_channels.h"

namespace peerex {
namespace {

constexpr WaveformEnvelope kEnvelope{{0.8F, 0.6F}, {0.5F, -0.2F}, 1.5F, 1.4F};

struct TestTransducer : Transducer {
  TestTransducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed)
      : Transducer(plant, sensor, seed), synthesiser(plant) {}

  WaveformSynthesiser synthesiser;
};

SensorReading read_at(TestTransducer& transducer, TimeNs time_ns, double voltage_pu = 1,
                      const WaveformEnvelope& envelope = kEnvelope) {
  SensorReading reading{};
  transducer.read({.time_ns = time_ns,
                   .measurement = {voltage_pu, 0.8, 0.1, 1.4, 1.5},
                   .previous_envelope = kEnvelope,
                   .envelope = envelope},
                  transducer.synthesiser, reading);
  return reading;
}

TEST(Transducer, WaveformsAreContiguousThreePhaseSinusoids) {
  for (const int frequency_hz : {50, 60}) {
    TestTransducer transducer(
        parse_scenario(fmt::format("sensor.noise_rms_pu = 0\nplant.frequency_hz = {}", frequency_hz)).plant, 4, 1);
    for (const TimeNs start_ns : {-20'175 * kMicrosecond, 400 * (86'400 * kSecond)}) {
      std::int64_t index = get_waveform_end_index(start_ns, 12800);
      for (int cycle = 1; cycle <= 40; ++cycle) {
        const WaveformBlock block = read_at(transducer, start_ns + cycle * kMillisecond).waveform;
        ASSERT_EQ(block.first_sample_index, index);
        for (const WaveformSample& sample : std::span(block.samples).first(block.sample_count)) {
          const double turns = static_cast<double>(index++ % 12800) * frequency_hz / 12800;
          for (int channel = 0; channel < 6; ++channel) {
            const Phasor phasor = channel < 3 ? kEnvelope.voltage_pu : kEnvelope.current_pu;
            const Phasor expected_pu =
                phasor * std::polar(std::numbers::sqrt2, kRadiansPerTurn * (turns - channel / 3.0));
            ASSERT_NEAR(sample[channel], expected_pu.real() / kWaveformChannels[channel].scale, 0.6);
          }
          ASSERT_EQ(sample[6], 3750);
          ASSERT_EQ(sample[7], 3500);
        }
      }
      EXPECT_EQ(index - get_waveform_end_index(start_ns, 12800), 512);
    }
  }
}

class ReferenceTransducer : public testing::Test {
 protected:
  PlantConfig plant_ = parse_scenario("plant.unit_count = 1").plant;
  TestTransducer transducer_{plant_, 4, 1};
};

TEST_F(ReferenceTransducer, SaturatesInsteadOfWrapping) {
  const WaveformBlock block = read_at(transducer_, 0, 1, {.field_voltage_pu = -100, .field_current_pu = 100}).waveform;
  EXPECT_EQ(block.samples[block.sample_count - 1][6], -kMaxWaveformCount);
  EXPECT_EQ(block.samples[block.sample_count - 1][7], kMaxWaveformCount);
}

TEST_F(ReferenceTransducer, NoiseHasTheConfiguredRms) {
  constexpr int kReadingCount = 10000;
  double measurement_sum = 0;
  double waveform_sum = 0;
  for (int cycle = 0; cycle < kReadingCount; ++cycle) {
    const SensorReading reading = read_at(transducer_, cycle * kMillisecond);
    measurement_sum += std::pow(reading.measurement.voltage_pu - 1, 2);
    waveform_sum += std::pow(reading.waveform.samples[0][6] * kWaveformChannels[6].scale - 1.5, 2);
  }
  EXPECT_NEAR(std::sqrt(measurement_sum / kReadingCount), 0.0005, 0.00002);
  EXPECT_NEAR(std::sqrt(waveform_sum / kReadingCount), 0.0005, 0.00003);
}

TEST_F(ReferenceTransducer, NoiseDependsOnlyOnSeedSensorAndTime) {
  const SensorReading expected = read_at(transducer_, kSecond);
  EXPECT_EQ(read_at(transducer_, -kMillisecond).measurement.voltage_pu, 1);
  EXPECT_EQ(read_at(transducer_, kSecond).waveform.samples, expected.waveform.samples);
  TestTransducer other_sensor(plant_, 5, 1);
  EXPECT_NE(read_at(other_sensor, kSecond).waveform.samples, expected.waveform.samples);
}

TEST_F(ReferenceTransducer, WaveformDoesNotDependOnThePreviousReadingOfTheSameTime) {
  constexpr WaveformEnvelope kOtherEnvelope{{0.8F, 0.6F}, {0.5F, -0.2F}, 1.5F, 2};
  TestTransducer unused_transducer(plant_, 4, 1);
  const WaveformBlock expected = read_at(unused_transducer, kSecond, 1, kOtherEnvelope).waveform;
  EXPECT_NE(read_at(transducer_, kSecond).waveform.samples, expected.samples);
  EXPECT_EQ(read_at(transducer_, kSecond, 1, kOtherEnvelope).waveform.samples, expected.samples);
}

TEST_F(ReferenceTransducer, GainFaultRamps) {
  const Event fault{.start_ns = kSecond, .sensor_fault_mode = SensorFaultMode::kGain, .gain = 0.5, .ramp_ms = 2000};
  transducer_.set_fault(&fault, fault.start_ns);
  EXPECT_NEAR(read_at(transducer_, 2 * kSecond).measurement.voltage_pu, 0.75, 0.002);
  EXPECT_NEAR(read_at(transducer_, 9 * kSecond).measurement.active_power_pu, 0.4, 0.002);
}

TEST_F(ReferenceTransducer, FrozenFaultRepeatsItsFirstReadingUntilItEnds) {
  const Event fault{.sensor_fault_mode = SensorFaultMode::kFrozen};
  transducer_.set_fault(&fault, fault.start_ns);
  const double expected_pu = read_at(transducer_, 0).measurement.voltage_pu;
  transducer_.set_fault(&fault, fault.start_ns);
  EXPECT_EQ(read_at(transducer_, kSecond, 0.6).measurement.voltage_pu, expected_pu);
  transducer_.set_fault(nullptr, kSecond);
  EXPECT_NEAR(read_at(transducer_, kSecond, 0.6).measurement.voltage_pu, 0.6, 0.002);
}

TEST_F(ReferenceTransducer, NanFaultAffectsOnlyVoltageInputs) {
  const Event fault{.start_ns = -2 * kSecond, .sensor_fault_mode = SensorFaultMode::kNan};
  transducer_.set_fault(&fault, fault.start_ns);
  const SensorReading reading = read_at(transducer_, -kSecond);
  EXPECT_TRUE(std::isnan(reading.measurement.voltage_pu));
  EXPECT_EQ(reading.measurement.field_current_pu, 1.4);
  EXPECT_EQ(reading.waveform.samples[0][2], kMissingWaveformCount);
  EXPECT_EQ(reading.waveform.samples[0][7], 3500);
}

TEST_F(ReferenceTransducer, FaultAffectsOnlyTheSamplesBetweenItsStartAndItsEnd) {
  const Event fault{.start_ns = 200 * kMicrosecond, .sensor_fault_mode = SensorFaultMode::kNan};
  transducer_.set_fault(&fault, fault.start_ns);
  transducer_.set_fault(nullptr, 625 * kMicrosecond);
  const WaveformBlock block = read_at(transducer_, kMillisecond).waveform;
  ASSERT_EQ(block.first_sample_index, 1);
  // Sample n is taken at n * 78.125 us.
  for (int index = 1; index <= 12; ++index) {
    EXPECT_EQ(block.samples[index - 1][0] == kMissingWaveformCount, index >= 3 && index < 8) << index;
  }
}

}  // namespace
}  // namespace peerex
