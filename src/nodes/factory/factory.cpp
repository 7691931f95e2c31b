#include "nodes/factory/factory.h"

#include "nodes/archive/archive_node.h"
#include "nodes/bridge/bridge_node.h"
#include "nodes/controller/controller_node.h"
#include "nodes/gateway/gateway_node.h"
#include "nodes/sensor/sensor_node.h"

namespace peerex {

std::unique_ptr<Node> create_node(const BootContext& context) {
  switch (context.plant.layout.get_role(context.node)) {
    case NodeRole::kController:
      return std::make_unique<ControllerNode>(context);
    case NodeRole::kSensor:
      return create_sensor_node(context);
    case NodeRole::kBridge:
      return std::make_unique<BridgeNode>(context);
    case NodeRole::kGateway:
      return std::make_unique<GatewayNode>(context);
    case NodeRole::kArchive:
      break;
  }
  return create_archive_node(context);
}

std::map<std::string, std::vector<std::byte>> get_initial_files(const PlantConfig& plant, NodeId node) {
  if (plant.layout.get_role(node) != NodeRole::kController) return {};
  const UnitId unit = plant.layout.get_unit(node);
  const StoreHeader header{.identity = get_store_identity(plant, unit),
                           .setpoint = Setpoint{.value_pu = plant.units[unit].generator.setpoint_pu}};
  return {{std::string(kSetpointStorePath), encode_store(header, {})}};
}

void overwrite_command_value(std::span<std::byte> frame, double value) {
  modify_message<Command>(frame, [value](Command& command) { command.value = value; });
}

}  // namespace peerex
