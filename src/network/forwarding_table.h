#pragma once

#include <span>
#include <vector>

#include "config/topology.h"
#include "pubsub/flow_table.h"

namespace peerex {

inline constexpr std::uint16_t kNoHop = 0xffff;

/// A child of a switch that is, or leads to, a member of a route.
struct RouteBranch {
  DeviceId device = kNoDevice;
  /// The child's index within the route; kNoHop for a node.
  std::uint16_t hop_index = kNoHop;
};

/// One switch of a route.
struct RouteHop {
  std::uint32_t first_branch = 0;
  std::uint16_t branch_count = 0;
  /// The parent switch's index within the route; kNoHop if every member is below this switch.
  std::uint16_t parent_hop_index = kNoHop;
  DeviceId device = kNoDevice;
};

/// The smallest subtree that connects a flow's source and subscribers. A switch forwards a multicast frame on every
/// link of the route except the one on which it arrived.
struct Route {
  std::uint32_t first_hop = 0;
  std::uint16_t hop_count = 0;
  /// The index of the source's switch.
  std::uint16_t source_hop_index = 0;
  /// The source is among the branches of its switch.
  bool has_source_branch = false;
};

/// The provisioned multicast routes of one LAN. Flows that reach the same nodes from the same switch share their hops
/// and branches, as do the flows of a group of nodes that all send to each other. So the samples of a unit store one
/// tree, and so do all the plant-wide announcements.
class ForwardingTable {
 public:
  ForwardingTable(const LanTopology& topology, const FlowTable& flows);

  [[nodiscard]] const Route& get_route(FlowId flow) const { return routes_[flow]; }
  [[nodiscard]] const RouteHop& get_hop(const Route& route, std::uint16_t hop_index) const {
    return hops_[route.first_hop + hop_index];
  }
  /// Ascending by device.
  [[nodiscard]] std::span<const RouteBranch> get_branches(const RouteHop& hop) const {
    return {branches_.data() + hop.first_branch, hop.branch_count};
  }

 private:
  /// The last of `members` is the switch that must be included, or kNoDevice.
  Route add_route(const LanTopology& topology, std::span<const DeviceId> members);

  std::vector<Route> routes_;
  std::vector<RouteHop> hops_;
  std::vector<RouteBranch> branches_;
};

}  // namespace peerex
