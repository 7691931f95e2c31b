#pragma once

#include <memory>
#include <vector>

#include "physics/transducer.h"
#include "runtime/simulator/inbox.h"
#include "runtime/simulator/physics_coupling.h"
#include "runtime/simulator/step_scheduler.h"
#include "runtime/world/delivery_tracker.h"
#include "runtime/world/node_condition.h"
#include "runtime/world/step_evidence.h"

namespace peerex {

/// The hardware around one node's program.
struct alignas(64) SimulatedNode {
  Inbox inbox;
  NodeRole role = NodeRole::kController;
  std::uint8_t role_index = 0;
  UnitId unit = kNoUnit;
  bool manual_trigger = false;
  TimeNs clock_offset_ns = 0;
  /// Frames that arrived before the node last started are lost.
  TimeNs boot_time_ns = -kNever;
  std::unique_ptr<Transducer> transducer;
  NodeCondition condition;
  std::vector<ClientRequest> client_requests;
};

/// The state that the simulator's threads share. While workers run, each node and each tracker belongs to one worker,
/// each LAN to one thread, and everything else is constant.
struct SimulatedPlant {
  /// The references outlive the plant.
  SimulatedPlant(const Scenario& plant_scenario, const FlowTable& flow_table, HistoryWriter& history_writer,
                 std::span<const Setpoint> initial_setpoints);

  /// Writes the rows of a step and passes its firing to the physics.
  void apply_evidence(const StepEvidence& evidence);

  const Scenario& scenario;
  const FlowTable& flows;
  HistoryWriter& history;
  TimeNs cycle_ns;
  TimeNs end_ns;
  Progress progress;
  PhysicsCoupling physics;
  std::array<Lan, kLanCount> lans;
  std::vector<SimulatedNode> nodes;
  std::vector<DeliveryTracker> trackers;
};

}  // namespace peerex
