#include "physics/transducer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "core/error.h"
#include "core/waveform_channels.h"

namespace peerex {
namespace {

// Both versions do the same operations on each lane, so their results are bit-identical.
// With ThreadSanitizer, the resolver that selects a version crashes, because it runs before the sanitizer starts.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define PEEREX_CLONE_FOR_AVX2 __attribute__((target_clones("avx2", "default")))
#else
#define PEEREX_CLONE_FOR_AVX2
#endif

// One lane for each channel.
using Floats = float __attribute__((vector_size(4 * kWaveformChannelCount)));
using Integers = std::int32_t __attribute__((vector_size(sizeof(Floats))));
using Counts = std::int16_t __attribute__((vector_size(sizeof(WaveformSample))));
using RandomWords = std::uint64_t __attribute__((vector_size(sizeof(Floats))));

constexpr std::size_t kPhaseCount = 3;

/// The envelope is interpolated linearly across the cycle; a fraction is a position within the cycle.
struct BlockParameters {
  std::array<WaveformEnvelope, 2> envelopes;
  float first_fraction;
  float fraction_step;
  std::complex<float> first_carrier;
  std::complex<float> carrier_rotation;
  float noise_rms_pu;
};

PEEREX_CLONE_FOR_AVX2 void synthesise_samples(const BlockParameters& block, Random random,
                                              std::span<WaveformSample> samples) {
  constexpr auto kInverseScales = [] {
    std::array<float, kWaveformChannelCount> values{};
    std::ranges::transform(kWaveformChannels, values.begin(),
                           [](const auto& channel) { return static_cast<float>(1 / channel.scale); });
    return values;
  }();
  Floats counts_per_pu;
  std::memcpy(&counts_per_pu, kInverseScales.data(), sizeof counts_per_pu);
  constexpr float kSine = std::numbers::sqrt3_v<float> / 2;
  const Floats phase_real = Floats{1, -0.5, -0.5, 1, -0.5, -0.5} * std::numbers::sqrt2_v<float> * counts_per_pu;
  const Floats phase_imaginary =
      Floats{0, -kSine, kSine, 0, -kSine, kSine} * std::numbers::sqrt2_v<float> * counts_per_pu;

  // At each end of the cycle, a sample is in_phase * cos(carrier) - quadrature * sin(carrier) + offset.
  std::array<Floats, 2> in_phase, quadrature, offset;
  for (std::size_t end = 0; end < 2; ++end) {
    const auto& [voltage, current, field_voltage, field_current] = block.envelopes[end];
    const Floats real{voltage.real(), voltage.real(), voltage.real(), current.real(), current.real(), current.real()};
    const Floats imaginary{voltage.imag(), voltage.imag(), voltage.imag(),
                           current.imag(), current.imag(), current.imag()};
    in_phase[end] = real * phase_real - imaginary * phase_imaginary;
    quadrature[end] = real * phase_imaginary + imaginary * phase_real;
    offset[end] = Floats{0, 0, 0, 0, 0, 0, field_voltage, field_current} * counts_per_pu;
  }
  // The noise of one value is the difference of two uniform bytes from xorshift64.
  constexpr float kByteDifferenceRms = 104.51F;
  const Floats noise_scale = block.noise_rms_pu / kByteDifferenceRms * counts_per_pu;
  RandomWords noise_state{random.draw_bits(), random.draw_bits(), random.draw_bits(), random.draw_bits()};
  constexpr Floats kLimit = Floats{} + static_cast<float>(kMaxWaveformCount);
  const std::complex<float> rotation = block.carrier_rotation;
  Floats cosine = Floats{} + block.first_carrier.real();
  Floats sine = Floats{} + block.first_carrier.imag();
  float fraction = block.first_fraction;

  for (WaveformSample& sample : samples) {
    noise_state ^= noise_state << 13;
    noise_state ^= noise_state >> 7;
    noise_state ^= noise_state << 17;
    const auto bits = reinterpret_cast<Integers>(noise_state);
    Floats values = (in_phase[0] + (in_phase[1] - in_phase[0]) * fraction) * cosine -
                    (quadrature[0] + (quadrature[1] - quadrature[0]) * fraction) * sine +
                    (offset[0] + (offset[1] - offset[0]) * fraction) +
                    __builtin_convertvector((bits & 0xff) - (bits >> 16 & 0xff), Floats) * noise_scale;
    values = values < kLimit ? values : kLimit;
    values = values > -kLimit ? values : -kLimit;
    // After this offset is added, the low 16 bits of each lane are the rounded count.
    constexpr float kRoundingOffset = 0x1.8p23F;
    sample = std::bit_cast<WaveformSample>(
        __builtin_convertvector(reinterpret_cast<Integers>(values + kRoundingOffset), Counts));
    const Floats next_cosine = cosine * rotation.real() - sine * rotation.imag();
    sine = sine * rotation.real() + cosine * rotation.imag();
    cosine = next_cosine;
    fraction += block.fraction_step;
  }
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

  const float fraction_step = 1e9F / static_cast<float>(sample_rate_hz_ * cycle_ns_);
  const std::int64_t remainder = floor_mod(start_ns, kSecond) * sample_rate_hz_ % kSecond;
  BlockParameters parameters{.envelopes = {snapshot.previous_envelope, snapshot.envelope},
                             .first_fraction = (1 - static_cast<float>(remainder) * 1e-9F) * fraction_step,
                             .fraction_step = fraction_step,
                             .first_carrier = std::complex<float>(
                                 make_unit_phasor(static_cast<double>(block.first_sample_index) * turns_per_sample_)),
                             .carrier_rotation = sample_rotation_,
                             .noise_rms_pu = noise_rms_pu};
  for (WaveformEnvelope& envelope : parameters.envelopes) envelope.voltage_pu *= voltage_gain;
  synthesise_samples(parameters, random, std::span(block.samples).first(block.sample_count));
}

}  // namespace peerex
