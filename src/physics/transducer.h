#pragma once

#include <optional>

#include "core/random.h"
#include "physics/station.h"

namespace peerex {

/// One sensor's instrument transformers and converter: adds noise and sensor faults, and synthesises the waveforms.
/// There is no noise before time 0. Transducers share no mutable state, so they can run on different threads.
class Transducer {
 public:
  Transducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed);

  /// Sets the sensor_fault event that applies from now on, or nullptr. Its start_ns must be in plant time.
  void set_fault(const Event* fault);

  /// The noise depends only on the seed, the sensor and the time, so a reading that is discarded changes no later one.
  void read(const UnitSnapshot& snapshot, SensorReading& reading);

 private:
  struct Fault {
    SensorFaultMode mode;
    double gain;
    TimeNs start_ns;
    TimeNs ramp_ns;

    bool operator==(const Fault&) const = default;
  };

  /// Changes the voltage and powers of `measurement`, and returns the gain of the voltage waveforms.
  double apply_fault(TimeNs time_ns, Measurement& measurement);
  void synthesise_waveform(const UnitSnapshot& snapshot, float voltage_gain, float noise_rms_pu, Random& random,
                           WaveformBlock& block) const;

  std::uint64_t seed_;
  double noise_rms_pu_;
  TimeNs cycle_ns_;
  std::int64_t sample_rate_hz_;
  double turns_per_sample_;
  std::complex<float> sample_rotation_;
  std::optional<Fault> fault_;
  /// The first reading of a `frozen` fault.
  std::optional<Measurement> frozen_measurement_;
};

}  // namespace peerex
