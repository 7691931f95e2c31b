#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "nodes/common/alarm_messages.h"
#include "nodes/common/status.h"
#include "nodes/messages/status_details.h"

// What a gateway knows of the plant, from status frames alone. Plain data: a front end may keep a copy on any thread.

namespace peerex {

/// A status that has outlived two lost periodic messages is stale.
inline constexpr std::int64_t kStaleStatusCycles = kStatusPeriodCycles * 7 / 2;

struct NodeView {
  /// Cycles since the node published its latest status; nullopt if none has arrived.
  std::optional<std::int64_t> age_cycles;
  std::int64_t uptime_cycles = 0;
  /// The gateway has been paused or cut off since, or a setpoint that no status shows may have been acknowledged.
  bool may_be_superseded = false;
  /// The part of age_cycles that passed before the status arrived.
  std::int64_t delay_cycles = 0;
  /// The events that raised this node's active alarms.
  std::vector<AlarmEvent> alarms;
  /// The gateway awaits the node's first status after an interruption, or changes of `alarms` that it has missed.
  bool is_catching_up = false;

  [[nodiscard]] bool is_silent() const { return !age_cycles || *age_cycles - delay_cycles > kStaleStatusCycles; }
  /// The node is silent, or its statuses arrive late.
  [[nodiscard]] bool is_outdated() const { return !age_cycles || *age_cycles > kStaleStatusCycles; }
  [[nodiscard]] bool is_stale() const { return is_outdated() || may_be_superseded; }
};

template <typename Status>
struct RoleView {
  /// Index into PlantView::nodes, which has the age of `status`.
  NodeId node = kNoNode;
  std::optional<Status> status;
};

struct UnitView {
  /// The unit's setpoint, measurements and limiters; see summarize_controllers().
  RoleView<ControllerStatus> summary;
  std::vector<RoleView<ControllerStatus>> controllers;
  std::vector<RoleView<Sample>> sensors;
  std::vector<RoleView<BridgeStatus>> bridges;
  /// Even if the node of `summary` is not stale, its setpoint may not be the acknowledged one, or the gateway still
  /// lacks statuses or sensor alarms of the unit after an interruption.
  bool is_uncertain = false;
};

struct PlantView {
  /// Indexed by NodeId.
  std::vector<NodeView> nodes;
  /// Indexed by UnitId.
  std::vector<UnitView> units;
  /// See raise_station_target().
  Setpoint station_target;
  /// The highest version that the gateway knows of any unit, even of a request that has written nothing.
  std::uint64_t highest_version = 0;
  /// The gateway has booted, been paused or been cut off, and may still lack alarms from that time.
  bool is_interrupted = true;
  /// Since then it has not copied the other gateway's alarm log, which can hold the only copy of an entry.
  bool lacks_peer_log = false;
};

struct ReceivedStatus {
  /// nullptr if none has arrived.
  const NodeStatus* status = nullptr;
  std::int64_t age_cycles = 0;
  bool may_be_superseded = false;
  std::int64_t delay_cycles = 0;
};

/// Returns the status of the controller that ranks highest by not being stale, by driving, by the number of its equals
/// that use the same sensors, by the number of those sensors and by age. It has the highest setpoint of those equals.
[[nodiscard]] RoleView<ControllerStatus> summarize_controllers(std::span<const RoleView<ControllerStatus>> controllers,
                                                               const std::function<bool(NodeId)>& is_stale,
                                                               std::span<const NodeView> nodes);

/// `statuses` is indexed by NodeId. O(node count).
[[nodiscard]] PlantView build_plant_view(const Layout& layout, std::span<const ReceivedStatus> statuses);

/// A controller that lost its store reports a default Setpoint, whose voltage of 0 pu is valid in no plant.
[[nodiscard]] bool has_setpoint(const RoleView<ControllerStatus>& controller);

}  // namespace peerex
