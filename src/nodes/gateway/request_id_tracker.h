#pragma once

#include "nodes/gateway/best_effort_writer.h"
#include "nodes/gateway/request_id_exchange.h"

namespace peerex {

/// What the gateways remember of request ids, where the controllers have no binding: because it was evicted, or because
/// an attempt ended before it got one. It keeps a RequestIdLog, its file, and its copy at the peer.
///
/// An id is recorded when its *first attempt* arrives, which is one that finds no record at either gateway. While that
/// attempt is unanswered, every newer setpoint is concurrent with the request, and so does not expire it.
class RequestIdTracker {
 public:
  enum class IdState : std::uint8_t {
    kNew,      ///< A new version for the attempt replaces no setpoint that is newer than an earlier attempt.
    kPending,  ///< The peer has not yet answered.
    kExpired,
  };

  /// `participant` outlives this object.
  RequestIdTracker(const BootContext& context, Participant& participant);

  /// Call it once at the start of each step. `now` counts cycles and never decreases; `cycle` is plant time.
  void begin_step(std::int64_t now, Cycle cycle);
  /// Call it for each request, before its result. Each setpoint that is requested after it has a version above
  /// `version_limit`.
  void add_request(const ClientRequest& request, std::uint64_t version_limit);
  /// Call it for each valid request that has been queued.
  void add_arrival(const ClientRequest& request);
  /// The unit has `unit_version`, and can have evicted the bindings whose version tags are up to `eviction_limit`.
  [[nodiscard]] IdState classify_id(const ClientRequest& request, std::uint64_t unit_version,
                                    std::optional<std::uint64_t> eviction_limit);
  /// Call it when `request` proposes a binding with `version`, or finds one.
  void add_binding(const ClientRequest& request, std::uint64_t version);
  /// Returns whether `reply` may be sent now. Otherwise it is `unknown`, and release_replies() returns it once its id
  /// is on disk.
  [[nodiscard]] bool add_reply(const ClientReply& reply);
  /// Appends the delayed replies whose records are synced, or whose disk has failed.
  void release_replies(const BestEffortWriter& writer, std::vector<ClientReply>& replies);

  /// Call it once in each step, after BestEffortWriter::handle_completions().
  void update_sync_state(const BestEffortWriter& writer);
  /// Submits a write of the records that the file lacks. Requires writer.is_ready().
  void write_changes(BestEffortWriter& writer);
  /// See RequestIdExchange::send_frames().
  void send_frames();
  [[nodiscard]] const RequestIdLog& get_log() const { return log_; }
  [[nodiscard]] bool is_log_current() const { return exchange_.is_log_current(); }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(log_, exchange_, state_);
    archive.require(state_.synced_end <= log_.get_end() && state_.submitted_end.value_or(0) <= log_.get_end(),
                    "a write of the request id log is beyond its end");
  }

 private:
  struct DelayedReply {
    ClientReply reply;
    /// Of the log, which then had the reply's record.
    std::uint64_t log_end = 0;
  };

  struct Arrival {
    std::uint64_t attempt_id = 0;
    std::uint64_t key = 0;
    std::uint64_t version_limit = 0;
  };

  struct State {
    Cycle cycle = 0;
    /// By attempt id, the unanswered requests that have a request id.
    std::map<std::uint64_t, Arrival> pending_attempts;
    /// Those that wait for the peer's record of their key.
    std::vector<Arrival> unrecorded_arrivals;
    /// By key, the unanswered first attempts.
    std::map<std::uint64_t, Arrival> first_attempts;
    /// Bounded, because the writer's timeout releases them.
    std::deque<DelayedReply> delayed_replies;
    /// The file has the records at the positions below it.
    std::uint64_t synced_end = 0;
    /// What synced_end becomes if the pending write succeeds.
    std::optional<std::uint64_t> submitted_end;
  };

  /// Returns false if the arrival must wait for the peer.
  [[nodiscard]] bool record_arrival(const Arrival& arrival);
  [[nodiscard]] bool is_first_attempt_in_flight(std::uint64_t key) const;
  void add_record(std::uint64_t key, std::uint64_t version, std::uint8_t flags);

  RequestIdLog log_;
  RequestIdExchange exchange_;
  State state_;
};

}  // namespace peerex
