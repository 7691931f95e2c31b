#pragma once

#include <deque>

#include "nodes/gateway/alarm_store.h"

namespace peerex {

/// What a gateway knows of one node's alarms.
struct ObserverAlarms {
  /// The events that raised its active alarms.
  std::vector<AlarmEvent> active_events;
  /// False while `active_events` may lack alarms that were raised before this gateway first heard the node.
  bool is_complete = false;
};

/// Collects every node's alarm events, and the other gateway's log, into this gateway's log. A status shows what is
/// missing and starts a request, and each reply starts the next, so no timeout depends on the network's latency.
class AlarmCollector {
 public:
  /// `core` outlives this object.
  AlarmCollector(const BootContext& context, NodeCore& core);

  /// Call it once in each step.
  /// For `has_other_disk_error`, see AlarmStore::write_changes().
  void step(std::span<const StorageCompletion> completions, bool has_other_disk_error);

  [[nodiscard]] const AlarmLog& get_log() const { return store_.get_log(); }
  [[nodiscard]] const ObserverAlarms& get_alarms(NodeId observer) const { return streams_[observer].alarms; }
  /// Changes whenever the result of get_alarms() does.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  /// Call it before step() if the gateway may have missed frames.
  void begin_catch_up();
  /// Return whether get_alarms(), or the log, has what the node had at its first status after begin_catch_up(). The
  /// state has also not caught up while the events of a later status are overdue, as when this gateway cannot send.
  [[nodiscard]] bool has_caught_up_state(NodeId observer) const;
  [[nodiscard]] bool has_caught_up_log(NodeId observer) const;

  template <typename Archive>
  void serialize(Archive& archive);

 private:
  static constexpr std::uint64_t kUnknownCount = UINT64_MAX;

  /// The events of one incarnation of a node.
  struct Stream {
    std::uint32_t incarnation_hash = 0;
    bool is_request_queued = false;
    /// The sequences of the next event that `alarms` and the log need.
    std::uint64_t state_sequence = 0;
    std::uint64_t log_sequence = 0;
    /// The events of the node and, of a gateway, the arrivals in its log, at its first status after begin_catch_up().
    std::uint64_t required_event_count = kUnknownCount;
    std::uint64_t required_arrival_count = kUnknownCount;
    /// The event count of the oldest status that `alarms` has not reached, and the step that received it.
    std::uint64_t awaited_event_count = 0;
    StepIndex awaited_since_step = 0;
    ObserverAlarms alarms;
  };

  /// Returns the stream of `observer`, which starts anew if the node has restarted.
  Stream& select_stream(NodeId observer, std::uint64_t incarnation);
  void reset_state(Stream& stream);
  void receive_status(const StatusMessage& status, const MessageInfo& info);
  void receive_message(const AlarmMessage& message, const MessageInfo& info);
  void receive_events(NodeId observer, const AlarmMessage& message, const AlarmItems<AlarmEvent>& events);
  void read_own_events();
  void queue_request(NodeId observer);
  void send_requests();
  void send_log_entries(std::uint64_t first_index, NodeId peer);

  const PlantConfig& plant_;
  NodeId node_;
  NodeCore& core_;
  AlarmStore store_;
  /// Indexed by NodeId.
  std::vector<Stream> streams_;
  std::deque<NodeId> request_queue_;
  /// The next arrival index that this gateway needs of the other's log.
  std::uint64_t peer_log_index_ = 0;
  /// The other gateway, if a request for its log is due.
  std::optional<NodeId> log_request_peer_;
  std::uint64_t revision_ = 0;
};

}  // namespace peerex
