#include "config/layout.h"

#include <fmt/core.h>

namespace peerex {

int Layout::get_role_count(NodeRole role) const {
  const std::array counts{controllers_per_unit, sensors_per_unit, bridges_per_unit, gateway_count, archive_count};
  return counts[static_cast<std::size_t>(role)];
}

NodeId Layout::get_node(NodeRole role, UnitId unit, int role_index) const {
  const std::array offsets{0, controllers_per_unit, controllers_per_unit + sensors_per_unit, 0, gateway_count};
  const int group_index = role >= NodeRole::kGateway ? unit_count : unit;
  return static_cast<NodeId>(group_index * get_nodes_per_unit() + offsets[static_cast<std::size_t>(role)] + role_index);
}

NodeRole Layout::get_role(NodeId node) const {
  const UnitId unit = get_unit(node);
  if (unit == kNoUnit) return node < get_node(NodeRole::kArchive, unit, 0) ? NodeRole::kGateway : NodeRole::kArchive;
  if (node < get_node(NodeRole::kSensor, unit, 0)) return NodeRole::kController;
  return node < get_node(NodeRole::kBridge, unit, 0) ? NodeRole::kSensor : NodeRole::kBridge;
}

UnitId Layout::get_unit(NodeId node) const {
  const int unit = node / get_nodes_per_unit();
  return unit < unit_count ? static_cast<UnitId>(unit) : kNoUnit;
}

int Layout::get_role_index(NodeId node) const { return node - get_node(get_role(node), get_unit(node), 0); }

std::string Layout::get_node_name(NodeId node) const {
  const std::string_view role_name = get_name(get_role(node));
  const int number = get_role_index(node) + 1;
  if (get_unit(node) == kNoUnit) return fmt::format("{}{}", role_name, number);
  return fmt::format("{}.{}{}", get_unit_name(get_unit(node)), role_name.front(), number);
}

std::vector<std::string> Layout::get_node_names(const std::vector<NodeId>& nodes) const {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(get_node_name(node));
  return names;
}

std::optional<NodeId> Layout::find_node(std::string_view name) const {
  for (int node = 0; node < get_node_count(); ++node) {
    if (get_node_name(node) == name) return node;
  }
  return std::nullopt;
}

std::optional<UnitId> Layout::find_unit(std::string_view name) const {
  for (int unit = 0; unit < unit_count; ++unit) {
    if (get_unit_name(unit) == name) return unit;
  }
  return std::nullopt;
}

std::string get_unit_name(UnitId unit) { return fmt::format("u{:02}", unit + 1); }

std::string get_record_path(const Layout& layout, NodeId sensor, Cycle trigger_cycle) {
  return fmt::format("records/{}_s{}_{}", get_unit_name(layout.get_unit(sensor)), layout.get_role_index(sensor) + 1,
                     trigger_cycle);
}

}  // namespace peerex
