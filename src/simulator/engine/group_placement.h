#pragma once

#include <deque>

#include "simulator/engine/node_task.h"

namespace peerex {

/// Forms the node groups and gives them to the workers' tasks.
class GroupPlacement {
 public:
  /// The references outlive the placement. A unit's nodes of one role, and the gateways, all go to the worker that
  /// `node_workers` has for the first of them. Without divides_units, that holds for all nodes of a unit.
  GroupPlacement(SimulatedPlant& plant, std::deque<UnitContext>& units, std::deque<NodeTask>& node_tasks,
                 NodeGroup::RequestSource request_source, std::span<const int> node_workers, bool divides_units);

  /// Replaces the groups. Only between segments, and not after an interrupted one.
  void move_nodes(std::span<const int> node_workers);

  [[nodiscard]] bool divides_units() const { return divides_units_; }
  /// The result follows later moves.
  [[nodiscard]] std::span<const int> get_node_workers() const { return node_workers_; }
  [[nodiscard]] std::deque<NodeGroup>& get_groups() { return groups_; }
  [[nodiscard]] int get_worker(const NodeGroup& group) const {
    return node_workers_[group.get_nodes().data() - plant_.nodes.data()];
  }

 private:
  SimulatedPlant& plant_;
  std::deque<UnitContext>& units_;
  std::deque<NodeTask>& node_tasks_;
  NodeGroup::RequestSource request_source_;
  bool divides_units_;
  std::vector<int> node_workers_;
  std::deque<NodeGroup> groups_;
};

}  // namespace peerex
