#pragma once

#include <deque>

#include "nodes/common/alarm_messages.h"
#include "nodes/common/status.h"
#include "nodes/interface/node.h"
#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// A gateway has begun to write this version to the unit's controllers.
struct WriteNotice {
  std::uint64_t version = 0;
  /// SetpointPoll::write_cycle.
  Cycle cycle = kNoCycle;
  UnitId unit = 0;
  std::array<std::uint8_t, 6> padding{};
};

/// Compares the setpoint versions in the controllers' statuses with those that the other gateway writes. A gateway that
/// no longer hears a unit thus learns that its statuses are out of date, without any periodic frame.
class VersionTracker {
 public:
  /// `participant` outlives this object.
  VersionTracker(const BootContext& context, Participant& participant);

  /// Returns whether `version` is higher than in any earlier status of `unit`.
  bool add_status(UnitId unit, std::uint64_t version);
  /// Call it for each poll that this gateway sends, and then send_notices().
  void add_poll(UnitId unit, const SetpointPoll& poll);
  void send_notices();
  /// Returns whether a write has become overdue: it may be acknowledged, and no status has shown it. Call it once in
  /// each step. `now` counts cycles and never decreases.
  bool receive_notices(std::int64_t now);

  /// Returns whether a controller of `unit` can have taken an overdue write after it published `status`.
  [[nodiscard]] bool is_superseded(UnitId unit, const NodeStatus& status) const;

 private:
  struct UnitVersions {
    std::uint64_t reported_version = 0;
    WriteNotice own_write;
    /// The other gateway's newest write that is older than grace_cycles_.
    WriteNotice due_write;
  };

  Participant& participant_;
  NodeId peer_;
  bool has_peer_;
  std::int64_t grace_cycles_;
  std::vector<UnitVersions> units_;
  /// The units whose own_write has not been sent, each once.
  std::vector<UnitId> unsent_units_;
  /// Received within grace_cycles_, with their arrival times.
  std::deque<std::pair<std::int64_t, WriteNotice>> recent_writes_;
};

}  // namespace peerex
