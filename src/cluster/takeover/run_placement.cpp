#include "cluster/takeover/run_placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

namespace peerex {

std::optional<std::string> find_takeover_obstacle(const Placement& placement, const Layout& layout) {
  if (placement.hosts.size() < 3) return "it has fewer than three hosts";
  std::map<std::pair<HostId, UnitId>, NodeId> controllers;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    if (layout.get_role(node) != NodeRole::kController) continue;
    const HostId host = placement.node_hosts[0][node];
    const auto [other, is_first] = controllers.try_emplace({host, layout.get_unit(node)}, node);
    if (is_first) continue;
    return fmt::format("host {} has both {} and {}", placement.hosts[host].name, layout.get_node_name(other->second),
                       layout.get_node_name(node));
  }
  return std::nullopt;
}

std::vector<HostId> list_candidates(const Placement& placement, const Layout& layout) {
  std::vector<HostId> candidates{placement.station_hosts[0]};
  if (find_takeover_obstacle(placement, layout)) return candidates;
  for (std::size_t host = 0; host < placement.hosts.size(); ++host) {
    if (host != candidates.front()) candidates.push_back(host);
  }
  // The sensors' spools go with the simulator, and should not share a disk with an archive's copy.
  std::stable_partition(candidates.begin() + 1, candidates.end(), [&](HostId host) {
    return std::ranges::none_of(placement.list_nodes(0, host),
                                [&](NodeId node) { return layout.get_role(node) == NodeRole::kArchive; });
  });
  return candidates;
}

Placement make_run_placement(Placement placement, const Layout& layout, HostId owner) {
  const HostId station_host = std::exchange(placement.station_hosts[0], owner);
  for (const NodeId node : placement.list_nodes(0, station_host)) {
    const NodeRole role = layout.get_role(node);
    if (role == NodeRole::kSensor || role == NodeRole::kBridge) placement.node_hosts[0][node] = owner;
  }
  return placement;
}

}  // namespace peerex
