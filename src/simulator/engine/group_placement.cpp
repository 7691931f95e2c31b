#include "simulator/engine/group_placement.h"

#include <set>

namespace peerex {

GroupPlacement::GroupPlacement(SimulatedPlant& plant, std::deque<UnitContext>& units, std::deque<NodeTask>& node_tasks,
                               NodeGroup::RequestSource request_source, std::span<const int> node_workers,
                               bool divides_units)
    : plant_(plant),
      units_(units),
      node_tasks_(node_tasks),
      request_source_(std::move(request_source)),
      divides_units_(divides_units),
      node_workers_(plant.nodes.size()) {
  move_nodes(node_workers);
}

void GroupPlacement::move_nodes(std::span<const int> node_workers) {
  const std::size_t unit_size = plant_.scenario.plant.layout.get_nodes_per_unit();
  for (std::size_t index = 0; index < node_workers_.size(); ++index) {
    const SimulatedNode& node = plant_.nodes[index];
    std::size_t first_index = node.role == NodeRole::kArchive ? index : index - node.role_index;
    if (node.unit != kNoUnit && !divides_units_) first_index = node.unit * unit_size;
    node_workers_[index] = node_workers[first_index];
  }

  groups_.clear();
  std::vector<std::set<NodeTask*>> partners(node_tasks_.size());
  for (std::size_t unit = 0; unit < units_.size(); ++unit) {
    const std::span unit_workers = std::span(node_workers_).subspan(unit * unit_size, unit_size);
    const std::set workers(unit_workers.begin(), unit_workers.end());
    if (workers.size() == 1) {
      groups_.emplace_back(plant_, std::span(plant_.nodes).subspan(unit * unit_size, unit_size), &units_[unit]);
      continue;
    }
    for (std::size_t role = 0; role < kUnitRoleCount; ++role)
      groups_.emplace_back(plant_, plant_.get_nodes(static_cast<NodeRole>(role), unit), &units_[unit]);
    for (const int worker : workers) {
      for (const int partner : workers) {
        if (partner != worker) partners[worker].insert(&node_tasks_[partner]);
      }
    }
  }
  groups_.emplace_back(plant_, plant_.get_nodes(NodeRole::kGateway, kNoUnit), nullptr, request_source_);
  for (SimulatedNode& archive : plant_.get_nodes(NodeRole::kArchive, kNoUnit))
    groups_.emplace_back(plant_, std::span(&archive, 1), nullptr);

  std::vector<std::vector<NodeGroup*>> worker_groups(node_tasks_.size());
  for (NodeGroup& group : groups_) worker_groups[get_worker(group)].push_back(&group);
  for (std::size_t worker = 0; worker < node_tasks_.size(); ++worker)
    node_tasks_[worker].set_groups(std::move(worker_groups[worker]),
                                   {partners[worker].begin(), partners[worker].end()});
}

}  // namespace peerex
