#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "physics/waveform_synthesiser.h"

namespace peerex {

/// One sensor's instrument transformers and converter: adds noise and sensor faults.
/// There is no noise before time 0. Transducers share no mutable state, so they can run on different threads.
class Transducer {
 public:
  Transducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed);

  /// Sets the sensor_fault event that applies from `now_ns`, or nullptr. Its start_ns must be in plant time.
  void set_fault(const Event* fault, TimeNs now_ns);

  /// The noise depends only on the seed, the sensor and the time, so a reading that is discarded changes no later one.
  void read(const UnitSnapshot& snapshot, WaveformSynthesiser& synthesiser, SensorReading& reading);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(faults_);
    archive.require(!faults_ || !faults_->empty(), "a faulty transducer has no interval");
  }

 private:
  struct FaultParameters {
    SensorFaultMode mode;
    double gain;
    TimeNs start_ns;
    TimeNs ramp_ns;

    bool operator==(const FaultParameters&) const = default;
  };

  /// Lasts until the next one starts.
  struct FaultInterval {
    TimeNs start_ns = 0;
    /// Empty while the sensor is healthy.
    std::optional<FaultParameters> parameters;
    /// The first reading of a `frozen` fault.
    std::optional<Measurement> frozen_measurement;

    /// Changes the voltage and powers of `measurement`, and returns the gain of the voltage waveforms.
    double apply_fault(TimeNs time_ns, Measurement& measurement);
  };

  /// Applies to each sample the fault of its own instant, and to the measurement the newest one.
  void read_with_faults(const UnitSnapshot& snapshot, WaveformSynthesiser& synthesiser, float noise_rms_pu,
                        Random random, SensorReading& reading);

  std::uint64_t seed_;
  double noise_rms_pu_;
  float field_voltage_gain_ = 1;
  /// The intervals that the next block can overlap, or null. On the heap, so that a transducer without a fault fits in
  /// its owner's cache line.
  std::unique_ptr<std::vector<FaultInterval>> faults_;
};

}  // namespace peerex
