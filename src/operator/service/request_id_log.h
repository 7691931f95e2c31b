#pragma once

#include "operator/plant/plant_directory.h"
#include "simulator/engine/simulation.h"

namespace peerex {

/// Passes the newest request ids of earlier runs to the simulation, and returns their entries in the file's format.
std::string load_earlier_requests(const PlantDirectory& directory, const TimingConfig& timing,
                                  SimulationControl& control);

/// Stores the ids of outside requests, so that a later run still recognises their retries. Without it a retry could
/// be refused although it was applied, or replace newer setpoints.
class RequestIdLog {
 public:
  /// Calls load_earlier_requests(), and discards the older ids.
  RequestIdLog(const PlantDirectory& directory, const TimingConfig& timing, SimulationControl& control);

  void append_request(std::string_view request_id, TimeNs time_ns);
  /// Makes the appended ids durable. Call it before a gateway can write one of their requests.
  void sync_requests();

 private:
  Cycle first_cycle_;
  TimeNs cycle_ns_;
  FileDescriptor file_;
  bool needs_sync_ = false;
};

}  // namespace peerex
