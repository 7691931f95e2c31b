#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

/// Numbers and names the nodes of one station: for each unit its controllers, sensors and bridges, then the gateways,
/// then the archives.
struct Layout {
  int unit_count = 0;
  int controllers_per_unit = 0;
  int sensors_per_unit = 0;
  int bridges_per_unit = 0;
  int gateway_count = 0;
  int archive_count = 0;

  [[nodiscard]] int get_nodes_per_unit() const { return controllers_per_unit + sensors_per_unit + bridges_per_unit; }
  [[nodiscard]] int get_node_count() const { return unit_count * get_nodes_per_unit() + gateway_count + archive_count; }
  /// Nodes of `role` in one unit or, for gateways and archives, in the station.
  [[nodiscard]] int get_role_count(NodeRole role) const;
  /// `unit` is ignored for gateways and archives. `role_index` is zero-based: u07.c2 has 1.
  [[nodiscard]] NodeId get_node(NodeRole role, UnitId unit, int role_index) const;
  [[nodiscard]] NodeRole get_role(NodeId node) const;
  /// kNoUnit for gateways and archives.
  [[nodiscard]] UnitId get_unit(NodeId node) const;
  [[nodiscard]] int get_role_index(NodeId node) const;
  [[nodiscard]] std::string get_node_name(NodeId node) const;
  [[nodiscard]] std::vector<std::string> get_node_names(const std::vector<NodeId>& nodes) const;
  [[nodiscard]] std::optional<NodeId> find_node(std::string_view name) const;
  [[nodiscard]] std::optional<UnitId> find_unit(std::string_view name) const;
};

[[nodiscard]] std::string get_unit_name(UnitId unit);

/// Path of a complete record relative to an archive's data directory, without the extension .cfg or .dat.
[[nodiscard]] std::string get_record_path(const Layout& layout, NodeId sensor, Cycle trigger_cycle);

}  // namespace peerex
