#pragma once

#include <optional>
#include <span>

#include "config/event.h"
#include "executor/interface/node_executor.h"

namespace peerex {

/// The combined effect of the active events on one node's computer. The LANs apply isolate and babble.
struct NodeCondition {
  bool has_fault = false;
  bool is_crashed = false;
  bool is_paused = false;
  bool is_babbling = false;
  /// From a slow event. It delays frames; a bridge's gate timer still fires on time.
  TimeNs output_delay_ns = 0;
  std::optional<double> wrong_command;
  DiskCondition disk;
  const Event* clock_error = nullptr;
  const Event* sensor_fault = nullptr;

  [[nodiscard]] bool is_running() const { return !is_crashed && !is_paused; }
};

/// Returns whether events of `type` are part of their target's NodeCondition.
[[nodiscard]] bool affects_node_condition(EventType type);

/// `active_events` are in start order, and the result points into them.
[[nodiscard]] NodeCondition get_node_condition(NodeId node, std::span<const Event* const> active_events);

}  // namespace peerex
