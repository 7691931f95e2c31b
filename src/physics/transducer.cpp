#include "physics/transducer.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "core/error.h"
#include "core/waveform_channels.h"

namespace peerex {
namespace {

/// Half of a WaveformSample: the widest vector that every x86-64 CPU has.
using Floats = float __attribute__((vector_size(16)));
using Integers = std::int32_t __attribute__((vector_size(16)));
using Counts = std::int16_t __attribute__((vector_size(16)));
using Words = std::uint64_t __attribute__((vector_size(16)));
using Channels = std::array<Floats, 2>;

constexpr std::size_t kPhaseCount = 3;

constexpr float get_counts_per_pu(std::size_t channel) {
  return static_cast<float>(1 / kWaveformChannels[channel].scale);
}
constexpr Channels kCountsPerPu{
    Floats{get_counts_per_pu(0), get_counts_per_pu(1), get_counts_per_pu(2), get_counts_per_pu(3)},
    Floats{get_counts_per_pu(4), get_counts_per_pu(5), get_counts_per_pu(6), get_counts_per_pu(7)}};

/// A sample in counts is cosine * cos(carrier) + sine * sin(carrier) + offset.
struct Coefficients {
  Channels cosine, sine, offset;
};

Channels project_phases(std::complex<float> voltage_pu, std::complex<float> current_pu) {
  constexpr float kPeak = std::numbers::sqrt2_v<float>;
  constexpr float kReal = -kPeak / 2;
  constexpr float kImaginary = kPeak * std::numbers::sqrt3_v<float> / 2;
  const Floats first = Floats{voltage_pu.real(), voltage_pu.real(), voltage_pu.real(), current_pu.real()} *
                           Floats{kPeak, kReal, kReal, kPeak} +
                       voltage_pu.imag() * Floats{0, kImaginary, -kImaginary, 0};
  const Floats second =
      current_pu.real() * Floats{kReal, kReal, 0, 0} + current_pu.imag() * Floats{kImaginary, -kImaginary, 0, 0};
  return {first * kCountsPerPu[0], second * kCountsPerPu[1]};
}

Coefficients get_coefficients(const WaveformEnvelope& envelope, float voltage_gain) {
  const std::complex<float> voltage_pu = envelope.voltage_pu * voltage_gain;
  const std::complex<float> current_pu = envelope.current_pu;
  return {project_phases(voltage_pu, current_pu),
          project_phases({-voltage_pu.imag(), voltage_pu.real()}, {-current_pu.imag(), current_pu.real()}),
          {Floats{}, Floats{0, 0, envelope.field_voltage_pu, envelope.field_current_pu} * kCountsPerPu[1]}};
}

/// Saturates and rounds. The low 16 bits of each lane are the count.
Counts quantise_values(Floats values) {
  constexpr Floats kLimit = Floats{} + static_cast<float>(kMaxWaveformCount);
  constexpr float kRoundingOffset = 0x1.8p23F;
  values = values < kLimit ? values : kLimit;
  values = values > -kLimit ? values : -kLimit;
  return std::bit_cast<Counts>(values + kRoundingOffset);
}

/// Returns the sum of four uniform values, which has variance 1 and is nearly normal.
double draw_noise(Random& random) {
  const auto parts = std::bit_cast<std::array<std::int16_t, 4>>(random.draw_bits());
  return (parts[0] + parts[1] + parts[2] + parts[3] + 2) * (std::numbers::sqrt3 / 65536);
}

}  // namespace

Transducer::Transducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed)
    : seed_(derive_seed(seed, "sensor_noise", sensor)),
      noise_rms_pu_(plant.sensor.noise_rms_pu),
      cycle_ns_(from_us(plant.timing.cycle_us)),
      sample_rate_hz_(plant.recorder.sample_rate_hz),
      turns_per_sample_(plant.frequency_hz / plant.recorder.sample_rate_hz),
      sample_rotation_(make_unit_phasor(turns_per_sample_)) {}

void Transducer::set_fault(const Event* fault) {
  std::optional<Fault> new_fault;
  if (fault != nullptr)
    new_fault = Fault{fault->sensor_fault_mode, fault->gain, fault->start_ns, from_ms(fault->ramp_ms)};
  if (new_fault != fault_) frozen_measurement_.reset();
  fault_ = new_fault;
}

