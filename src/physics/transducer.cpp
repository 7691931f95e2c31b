#include "physics/transducer.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "core/waveform_channels.h"

namespace peerex {
namespace {

constexpr std::size_t kPhaseCount = 3;

/// Returns the sum of four uniform values, which has variance 1 and is nearly normal.
double draw_noise(Random& random) {
  const auto parts = std::bit_cast<std::array<std::int16_t, 4>>(random.draw_bits());
  return (parts[0] + parts[1] + parts[2] + parts[3] + 2) * (std::numbers::sqrt3 / 65536);
}

}  // namespace

Transducer::Transducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed)
    : seed_(derive_seed(seed, "sensor_noise", sensor)), noise_rms_pu_(plant.sensor.noise_rms_pu) {}

void Transducer::set_fault(const Event* fault) {
  if (fault == nullptr) return fault_.reset();
  const FaultParameters parameters{fault->sensor_fault_mode, fault->gain, fault->start_ns, from_ms(fault->ramp_ms)};
  if (!fault_ || fault_->parameters != parameters) fault_ = std::make_unique<Fault>(Fault{parameters});
}

void Transducer::read(const UnitSnapshot& snapshot, WaveformSynthesiser& synthesiser, SensorReading& reading) {
  Random random(mix_bits(seed_ + static_cast<std::uint64_t>(snapshot.time_ns)));
  const double noise_rms_pu = snapshot.time_ns < 0 ? 0 : noise_rms_pu_;
  Measurement& measurement = reading.measurement;
  measurement = snapshot.measurement;
  reading.trip_mask = snapshot.machine.trip_mask;
  for (double* value :
       {&measurement.voltage_pu, &measurement.active_power_pu, &measurement.reactive_power_pu,
        &measurement.field_current_pu, &measurement.field_voltage_pu, &measurement.speed_deviation_pu}) {
    *value += noise_rms_pu * draw_noise(random);
  }

  WaveformSynthesiser::Envelopes envelopes{snapshot.previous_envelope, snapshot.envelope};
  if (fault_) {
    const auto voltage_gain = static_cast<float>(apply_fault(snapshot.time_ns, measurement));
    for (WaveformEnvelope& envelope : envelopes) envelope.voltage_pu *= voltage_gain;
  }
  WaveformBlock& block = reading.waveform;
  synthesiser.synthesise_block(snapshot.time_ns, envelopes, static_cast<float>(noise_rms_pu), random, block);
  if (fault_ && fault_->parameters.mode == SensorFaultMode::kNan) {
    for (WaveformSample& sample : std::span(block.samples).first(block.sample_count)) {
      std::fill_n(sample.begin(), kPhaseCount, kMissingWaveformCount);
    }
  }
}

double Transducer::apply_fault(TimeNs time_ns, Measurement& measurement) {
  auto& [fault, frozen_measurement] = *fault_;
  if (fault.mode == SensorFaultMode::kFrozen) {
    if (!frozen_measurement) frozen_measurement = measurement;
    const double gain = frozen_measurement->voltage_pu / std::max(measurement.voltage_pu, 0.01);
    measurement.voltage_pu = frozen_measurement->voltage_pu;
    measurement.active_power_pu = frozen_measurement->active_power_pu;
    measurement.reactive_power_pu = frozen_measurement->reactive_power_pu;
    return gain;
  }
  const bool is_nan = fault.mode == SensorFaultMode::kNan;
  const TimeNs elapsed_ns = std::max<TimeNs>(time_ns - fault.start_ns, 0);
  const double progress = elapsed_ns < fault.ramp_ns ? to_ms(elapsed_ns) / to_ms(fault.ramp_ns) : 1;
  const double gain = is_nan ? std::numeric_limits<double>::quiet_NaN() : 1 + (fault.gain - 1) * progress;
  measurement.voltage_pu *= gain;
  measurement.active_power_pu *= gain;
  measurement.reactive_power_pu *= gain;
  return is_nan ? 0 : gain;
}

}  // namespace peerex
