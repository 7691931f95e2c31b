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

/// Appends the hops of one route to a table.
class RouteBuilder {
 public:
  /// `members` are ascending nodes, followed by the switch that must be included, or by kNoDevice.
  RouteBuilder(const LanTopology& topology, const PortBundles& bundles, std::span<const DeviceId> members,
               std::vector<RouteHop>& hops)
      : bundles_(bundles), required_switch_(members.back()), hops_(hops) {
    std::vector<bool> is_included(topology.devices.size());
    for (DeviceId device : members) {
      for (; device != kNoDevice && !is_included[device]; device = topology.devices[device].parent) {
        is_included[device] = true;
        edges_.emplace_back(topology.devices[device].parent, device);
      }
    }
    std::ranges::sort(edges_);
  }

  Route add_route() {
    DeviceId top_switch = edges_.back().second;
    while (get_child_edges(top_switch).size() == 1 && top_switch != required_switch_) {
      top_switch = get_child_edges(top_switch).front().second;
    }
    add_subtree(top_switch, kNoHop);
    return route_;
  }

 private:
  /// A parent and its child.
  using Edge = std::pair<DeviceId, DeviceId>;

  [[nodiscard]] std::span<const Edge> get_child_edges(DeviceId parent) const {
    return std::ranges::equal_range(edges_, parent, {}, &Edge::first);
  }
  [[nodiscard]] std::uint16_t get_hop_count() const { return hops_.size() - route_.first_hop; }

  void add_subtree(DeviceId device, std::uint16_t parent_hop_index) {
    const std::uint16_t hop_index = get_hop_count();
    std::span<const Edge> edges = get_child_edges(device);
    const bool is_switch = !edges.empty() || device == required_switch_;
    hops_.push_back({device, parent_hop_index, 0, is_switch ? route_.switch_count++ : kNoHop});
    for (; !edges.empty(); edges = edges.subspan(1)) {
      add_leading_bundle(edges, hop_index);
      add_subtree(edges.front().second, hop_index);
    }
    hops_[route_.first_hop + hop_index].end_hop_index = get_hop_count();
  }

  /// Adds the hop of a bundle if the first of `edges` lead to all its members.
  void add_leading_bundle(std::span<const Edge> edges, std::uint16_t parent_hop_index) {
    const DeviceId bundle = bundles_.find_bundle(edges.front().second);
    if (bundle == kNoDevice) return;
    const std::size_t node_count = bundles_.get_bundle(bundle).node_count;
    if (edges.size() < node_count || bundles_.find_bundle(edges[node_count - 1].second) != bundle) return;
    hops_.push_back({bundle, parent_hop_index, static_cast<std::uint16_t>(get_hop_count() + 1 + node_count)});
  }

  const PortBundles& bundles_;
  DeviceId required_switch_;
  std::vector<RouteHop>& hops_;
  /// Those on the paths from the members to the root, ascending.
  std::vector<Edge> edges_;
  Route route_{static_cast<std::uint32_t>(hops_.size())};
};

}  // namespace

ForwardingTable::ForwardingTable(const LanTopology& topology, const FlowTable& flows, const PortBundles& bundles)
    : routes_(flows.size()) {
  std::unordered_map<std::vector<DeviceId>, Route, MemberHash> routes_by_members;
  for (const FlowId flow_id : list_stream_flows(flows)) {
    const Flow& flow = flows[flow_id];
    const DeviceId source_switch = topology.devices[flow.source].parent;
    const bool includes_source = is_group_flow(flows, flow);
    std::vector<DeviceId> members = includes_source ? list_source_and_subscribers(flow) : flow.subscribers;
    members.push_back(includes_source ? kNoDevice : source_switch);
    const auto [entry, is_new] = routes_by_members.try_emplace(members);
    if (is_new) entry->second = RouteBuilder(topology, bundles, members, hops_).add_route();
    Route& route = routes_[flow_id] = entry->second;
    route.includes_source = includes_source;
    while (get_hops(route.first_hop)[route.source_hop_index].device != source_switch) ++route.source_hop_index;
  }
}

}  // namespace peerex
