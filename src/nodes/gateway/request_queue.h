#pragma once

#include <deque>

#include "nodes/gateway/binding_proposer.h"
#include "nodes/gateway/reply_history.h"
#include "nodes/gateway/request_id_tracker.h"
#include "nodes/gateway/station_requests.h"

namespace peerex {

class PlantMonitor;

/// A gateway's requests for one unit: the read, the binding, the write and the result of each.
///
/// `now` counts the gateway's cycles and never decreases. It decides only when to give up or to try again. Lifespans
/// come from the cycles in the controllers' replies, so the gateway's own clock can be wrong by any amount.
class RequestQueue {
 public:
  static constexpr std::size_t kCapacity = 128;
  static constexpr std::uint64_t kUnknownVersion = UINT64_MAX;

  struct Poll {
    SetpointPoll header;
    SetpointPoll::Items items;
  };

  /// What the gateway knows in one step.
  struct StepContext {
    std::int64_t now = 0;
    /// The gateway's clock, from which a round is guessed that no controller has promised.
    Cycle clock_cycle = 0;
    /// SteadyClock::get_cycle(). Without it, the cycle of the controllers' replies gives the versions.
    std::optional<Cycle> version_cycle;
    /// The present delay of a round trip by queues, which extends the timeouts.
    std::int64_t queueing_cycles = 0;
    /// If it is null, only the controllers remember request ids.
    RequestIdTracker* request_ids = nullptr;
    /// If these are null, a request in a station's mode does not depend on the other units.
    StationRequests* station_requests = nullptr;
    const PlantMonitor* monitor = nullptr;
  };

  /// `link_delay_cycles` is the longest delay of the links between a gateway and a controller, one way.
  RequestQueue(const PlantConfig& plant, int gateway_index, std::uint64_t incarnation, Cycle link_delay_cycles = 0);

  [[nodiscard]] bool is_empty() const { return attempts_.empty(); }
  /// Returns whether the newest request can have to wait for a round.
  [[nodiscard]] bool has_backlog() const { return attempts_.size() > kMaxProposalsPerPoll; }
  /// Returns false if the queue is full. Unless `is_valid`, the request only looks up the binding of its id.
  /// It has waited for up to `wait_cycles` for the gateway's step. A new version for it exceeds `known_version`, the
  /// highest that the gateway knows of the unit, which a quorum can lack; in a station's mode, of any unit. In such a
  /// mode, `named_version` is the version that the request's id names, which can be another unit's.
  [[nodiscard]] bool add_request(const ClientRequest& request, std::int64_t now, bool is_valid = true,
                                 std::int64_t wait_cycles = 0, std::uint64_t known_version = 0,
                                 std::uint64_t named_version = kUnknownVersion);
  /// Takes a request for which is_order_notice(). `wait_cycles` is as in add_request().
  void add_order_notice(const ClientRequest& notice, std::int64_t now, std::int64_t wait_cycles);
  /// `cycle` is that of the reply's frame.
  void add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply,
                 const SetpointReply::Items& items);
  /// Returns the highest version that this object has assigned, or 0.
  [[nodiscard]] std::uint64_t get_last_version() const { return last_version_; }

  /// Appends the finished requests to `results`, and returns the poll with number `context.now`.
  [[nodiscard]] Poll advance_requests(const StepContext& context, std::vector<ClientReply>& results);

  /// The setpoint that the latest AttemptKind::kRead has found committed; of concurrent reads, the newest.
  [[nodiscard]] const Setpoint& get_committed_setpoint() const { return committed_setpoint_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(last_version_, last_round_, committed_setpoint_, committed_time_, eviction_limit_, attempts_, rounds_,
            replies_);
    for (const Attempt& attempt : attempts_) {
      archive.require(!attempt.needs_binding() || find_round(attempt.request.request_key) != nullptr,
                      "an attempt that needs a binding has no round");
    }
  }

 private:
  /// Only AttemptKind::kConditional has kAwaitingWriters.
  enum class Phase : std::uint8_t { kQueued, kReading, kBinding, kAwaitingWriters, kWriting };

  struct Attempt {
    ClientRequest request;
    /// The last value of `now` at which the present phase can succeed.
    std::int64_t deadline = 0;
    /// Added to `deadline` on a congested path.
    std::int64_t extension_cycles = 0;
    std::int64_t arrival_time = 0;
    /// The latest value of `now` at which it was advanced, or arrival_time.
    std::int64_t step_time = 0;
    /// As of its arrival: a version that the gateway learns after a pause can be that of a newer setpoint.
    std::uint64_t known_version = 0;
    std::uint64_t named_version = kUnknownVersion;
    /// From kAwaitingWriters on: the unit's version that met the condition, and the first poll that can end the phase.
    std::uint64_t compared_version = 0;
    std::int64_t decision_poll_number = 0;
    /// When the first order notice for it arrived. Its version must be from an earlier cycle.
    std::int64_t overtake_time = kNever;
    /// An order notice has ended it.
    bool is_cancelled = false;
    bool is_valid = true;
    bool was_paused = false;
    /// It waited in a pause of this gateway, and the other one has written a setpoint since it arrived. Or no
    /// version from before overtake_time is left.
    bool is_superseded = false;
    /// From kBinding on: the unit's mode permits the requested one.
    bool can_enter_mode = true;
    /// See SetpointPoll::is_new_version().
    bool is_new_version = true;
    Phase phase = Phase::kQueued;
    std::int64_t first_poll_number = 0;
    /// From kBinding on. A chosen binding replaces its version.
    Setpoint setpoint;
    Cycle write_cycle = kNoCycle;

