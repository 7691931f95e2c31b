#pragma once

#include <functional>
#include <map>

#include "nodes/common/alarm_messages.h"
#include "nodes/gateway/request_id_log.h"
#include "nodes/interface/node.h"

namespace peerex {

/// Makes the request id logs of the two gateways hold the same ids.
///
/// A gateway pushes its new records at once, and its frames of write notices give the end of its log. The peer requests
/// the positions that it has not received: after a boot of either gateway all of them, because a disk can be old. Until
/// it has them, it looks up each id at the other gateway.
///
/// `now` counts the gateway's cycles and never decreases.
class RequestIdExchange {
 public:
  using KeyPredicate = std::function<bool(std::uint64_t)>;

  /// `participant` and `log` outlive this object.
  RequestIdExchange(const BootContext& context, Participant& participant, RequestIdLog& log);

  /// Call it once at the start of each step.
  void receive_frames(std::int64_t now);
  /// Call it once in each step, after the changes of the log and the write notices. `is_in_flight` returns whether the
  /// first attempt of a key is unanswered at this gateway.
  void send_frames(const KeyPredicate& is_in_flight);
  /// Returns whether the peer can have a record of `key` that the log lacks, and should be waited for. The first call
  /// for a key begins its lookup, which has a timeout.
  [[nodiscard]] bool poll_lookup(std::uint64_t key);
  /// Returns whether the peer has confirmed, by such a lookup, that the first attempt of `key` is unanswered there.
  /// Returns nullopt while the lookup should be waited for.
  [[nodiscard]] std::optional<bool> poll_first_attempt(std::uint64_t key);
  /// Returns whether the log has the peer's records, except for those in transit.
  [[nodiscard]] bool is_log_current() const {
    return !has_peer_ || (has_copied_log() && state_.now <= state_.presence_end_time);
  }
  /// Makes the next call for `key` ask the peer again, if that has confirmed an unanswered attempt.
  void discard_confirmation(std::uint64_t key);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(state_);
  }

 private:
  struct PositionRange {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;

    [[nodiscard]] bool is_empty() const { return begin >= end; }
  };

  struct Lookup {
    std::int64_t start_time = 0;
    bool is_answered = false;
    bool is_in_flight = false;
  };

  struct LookupRequest {
    /// The sender's `now`, which the reply repeats.
    std::uint64_t send_time = 0;
    AlarmItems<RequestIdRecord> keys;
  };

  struct State {
    std::int64_t now = 0;
    /// The peer counts as absent after this time, unless it is heard.
    std::int64_t presence_end_time = 0;
    /// Set by the first notice after a boot or pause of this gateway.
    bool is_peer_end_known = false;
    std::optional<std::uint64_t> peer_incarnation;
    /// The positions of the peer's log that have not been received. The recent ones are copied first.
    PositionRange recent_range;
    PositionRange old_range;
    std::int64_t next_request_time = 0;
    /// The own log's positions from here on have not been pushed.
    std::uint64_t pushed_end = 0;
    /// By key.
    std::map<std::uint64_t, Lookup> lookups;
  };

  [[nodiscard]] bool has_copied_log() const {
    return state_.is_peer_end_known && state_.recent_range.is_empty() && state_.old_range.is_empty();
  }
  void receive_message(const AlarmMessage& message, const MessageInfo& info);
  void receive_log_end(std::uint64_t end, std::uint64_t incarnation);
  void receive_records(const AlarmMessage& message, const MessageInfo& info);
  void send_lookups();
  /// Sends the records from position `first` on in one frame. Returns the next position, or `first` if none was sent.
  std::uint64_t send_records(std::uint64_t first);
  void send_lookup_reply(const LookupRequest& request, const KeyPredicate& is_in_flight);

  Participant& participant_;
  RequestIdLog& log_;
  NodeId peer_;
  bool has_peer_;
  /// For the answer to a request or a lookup.
  std::int64_t timeout_cycles_;
  State state_;
  // What the peer has asked for in this step.
  std::optional<std::uint64_t> requested_position_;
  std::vector<LookupRequest> requested_lookups_;
};

}  // namespace peerex
