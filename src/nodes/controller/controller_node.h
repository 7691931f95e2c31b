#pragma once

#include "nodes/controller/sensor_inputs.h"
#include "nodes/controller/setpoint_server.h"
#include "nodes/records/trigger_announcer.h"

namespace peerex {

/// One of a unit's four equal controllers. See docs/control-protocol.md.
class ControllerNode final : public Node {
 public:
  explicit ControllerNode(const BootContext& context);

  void step(const StepInput& input, std::span<const StorageCompletion> completions, StepOutput& output) override;

 private:
  ControllerNode(const BootContext& context, const Layout& layout, UnitId unit);

  /// Fills the peer lists of `input`, and returns the mask of the driving peers.
  std::uint8_t read_peer_states(ReplicaInput& input);
  [[nodiscard]] std::optional<Witness> read_witness(Cycle cycle) const;
  void update_status(const ControllerObservation& observation, const Measurement& measurement);

  NodeId node_;
  std::size_t controller_index_;
  bool has_disk_error_ = false;
  NodeCore core_;
  SensorInputs sensors_;
  /// Two states of each peer, because one whose clock is early publishes before its previous state is used.
  CachingReader<PeerState, kControllersPerUnit, 2> peer_states_;
  SetpointStore store_;
  Replica replica_;
  SetpointServer server_;
  TriggerAnnouncer triggers_;
};

}  // namespace peerex
