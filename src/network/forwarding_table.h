#pragma once

#include <span>
#include <vector>

#include "config/topology.h"
#include "network/port_bundles.h"
#include "pubsub/flow_table.h"

namespace peerex {

inline constexpr std::uint16_t kNoHop = 0xffff;

/// A switch, a node or a bundle of a route. The hops are in preorder, so the subtree of each is a contiguous range.
/// A bundle precedes its members, which are children of the switch like the bundle itself.
struct RouteHop {
  DeviceId device = kNoDevice;
  /// The parent switch's index within the route; kNoHop if every member is below this switch.
  std::uint16_t parent_hop_index = kNoHop;
  /// The index after the hop's subtree, or after a bundle's members.
  std::uint16_t end_hop_index = 0;
  /// The index among the route's switches; kNoHop for a node or a bundle.
  std::uint16_t switch_index = kNoHop;

  [[nodiscard]] bool is_switch() const { return switch_index != kNoHop; }
};

/// The smallest subtree that connects a flow's source and subscribers. A switch forwards a multicast frame on every
/// link of the route except the one on which it arrived.
struct Route {
  std::uint32_t first_hop = 0;
  std::uint16_t switch_count = 0;
  /// The index of the source's switch.
  std::uint16_t source_hop_index = 0;
  /// The index of the lowest switch, from the source's upwards, that may have a subscriber behind another child.
  std::uint16_t branch_hop_index = 0;
};

/// The provisioned multicast routes of one LAN. Flows that reach the same nodes from the same switch share their hops,
/// as do the flows of a group of nodes that all send to each other. So the samples of a unit store one tree, and so do
/// all the plant-wide announcements.
class ForwardingTable {
 public:
  /// A route has a hop for each of `bundles` whose members it all reaches.
  ForwardingTable(const LanTopology& topology, const FlowTable& flows, const PortBundles& bundles);
  ForwardingTable(const LanTopology& topology, const FlowTable& flows)
      : ForwardingTable(topology, flows, PortBundles(topology)) {}

  [[nodiscard]] const Route& get_route(FlowId flow) const { return routes_[flow]; }
  [[nodiscard]] std::span<const RouteHop> get_hops(std::uint32_t first_hop) const {
    return {&hops_[first_hop], hops_[first_hop].end_hop_index};
  }

 private:
  std::vector<Route> routes_;
  std::vector<RouteHop> hops_;
};

}  // namespace peerex
