#include "nodes/gateway/plant_view.h"

#include <algorithm>

namespace peerex {
namespace {

template <typename Status>
std::vector<RoleView<Status>> build_role_views(const Layout& layout, NodeRole role, UnitId unit,
                                               std::span<const ReceivedStatus> statuses) {
  std::vector<RoleView<Status>> views;
  for (int index = 0; index < layout.get_role_count(role); ++index) {
    RoleView<Status>& view = views.emplace_back();
    view.node = layout.get_node(role, unit, index);
    const NodeStatus* status = statuses[view.node].status;
    if (status != nullptr && status->detail.size() >= sizeof(Status)) {
      view.status = load_value<Status>(status->detail.data());
    }
  }
  return views;
}

}  // namespace

bool has_setpoint(const RoleView<ControllerStatus>& controller) {
  return controller.status && controller.status->setpoint != Setpoint{};
}

RoleView<ControllerStatus> summarize_controllers(std::span<const RoleView<ControllerStatus>> controllers,
                                                 const std::function<bool(NodeId)>& is_stale,
                                                 std::span<const NodeView> nodes) {
  using Controller = RoleView<ControllerStatus>;
  const auto get_state_rank = [&](const Controller& controller) {
    return std::tuple(controller.status.has_value(), !is_stale(controller.node),
                      controller.status && controller.status->state == ControllerState::kDriving);
  };
  const Controller& first = *std::ranges::max_element(controllers, {}, get_state_rank);
  if (!first.status) return first;
  std::vector<Controller> candidates;
  std::ranges::copy_if(controllers, std::back_inserter(candidates), [&](const Controller& controller) {
    return get_state_rank(controller) == get_state_rank(first);
  });

  // Controllers that use the same sensors measure the same, so this follows the bridges' vote.
  const auto get_sensor_mask = [](const Controller& controller) { return controller.status->sensor_mask; };
  Controller summary = std::ranges::max(candidates, {}, [&](const Controller& controller) {
    const std::uint8_t mask = get_sensor_mask(controller);
    return std::tuple(std::ranges::count(candidates, mask, get_sensor_mask), std::popcount(mask),
                      -nodes[controller.node].age_cycles.value_or(0));
  });
  for (const Controller& controller : candidates) {
    if (!has_setpoint(summary) || controller.status->setpoint.version > summary.status->setpoint.version)
      summary.status->setpoint = controller.status->setpoint;
  }
  return summary;
}

PlantView build_plant_view(const Layout& layout, std::span<const ReceivedStatus> statuses) {
  PlantView plant;
  for (const auto& [status, age_cycles, may_be_superseded, delay_cycles] : statuses) {
    NodeView& node = plant.nodes.emplace_back();
    if (status == nullptr) continue;
    node = {age_cycles, status->uptime_cycles, may_be_superseded, delay_cycles};
  }

  for (int index = 0; index < layout.unit_count; ++index) {
    const auto unit = static_cast<UnitId>(index);
    UnitView& view = plant.units.emplace_back();
    view.controllers = build_role_views<ControllerStatus>(layout, NodeRole::kController, unit, statuses);
    view.sensors = build_role_views<Sample>(layout, NodeRole::kSensor, unit, statuses);
    view.bridges = build_role_views<BridgeStatus>(layout, NodeRole::kBridge, unit, statuses);
    view.summary = summarize_controllers(
        view.controllers, [&](NodeId node) { return plant.nodes[node].is_stale(); }, plant.nodes);
  }
  return plant;
}

}  // namespace peerex
