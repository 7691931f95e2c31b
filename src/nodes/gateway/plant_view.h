#pragma once

#include <optional>
#include <vector>

#include "nodes/common/status.h"
#include "nodes/messages/status_details.h"

// What a gateway knows of the plant, from status frames alone. Plain data: a front end may keep a copy on any thread.

namespace peerex {

/// A status that has outlived two lost periodic messages is stale.
inline constexpr std::int64_t kStaleStatusCycles = kStatusPeriodCycles * 7 / 2;

struct NodeView {
  /// Cycles since the gateway received the node's latest status; nullopt if it never has.
  std::optional<std::int64_t> age_cycles;
  std::int64_t uptime_cycles = 0;
  /// The alarms that this node raises. The count can exceed the length of the list.
  int active_alarm_count = 0;
  std::vector<ActiveAlarm> alarms;

  [[nodiscard]] bool is_stale() const { return !age_cycles || *age_cycles > kStaleStatusCycles; }
};

template <typename Status>
struct RoleView {
  /// Index into PlantView::nodes, which has the age of `status`.
  NodeId node = kNoNode;
  std::optional<Status> status;
};

struct UnitView {
  /// The unit's setpoint, measurements and limiters: the status of the controller that ranks highest by not being
  /// stale, by driving, by version and by age.
  RoleView<ControllerStatus> summary;
  std::vector<RoleView<ControllerStatus>> controllers;
  std::vector<RoleView<Sample>> sensors;
  std::vector<RoleView<BridgeStatus>> bridges;
};

struct PlantView {
  /// Indexed by NodeId.
  std::vector<NodeView> nodes;
  /// Indexed by UnitId.
  std::vector<UnitView> units;
};

struct ReceivedStatus {
  /// nullptr if none has arrived.
  const NodeStatus* status = nullptr;
  std::int64_t age_cycles = 0;
};

/// `statuses` is indexed by NodeId. O(node count).
[[nodiscard]] PlantView build_plant_view(const Layout& layout, std::span<const ReceivedStatus> statuses);

}  // namespace peerex
