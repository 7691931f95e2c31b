#pragma once

#include <vector>

#include "physics/transducer.h"
#include "simulator/engine/inbox.h"
#include "simulator/engine/node_timer.h"
#include "simulator/engine/physics_coupling.h"
#include "simulator/timeline/delivery_tracker.h"
#include "simulator/timeline/node_condition.h"
#include "simulator/timeline/step_evidence.h"

namespace peerex {

/// The hardware around one node's program. What every step needs comes first.
struct alignas(64) SimulatedNode {
  SimulatedNode(const Scenario& scenario, NodeId node);

  NodeRole role;
  std::uint8_t role_index;
  UnitId unit;
  /// False implies that `condition` has its default value.
  bool has_fault = false;
  bool manual_trigger = false;
  bool is_firing_cancelled = false;
  TimeNs clock_offset_ns;
  Inbox inbox;
  NodeTimer timer;
  /// Only a sensor uses it.
  Transducer transducer;
  NodeCondition condition;
  std::vector<ClientRequest> client_requests;
  /// When client_requests was last empty.
  TimeNs first_request_ns = 0;

  void prefetch_state() const {
    prefetch_bytes({reinterpret_cast<const std::byte*>(&role), reinterpret_cast<const std::byte*>(&inbox + 1)});
  }
};

/// The state that the simulator's threads share. Time advances in segments, between which events are applied. During a
/// segment each node, tracker and LAN, and the physics, belongs to one thread, and everything else is constant.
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
  TimeNs background_poll_ns;
  TimeNs start_ns;
  TimeNs end_ns;
  /// The current segment runs the steps that latch before this time, and the LANs up to it.
  TimeNs segment_end_ns;
  std::array<Lan, kLanCount> lans;
  std::vector<SimulatedNode> nodes;
  std::vector<DeliveryTracker> trackers;
  /// For each unit, the last time at which a fault can make it publish control frames off its schedule.
  std::vector<TimeNs> irregular_until_ns;
  std::vector<Topic> flow_topics;
  PhysicsCoupling physics;
  /// As in SimulationOptions.
  std::function<void(const RecordObservation&)> on_record_observation;
};

}  // namespace peerex
