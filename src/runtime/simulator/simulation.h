#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "config/scenario.h"
#include "network/lan.h"
#include "physics/station.h"
#include "runtime/host/node_executor.h"

namespace peerex {

/// Access to a running simulation. Valid only inside SimulationOptions::on_cycle, while no worker runs.
class SimulationControl {
 public:
  virtual ~SimulationControl() = default;
  [[nodiscard]] virtual TimeNs get_time_ns() const = 0;
  [[nodiscard]] virtual Lan& get_lan(LanId lan) = 0;
  [[nodiscard]] virtual StationPhysics& get_physics() = 0;
  /// Adds an event at the earliest instant that keeps the run reproducible, or at its start_ns if that is later.
  /// Writes it to replay.toml and returns its start time.
  virtual TimeNs inject_event(Event event) = 0;
  /// Ends the run at the earliest reproducible instant, as if that had been its duration.
  virtual void request_stop() = 0;
};

struct SimulationOptions {
  /// An existing directory whose node data directories have been created.
  std::filesystem::path run_directory;
  NodeFactory create_node;
  ExecutorFactory create_executor;
  /// Threads, the calling one included.
  int job_count = 1;
  bool pin_workers = false;
  /// Plant seconds per wall second; 0 runs unpaced.
  double speed = 0;
  /// See StationPhysics.
  std::vector<Setpoint> initial_setpoints;
  /// Called before the first step, about once per cycle, and after the last step.
  std::function<void(SimulationControl&)> on_cycle;
};

}  // namespace peerex
