#pragma once

#include "operator/plant/plant_directory.h"
#include "runtime/simulator/simulation.h"

namespace peerex {

/// Stores the ids of outside requests, so that a later run still recognises their retries. Without it a retry could
/// be refused although it was applied, or replace newer setpoints.
class RequestIdLog {
 public:
  /// Passes the newest ids of earlier runs to the simulation, and discards the others.
  RequestIdLog(const PlantDirectory& directory, const TimingConfig& timing, SimulationControl& control);

  /// Call it before the request is injected. The entry survives the death of the process; it is not synced.
  void append_request(std::string_view request_id, TimeNs time_ns);

 private:
  Cycle first_cycle_;
  TimeNs cycle_ns_;
  FileDescriptor file_;
};

}  // namespace peerex
