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

PlantView build_plant_view(const Layout& layout, std::span<const ReceivedStatus> statuses) {
  PlantView plant;
  for (const auto& [status, age_cycles, may_be_superseded, delay_cycles] : statuses) {
    NodeView& node = plant.nodes.emplace_back();
    if (status == nullptr) continue;
    node = {age_cycles, status->uptime_cycles, may_be_superseded, delay_cycles};
  }

  const auto get_rank = [&plant](const RoleView<ControllerStatus>& controller) {
    const NodeView& node = plant.nodes[controller.node];
    const ControllerStatus status = controller.status.value_or(ControllerStatus{});
    return std::tuple(controller.status.has_value(), !node.is_stale(), status.state == ControllerState::kDriving,
                      status.setpoint.version, -node.age_cycles.value_or(0));
  };
  for (int index = 0; index < layout.unit_count; ++index) {
    const auto unit = static_cast<UnitId>(index);
    UnitView& view = plant.units.emplace_back();
    view.controllers = build_role_views<ControllerStatus>(layout, NodeRole::kController, unit, statuses);
    view.sensors = build_role_views<Sample>(layout, NodeRole::kSensor, unit, statuses);
    view.bridges = build_role_views<BridgeStatus>(layout, NodeRole::kBridge, unit, statuses);
    view.summary = std::ranges::max(view.controllers, {}, get_rank);
  }
  return plant;
}

}  // namespace peerex
