#include "simulator/engine/step_prefetch.h"

namespace peerex {

void prefetch_steps(SimulatedPlant& plant, std::span<const NodeId> nodes, const UnitSet& tracked_units) {
  // Each pass reads what the preceding one has loaded, so the misses of the whole batch overlap. It calls visit_node
  // for each node, and visit_group once for a unit's nodes of one role.
  const auto run_pass = [&](auto visit_node, auto visit_group) {
    const DueFrames* previous_group = nullptr;
    for (const NodeId id : nodes) {
      const SimulatedNode& node = plant.nodes[id];
      const DueFrames& group = node.inbox.get_due_frames();
      visit_node(id, node);
      if (std::exchange(previous_group, &group) != &group && node.unit != kNoUnit) visit_group(node, group);
    }
  };
  for (const NodeId id : nodes) {
    prefetch_for_write(&plant.nodes[id].timer);
    plant.nodes[id].prefetch_state();
  }
  run_pass(
      [&](NodeId id, const SimulatedNode& node) {
        node.inbox.prefetch_queues();
        if (node.role == NodeRole::kController) plant.history.prefetch_cursor<ControllerObservation>(id);
        if (node.role == NodeRole::kBridge) plant.history.prefetch_cursor<Firing>(id);
        if (node.role != NodeRole::kSensor) return;
        plant.history.prefetch_cursor<WaveformChecksum>(id);
        prefetch_for_read(&node.transducer);
      },
      [&](const SimulatedNode& node, const DueFrames& group) {
        group.prefetch_counts();
        if (node.role != NodeRole::kBridge && tracked_units[node.unit]) plant.trackers[node.unit].prefetch_state();
        if (node.role == NodeRole::kController) return;
        const UnitSnapshot& snapshot = plant.physics.get_snapshot(node.role, node.unit, node.timer.get_latch_ns());
        prefetch_bytes(node.role == NodeRole::kSensor ? snapshot.get_hot_bytes() : get_bytes(snapshot.bridges));
      });
  run_pass(
      [&](NodeId id, const SimulatedNode& node) {
        if (node.role == NodeRole::kController) plant.history.prefetch_row<ControllerObservation>(id);
        if (node.role == NodeRole::kBridge) plant.history.prefetch_row<Firing>(id);
        if (node.role == NodeRole::kSensor) plant.history.prefetch_row<WaveformChecksum>(id);
      },
      [&](const SimulatedNode& node, const DueFrames& group) {
        group.prefetch_entries();
        if (node.role != NodeRole::kBridge && tracked_units[node.unit])
          plant.trackers[node.unit].prefetch_free_messages(node.timer.get_release_ns());
      });
  run_pass(
      [&](NodeId /*id*/, const SimulatedNode& node) {
        if (node.role == NodeRole::kBridge)
          plant.physics.prefetch_firing(node.unit, node.role_index, node.timer.get_release_ns());
      },
      [](const SimulatedNode& /*node*/, const DueFrames& group) { group.prefetch_payloads(); });
}

}  // namespace peerex
