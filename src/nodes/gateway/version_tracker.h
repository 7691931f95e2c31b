#pragma once

#include <vector>

#include "nodes/common/alarm_messages.h"
#include "nodes/common/status.h"
#include "nodes/gateway/version_store.h"
#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// A gateway has begun to write this version to the unit's controllers.
struct WriteNotice {
  std::uint64_t version = 0;
  /// SetpointPoll::write_cycle. With kNoCycle there is no write: `version` is that of the sender's VersionStore.
  Cycle cycle = kNoCycle;
  UnitId unit = 0;
  std::array<std::uint8_t, 6> padding{};
};

/// Decides whether a unit's statuses can lack a setpoint that has been acknowledged for 5 cycles.
///
/// The gateways tell each other of their writes in numbered frames, of which one is sent every few cycles even if it is
/// empty. While a frame is missing or overdue, any unit may have been written to. Its statuses then count only as long
/// as the controllers' replies to frequent polls confirm them.
class VersionTracker {
 public:
  /// `participant` outlives this object.
  VersionTracker(const BootContext& context, Participant& participant);

  /// Call it once in each step, first. `now` counts cycles and never decreases. Returns whether a result of
  /// is_superseded() may have changed.
  bool step(std::int64_t now);
  /// Returns whether a result of is_superseded() has changed, or `version` is higher than in any earlier status of
  /// the controller's unit.
  bool add_status(NodeId controller, std::uint64_t version);
  /// `cycle` is that of the reply's frame. Returns whether a result of is_superseded() has changed.
  bool add_reply(NodeId controller, Cycle cycle, const SetpointReply& reply);

  /// Returns the controller of `unit` that the gateway must poll in this step, even without a request, or kNoNode. One
  /// reply confirms a unit, so the controllers that answer in time take turns. Call it once for each unit in each step.
  [[nodiscard]] NodeId select_poll_destination(UnitId unit);
  /// Schedules one poll of `controller` outside its turn.
  void request_poll(NodeId controller);
  /// Call it for each poll that this gateway sends, and then send_notices().
  void add_poll(UnitId unit, const SetpointPoll& poll);
  /// `id_log_end` is RequestIdLog::get_end(), which each frame reports.
  void send_notices(std::uint64_t id_log_end);

  /// This object adds the versions of all statuses and of the other gateway's notices.
  [[nodiscard]] VersionStore& get_store() { return store_; }
  [[nodiscard]] const VersionStore& get_store() const { return store_; }
  /// Returns whether a controller of `unit` can have taken an overdue write after it published `status`.
  [[nodiscard]] bool is_superseded(UnitId unit, const NodeStatus& status) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(is_confirming_, now_, next_send_time_, sent_frame_count_, peer_incarnation_, peer_frame_count_,
            last_arrival_time_, missed_write_end_time_, store_, unsent_units_, recent_writes_);
    archive.transfer_fixed(units_);
    for (const UnitId unit : unsent_units_) archive.require(unit < units_.size(), "a write notice is for no unit");
    for (const auto& write : recent_writes_)
      archive.require(write.second.unit < units_.size(), "a write is for no unit");
  }

 private:
  struct UnitVersions {
    std::uint64_t reported_version = 0;
    WriteNotice own_write;
    /// The newest write of either gateway that a status should have shown by now.
    WriteNotice due_write;
    /// A notice may have been missed, and nothing has shown the unit's version since its write could take effect.
    bool needs_confirmation = false;
    /// Until this time, no version above reported_version has been acknowledged for 5 cycles.
    std::int64_t confirmation_end_time = -1;
    /// After this time, the status of every controller is stale.
    std::int64_t status_end_time = -1;
    /// For each controller, the time of the first poll since its last timely confirmation.
    std::array<std::optional<std::int64_t>, kControllersPerUnit> unanswered_poll_times;
    /// The controllers of request_poll().
    unsigned requested_poll_mask = 0;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(reported_version, own_write, due_write, needs_confirmation, confirmation_end_time, status_end_time,
              unanswered_poll_times, requested_poll_mask);
    }
  };

  /// Returns whether every frame of notices that is due has arrived.
  bool receive_notices();
  /// Returns whether a write has become overdue: it may be acknowledged, and no status has shown it.
  bool find_overdue_writes();
  [[nodiscard]] bool is_reply_overdue(const UnitVersions& versions, int controller_index) const;
  [[nodiscard]] bool is_unconfirmed(const UnitVersions& versions) const {
    return versions.needs_confirmation && now_ > versions.confirmation_end_time;
  }

  Participant& participant_;
  Layout layout_;
  NodeId peer_;
  bool has_peer_;
  /// False only if no unit needs confirmation.
  bool is_confirming_ = false;
  std::int64_t round_trip_cycles_;
  /// A later reply leaves a gap after the confirmation of the previous poll.
  std::int64_t reply_timeout_cycles_;
  std::int64_t grace_cycles_;
  /// How much longer than the peer's writes its notices can take, by the configured delays. It shortens the grace
  /// period.
  std::int64_t notice_delay_cycles_;
  /// A longer gap between two of the peer's frames of notices means that one is missing.
  std::int64_t notice_timeout_cycles_;
  std::int64_t notice_period_cycles_;
  std::int64_t now_ = 0;
  std::int64_t next_send_time_ = 0;
  std::uint64_t sent_frame_count_ = 0;
  std::uint64_t peer_incarnation_ = 0;
  std::uint64_t peer_frame_count_ = 0;
  std::int64_t last_arrival_time_ = 0;
  /// Until this time, what arrives from a controller can precede a write whose notice was missed.
  std::int64_t missed_write_end_time_ = 0;
  std::vector<UnitVersions> units_;
  VersionStore store_;
  /// The units whose own_write has not been sent, each once.
  std::vector<UnitId> unsent_units_;
  /// The writes that are not due yet, with the times at which they will be.
  std::vector<std::pair<std::int64_t, WriteNotice>> recent_writes_;
};

}  // namespace peerex