    [[nodiscard]] bool needs_binding() const {
      return has_request_id(request.kind) && (phase == Phase::kReading || phase == Phase::kBinding);
    }
  };

  /// All attempts of one request id share a round. With one each, they would keep preempting one another.
  struct Round {
    BindingProposer proposer;
    /// When to start a new round.
    std::int64_t retry_time = kNever;

    [[nodiscard]] std::uint64_t get_request_key() const { return proposer.get_proposal().request_key; }

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(proposer, retry_time);
    }
  };

  [[nodiscard]] std::optional<ClientReply> advance_attempt(Attempt& attempt, const StepContext& context);
  /// Proposes a binding once the promises permit it. Returns the attempt's result if it must not get one.
  [[nodiscard]] std::optional<ClientReply> propose_binding(const Attempt& attempt, const ReplyHistory::Reading& reading,
                                                           BindingProposer& proposer, const StepContext& context) const;
  /// Returns the attempt's result if it must not write the version of its id's `chosen` binding.
  [[nodiscard]] std::optional<ClientReply> check_binding(const Attempt& attempt, const ReplyHistory::Reading& reading,
                                                         const Binding& chosen, const StepContext& context) const;
  /// Returns whether the attempt could replace something that is newer than an earlier attempt, if the newest thing
  /// that it would replace has `newest_version`.
  [[nodiscard]] RequestIdTracker::IdState classify_id(const Attempt& attempt, std::uint64_t unit_version,
                                                      std::uint64_t newest_version,
                                                      RequestIdTracker* request_ids) const;
  /// As classify_id(), for an id that has no binding. In a joint mode, a new version also replaces the station's
  /// target.
  [[nodiscard]] RequestIdTracker::IdState classify_unbound_id(const Attempt& attempt,
                                                              const ReplyHistory::Reading& reading,
                                                              const StepContext& context) const;
  /// Returns the version that the attempt's id names, or kUnknownVersion.
  [[nodiscard]] static std::uint64_t get_named_version(const Attempt& attempt, std::uint64_t unit_version);
  /// Returns whether the other gateway assigned `version` in `first_cycle` or later.
  [[nodiscard]] bool is_recent_peer_version(std::uint64_t version, Cycle first_cycle) const;
  /// The result is from a cycle after `max_cycle` only if no other is left.
  [[nodiscard]] std::uint64_t assign_version(std::uint64_t highest_version, Cycle version_cycle, Cycle max_cycle);
  void finish_attempts(const StepContext& context, std::vector<ClientReply>& results);
  void start_attempts(const StepContext& context);
  /// Returns whether `attempt` is a queued part of a station request whose other parts wait for its lookup. It gets a
  /// round ahead of the queue, because their deadlines do not depend on this queue's progress.
  [[nodiscard]] static bool needs_early_lookup(const Attempt& attempt, const StepContext& context);
  void start_early_lookups(const StepContext& context);
  /// Requires needs_early_lookup().
  void advance_early_lookup(Attempt& attempt, const StepContext& context);
  /// Returns nullptr if no attempt needs a binding for the key.
  [[nodiscard]] Round* find_round(std::uint64_t request_key);
  [[nodiscard]] Round make_round(std::uint64_t request_key, Cycle clock_cycle);
  void retry_round(Round& round, std::int64_t now, Cycle clock_cycle);

  std::uint64_t gateway_count_;
  std::uint64_t gateway_index_;
  std::uint64_t incarnation_;
  Cycle first_cycle_;
  /// An attempt fails if it has been reading for this long.
  std::int64_t timeout_cycles_;
  /// Covers the catch-up of controllers that have booted, a round that another gateway preempts, and the next round.
  std::int64_t binding_timeout_cycles_;
  /// Counts from the poll of the write's quorum read.
  std::int64_t write_timeout_cycles_;
  /// A preempted round waits this long, in which the other attempt can finish.
  std::int64_t backoff_cycles_;
  std::uint64_t last_version_ = 0;
  /// The highest that this gateway has used or seen.
  std::uint64_t last_round_ = 0;
  Setpoint committed_setpoint_;
  /// When a read last found committed_setpoint_.
  std::int64_t committed_time_ = 0;
  /// The highest eviction limit in the replies to the present attempts.
  std::optional<std::uint64_t> eviction_limit_;
  std::deque<Attempt> attempts_;
  StaticVector<Round, kMaxProposalsPerPoll> rounds_;
  ReplyHistory replies_;
};

/// Returns the cycle that a version from `cycle` names. It is `cycle` up to 2^47, and then repeats with a period of
/// 2^46, so that versions follow time and stay below 2^53.
[[nodiscard]] Cycle wrap_version_cycle(Cycle cycle);

/// Returns whether an earlier run, with other limits, can have applied an attempt of `request`.
[[nodiscard]] bool may_have_been_valid(const ClientRequest& request, const PlantConfig& plant);

/// Returns the result of a request for which this attempt wrote nothing. It is kRefused only if no other attempt can
/// be applied through the other gateway.
[[nodiscard]] ClientReply make_unwritten_reply(const ClientRequest& request, ReplyReason reason);

}  // namespace peerex