void Transducer::read(const UnitSnapshot& snapshot, SensorReading& reading) {
  Random random(mix_bits(seed_ + static_cast<std::uint64_t>(snapshot.time_ns)));
  const double noise_rms_pu = snapshot.time_ns < 0 ? 0 : noise_rms_pu_;
  Measurement& measurement = reading.measurement;
  measurement = snapshot.measurement;
  for (double* value :
       {&measurement.voltage_pu, &measurement.active_power_pu, &measurement.reactive_power_pu,
        &measurement.field_current_pu, &measurement.field_voltage_pu, &measurement.speed_deviation_pu}) {
    *value += noise_rms_pu * draw_noise(random);
  }

  const double voltage_gain = fault_ ? apply_fault(snapshot.time_ns, measurement) : 1;
  WaveformBlock& block = reading.waveform;
  synthesise_waveform(snapshot, static_cast<float>(voltage_gain), static_cast<float>(noise_rms_pu), random, block);
  if (fault_ && fault_->mode == SensorFaultMode::kNan) {
    for (WaveformSample& sample : std::span(block.samples).first(block.sample_count)) {
      std::fill_n(sample.begin(), kPhaseCount, kMissingWaveformCount);
    }
  }
}

double Transducer::apply_fault(TimeNs time_ns, Measurement& measurement) {
  if (fault_->mode == SensorFaultMode::kFrozen) {
    if (!frozen_measurement_) frozen_measurement_ = measurement;
    const double gain = frozen_measurement_->voltage_pu / std::max(measurement.voltage_pu, 0.01);
    measurement.voltage_pu = frozen_measurement_->voltage_pu;
    measurement.active_power_pu = frozen_measurement_->active_power_pu;
    measurement.reactive_power_pu = frozen_measurement_->reactive_power_pu;
    return gain;
  }
  const bool is_nan = fault_->mode == SensorFaultMode::kNan;
  const TimeNs elapsed_ns = std::max<TimeNs>(time_ns - fault_->start_ns, 0);
  const double progress = elapsed_ns < fault_->ramp_ns ? to_ms(elapsed_ns) / to_ms(fault_->ramp_ns) : 1;
  const double gain = is_nan ? std::numeric_limits<double>::quiet_NaN() : 1 + (fault_->gain - 1) * progress;
  measurement.voltage_pu *= gain;
  measurement.active_power_pu *= gain;
  measurement.reactive_power_pu *= gain;
  return is_nan ? 0 : gain;
}

void Transducer::synthesise_waveform(const UnitSnapshot& snapshot, float voltage_gain, float noise_rms_pu,
                                     Random& random, WaveformBlock& block) const {
  const TimeNs start_ns = snapshot.time_ns - cycle_ns_;
  block.first_sample_index = get_waveform_end_index(start_ns, sample_rate_hz_);
  block.sample_count = get_waveform_end_index(snapshot.time_ns, sample_rate_hz_) - block.first_sample_index;
  check_invariant(block.sample_count <= kMaxWaveformSamplesPerCycle, "a cycle's samples fit in one WaveformBlock");

  // The envelope is interpolated linearly across the cycle.
  const float fraction_step = 1e9F / static_cast<float>(sample_rate_hz_ * cycle_ns_);
  const std::int64_t remainder = floor_mod(start_ns, kSecond) * sample_rate_hz_ % kSecond;
  float fraction = (1 - static_cast<float>(remainder) * 1e-9F) * fraction_step;
  const Coefficients start = get_coefficients(snapshot.previous_envelope, voltage_gain);
  const Coefficients end = get_coefficients(snapshot.envelope, voltage_gain);
  const std::complex<float> carrier(
      make_unit_phasor(static_cast<double>(block.first_sample_index) * turns_per_sample_));
  Floats cosine = Floats{} + carrier.real();
  Floats sine = Floats{} + carrier.imag();
  // The noise of one value is the difference of two uniform bytes.
  constexpr float kByteDifferenceRms = 104.51F;
  const float noise_scale = noise_rms_pu / kByteDifferenceRms;

  for (WaveformSample& sample : std::span(block.samples).first(block.sample_count)) {
    auto bits = std::bit_cast<Integers>(Words{random.draw_bits(), random.draw_bits()});
    std::array<Counts, 2> counts;
    for (std::size_t half = 0; half < counts.size(); ++half, bits >>= 16) {
      const auto interpolate = [&](const Channels& first, const Channels& last) {
        return first[half] + (last[half] - first[half]) * fraction;
      };
      const Floats noise = __builtin_convertvector((bits & 0xff) - (bits >> 8 & 0xff), Floats);
      counts[half] =
          quantise_values(interpolate(start.cosine, end.cosine) * cosine + interpolate(start.sine, end.sine) * sine +
                          interpolate(start.offset, end.offset) + noise * (noise_scale * kCountsPerPu[half]));
    }
    sample = std::bit_cast<WaveformSample>(__builtin_shufflevector(counts[0], counts[1], 0, 2, 4, 6, 8, 10, 12, 14));
    const Floats next_cosine = cosine * sample_rotation_.real() - sine * sample_rotation_.imag();
    sine = sine * sample_rotation_.real() + cosine * sample_rotation_.imag();
    cosine = next_cosine;
    fraction += fraction_step;
  }
}

}  // namespace peerex
