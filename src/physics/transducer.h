#pragma once

#include <span>

#include "physics/station.h"

namespace peerex {

/// One sensor's instrument transformers and converter: adds noise and sensor faults, and synthesises the waveforms.
/// There is no noise before time 0. Transducers share no mutable state, so they can run on different threads.
class Transducer {
 public:
  Transducer(const PlantConfig& plant, NodeId sensor, std::uint64_t seed);

  /// Sets the sensor_fault event that applies from now on, or nullptr. The transducer copies what it needs.
  void set_fault(const Event* fault);

  void read(const UnitSnapshot& snapshot, SensorReading& reading);
};

}  // namespace peerex
