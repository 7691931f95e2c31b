#include "network/forwarding_table.h"

#include <algorithm>
#include <unordered_map>

#include "network/transit_frame.h"

namespace peerex {
namespace {

struct MemberHash {
  std::size_t operator()(const std::vector<DeviceId>& members) const {
    return compute_crc32c(std::as_bytes(std::span(members)));
  }
};

std::vector<DeviceId> list_source_and_subscribers(const Flow& flow) {
  std::vector<DeviceId> members = flow.subscribers;
  members.insert(std::ranges::lower_bound(members, flow.source), flow.source);
  return members;
}

/// True if the flow's first subscriber sends the same topic to the same group of nodes.
bool is_group_flow(const FlowTable& flows, const Flow& flow) {
  if (flow.subscribers.empty()) return false;
  const auto subscriber_flows = std::ranges::equal_range(flows, flow.subscribers.front(), {}, &Flow::source);
  return std::ranges::any_of(subscriber_flows, [&](const Flow& other) {
    return other.topic == flow.topic && list_source_and_subscribers(other) == list_source_and_subscribers(flow);
  });
}

}  // namespace

ForwardingTable::ForwardingTable(const LanTopology& topology, const FlowTable& flows) : routes_(flows.size()) {
  std::unordered_map<std::vector<DeviceId>, Route, MemberHash> routes_by_members;
  for (const FlowId flow_id : list_stream_flows(flows)) {
    const Flow& flow = flows[flow_id];
    const DeviceId source_switch = topology.devices[flow.source].parent;
    const bool has_source_branch = is_group_flow(flows, flow);
    std::vector<DeviceId> members = has_source_branch ? list_source_and_subscribers(flow) : flow.subscribers;
    members.push_back(has_source_branch ? kNoDevice : source_switch);
    const auto [entry, is_new] = routes_by_members.try_emplace(members);
    if (is_new) entry->second = add_route(topology, members);
    Route& route = routes_[flow_id] = entry->second;
    route.has_source_branch = has_source_branch;
    while (get_hop(route, route.source_hop_index).device != source_switch) ++route.source_hop_index;
  }
}

Route ForwardingTable::add_route(const LanTopology& topology, std::span<const DeviceId> members) {
  // The (parent, child) pairs on the paths from the members to the root.
  using Edge = std::pair<DeviceId, DeviceId>;
  std::vector<Edge> edges;
  std::vector<bool> is_included(topology.devices.size());
  for (DeviceId device : members) {
    for (; device != kNoDevice && !is_included[device]; device = topology.devices[device].parent) {
      is_included[device] = true;
      edges.emplace_back(topology.devices[device].parent, device);
    }
  }
  std::ranges::sort(edges);
  const auto get_child_edges = [&](DeviceId parent) {
    return std::ranges::equal_range(edges, parent, {}, &Edge::first);
  };

  DeviceId top_switch = edges.back().second;
  while (get_child_edges(top_switch).size() == 1 && top_switch != members.back()) {
    top_switch = get_child_edges(top_switch).front().second;
  }

  const std::size_t first_hop = hops_.size();
  hops_.push_back({.device = top_switch});
  for (std::size_t hop = first_hop; hop < hops_.size(); ++hop) {
    hops_[hop].first_branch = static_cast<std::uint32_t>(branches_.size());
    for (const auto& [parent, child] : get_child_edges(hops_[hop].device)) {
      ++hops_[hop].branch_count;
      branches_.push_back({.device = child});
      if (get_child_edges(child).empty() && child != members.back()) continue;
      branches_.back().hop_index = static_cast<std::uint16_t>(hops_.size() - first_hop);
      hops_.push_back({.parent_hop_index = static_cast<std::uint16_t>(hop - first_hop), .device = child});
    }
  }
  return {static_cast<std::uint32_t>(first_hop), static_cast<std::uint16_t>(hops_.size() - first_hop)};
}

}  // namespace peerex
