#include "network/forwarding_table.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <unordered_map>

namespace peerex {
namespace {

struct MemberHash {
  std::size_t operator()(const std::vector<NodeId>& members) const {
    return compute_crc32c(std::as_bytes(std::span(members)));
  }
};

}  // namespace

ForwardingTable::ForwardingTable(const LanTopology& topology, const FlowTable& flows) {
  std::unordered_map<std::vector<NodeId>, Route, MemberHash> routes_by_members;
  std::vector<NodeId> members;
  for (const Flow& flow : flows) {
    members.assign(flow.subscribers.begin(), flow.subscribers.end());
    members.insert(std::ranges::lower_bound(members, flow.source), flow.source);
    const auto [entry, is_new] = routes_by_members.try_emplace(members);
    if (is_new) entry->second = add_route(topology, members);
    Route route = entry->second;
    const DeviceId source_switch = topology.devices[flow.source].parent;
    while (get_hop(route, route.source_hop_index).device != source_switch) ++route.source_hop_index;
    routes_.push_back(route);
  }
}

Route ForwardingTable::add_route(const LanTopology& topology, std::span<const NodeId> members) {
  // The (parent, child) pairs on the paths from the members to the root.
  boost::container::flat_set<std::pair<DeviceId, DeviceId>> edges;
  for (DeviceId device : members) {
    while (device != kNoDevice && edges.emplace(topology.devices[device].parent, device).second) {
      device = topology.devices[device].parent;
    }
  }
  const auto get_child_edges = [&](DeviceId parent) {
    return std::ranges::equal_range(std::span(&*edges.begin(), edges.size()), parent, {},
                                    &std::pair<DeviceId, DeviceId>::first);
  };

  DeviceId top_switch = get_child_edges(kNoDevice).front().second;
  while (get_child_edges(top_switch).size() == 1 && top_switch != topology.devices[members.front()].parent) {
    top_switch = get_child_edges(top_switch).front().second;
  }

  const std::size_t first_hop = hops_.size();
  hops_.push_back({.device = top_switch});
  for (std::size_t hop = first_hop; hop < hops_.size(); ++hop) {
    hops_[hop].first_branch = static_cast<std::uint32_t>(branches_.size());
    for (const auto& [parent, child] : get_child_edges(hops_[hop].device)) {
      ++hops_[hop].branch_count;
      branches_.push_back({.device = child});
      if (get_child_edges(child).empty()) continue;
      branches_.back().hop_index = static_cast<std::uint16_t>(hops_.size() - first_hop);
      hops_.push_back({.parent_hop_index = static_cast<std::uint16_t>(hop - first_hop), .device = child});
    }
  }
  return {static_cast<std::uint32_t>(first_hop), static_cast<std::uint16_t>(hops_.size() - first_hop)};
}

}  // namespace peerex
