#include "pubsub/flow_table.h"

#include <algorithm>
#include <cmath>

#include "pubsub/topic_table.h"
#include "pubsub/wire.h"

namespace peerex {
namespace {

using RoleMask = unsigned;

constexpr RoleMask get_role_bit(NodeRole role) { return 1U << static_cast<unsigned>(role); }

constexpr RoleMask kControllers = get_role_bit(NodeRole::kController);
constexpr RoleMask kSensors = get_role_bit(NodeRole::kSensor);
constexpr RoleMask kBridges = get_role_bit(NodeRole::kBridge);
constexpr RoleMask kGateways = get_role_bit(NodeRole::kGateway);
constexpr RoleMask kArchives = get_role_bit(NodeRole::kArchive);
constexpr RoleMask kUnitNodes = kControllers | kSensors | kBridges;
constexpr RoleMask kServices = kGateways | kArchives;

enum class RouteScope : std::uint8_t {
  kUnit,            ///< Keyed by unit: a unit's node has one flow, and a gateway or archive has one for each unit.
  kStation,         ///< One flow to the subscribers in all units.
  kPlantDiscovery,  ///< One flow to the subscribers in the other units, if discovery.scope is "plant".
};

struct Route {
  Topic topic;
  RoleMask sources;
  RoleMask subscribers;
  RouteScope scope = RouteScope::kUnit;
};

constexpr auto kRoutes = std::to_array<Route>({
    {Topic::kSample, kSensors, kControllers},
    {Topic::kCommand, kControllers, kBridges},
    {Topic::kPeerState, kControllers, kControllers},
    {Topic::kWitness, kBridges, kControllers},
    {Topic::kSetpointRequest, kGateways, kControllers},
    {Topic::kSetpointReply, kControllers, kGateways},
    {Topic::kBindingTransfer, kControllers, kControllers},
    {Topic::kStatus, kUnitNodes | kServices, kGateways, RouteScope::kStation},
    {Topic::kHeartbeat, kControllers, kSensors},
    {Topic::kHeartbeat, kSensors, kArchives},
    {Topic::kHeartbeat, kGateways, kControllers | kServices, RouteScope::kStation},
    {Topic::kHeartbeat, kArchives, kControllers | kSensors | kServices, RouteScope::kStation},
    {Topic::kRecordTrigger, kControllers | kSensors, kControllers | kSensors | kArchives},
    {Topic::kRecordCredit, kArchives, kControllers | kSensors},
    {Topic::kAnnouncement, kUnitNodes, kUnitNodes | kServices},
    {Topic::kAnnouncement, kUnitNodes, kUnitNodes, RouteScope::kPlantDiscovery},
    {Topic::kAnnouncement, kServices, kUnitNodes | kServices, RouteScope::kStation},
    {Topic::kRecordChunk, kSensors, kArchives},
    {Topic::kArchiveRepair, kArchives, kArchives, RouteScope::kStation},
    {Topic::kLiveliness, kControllers, kControllers | kBridges},
    {Topic::kLiveliness, kSensors | kBridges, kControllers},
    {Topic::kAlarm, kUnitNodes | kArchives, kGateways, RouteScope::kStation},
    {Topic::kAlarm, kGateways, kUnitNodes | kServices, RouteScope::kStation},
});

std::vector<NodeId> list_subscribers(const Layout& layout, RoleMask roles, UnitId key, NodeId source) {
  std::vector<NodeId> subscribers;
  const auto add_nodes = [&](NodeRole role, UnitId unit) {
    if ((roles & get_role_bit(role)) == 0) return;
    const NodeId first = layout.get_node(role, unit, 0);
    const NodeId end = first + layout.get_role_count(role);
    for (NodeId node = first; node < end; ++node) {
      if (node != source) subscribers.push_back(node);
    }
  };
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    if (key != kNoUnit && unit != key) continue;
    for (const NodeRole role : {NodeRole::kController, NodeRole::kSensor, NodeRole::kBridge}) add_nodes(role, unit);
  }
  for (const NodeRole role : {NodeRole::kGateway, NodeRole::kArchive}) add_nodes(role, kNoUnit);
  return subscribers;
}

Flow make_flow(const PlantConfig& plant, const Route& route, NodeId source, UnitId key) {
  const TopicSpec& spec = get_topic_spec(route.topic);
  Flow flow{.topic = route.topic,
            .traffic_class = spec.qos.transport_priority,
            .source = source,
            .unit = key,
            .subscribers = list_subscribers(plant.layout, route.subscribers, key, source)};
  if (route.scope == RouteScope::kPlantDiscovery) {
    const auto own_unit = std::ranges::lower_bound(
        flow.subscribers, plant.layout.get_node(NodeRole::kController, plant.layout.get_unit(source), 0));
    flow.subscribers.erase(own_unit, own_unit + plant.layout.get_nodes_per_unit() - 1);
  }
  const int payload_bytes = int{sizeof(FrameHeader)} + spec.max_message_bytes;
  flow.max_frame_bytes =
      get_wire_bytes(std::min(payload_bytes, plant.network.max_payload_bytes), plant.network.frame_overhead_bytes);

  double bytes_per_cycle = 0;
  flow.burst_bytes = spec.burst_frames * flow.max_frame_bytes;
  if (flow.traffic_class == TrafficClass::kControl) {
    const bool is_witness = route.topic == Topic::kWitness;
    flow.period_cycles = is_witness ? plant.layout.bridges_per_unit : 1;
    flow.phase_cycles = is_witness ? plant.layout.get_role_index(source) : 0;
    bytes_per_cycle = kControlRateFactor * flow.max_frame_bytes / flow.period_cycles;
  } else {
    // A smaller network.max_payload_bytes gives more frames, not a lower rate.
    bytes_per_cycle = spec.frames_per_cycle * get_wire_bytes(payload_bytes, plant.network.frame_overhead_bytes);
    flow.burst_bytes += static_cast<int>(std::ceil(bytes_per_cycle * kJitterReserveCycles));
  }
  flow.rate_mbit_s = bytes_per_cycle * 8 / plant.timing.cycle_us;
  return flow;
}

}  // namespace

FlowTable build_flow_table(const PlantConfig& plant) {
  const Layout& layout = plant.layout;
  FlowTable flows;
  for (int source = 0; source < layout.get_node_count(); ++source) {
    for (const Route& route : kRoutes) {
      if ((route.sources & get_role_bit(layout.get_role(source))) == 0) continue;
      if (route.scope == RouteScope::kPlantDiscovery && plant.discovery.scope != DiscoveryScope::kPlant) continue;
      if (route.scope != RouteScope::kUnit) {
        flows.push_back(make_flow(plant, route, source, kNoUnit));
      } else if (layout.get_unit(source) != kNoUnit) {
        flows.push_back(make_flow(plant, route, source, layout.get_unit(source)));
      } else {
        for (int unit = 0; unit < layout.unit_count; ++unit) flows.push_back(make_flow(plant, route, source, unit));
      }
    }
  }
  return flows;
}

}  // namespace peerex
