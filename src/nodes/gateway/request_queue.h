#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "config/plant.h"
#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// A gateway's requests for one unit: the quorum read, the write and the result of each. The oldest
/// kMaxRequestsPerPoll are in progress together.
///
/// `now` counts the gateway's cycles and never decreases. Versions and lifespans come from the cycles in the
/// controllers' replies, so the gateway's own clock can be wrong by any amount.
class RequestQueue {
 public:
  static constexpr std::size_t kCapacity = 128;
  /// A request fails if the unit has had no quorum for this long since it arrived.
  static constexpr std::int64_t kReadTimeoutCycles = 40;

  struct Poll {
    SetpointPoll header;
    SetpointPoll::Items items;
  };

  RequestQueue(const PlantConfig& plant, int gateway_index);

  [[nodiscard]] bool is_empty() const { return attempts_.empty(); }
  /// Returns false if the queue is full. The request was sent no earlier than `arrival_time`.
  [[nodiscard]] bool add_request(const ClientRequest& request, std::int64_t arrival_time, std::int64_t now);
  /// `cycle` is that of the reply's frame.
  void add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply,
                 const SetpointReply::Items& items);
  /// Appends the finished requests to `results`, and returns the poll with number `now`.
  [[nodiscard]] Poll advance_requests(std::int64_t now, std::vector<ClientReply>& results);

 private:
  struct Attempt {
    ClientRequest request;
    std::int64_t arrival_time = 0;
    /// The last value of `now` at which the present phase can succeed.
    std::int64_t deadline = 0;
    /// The first poll that contains the request.
    std::optional<std::int64_t> first_poll_number;
    /// Another attempt of the same request may have another version.
    bool is_contended = false;
    /// The version whose entry a quorum has synced, or 0. A contended attempt may put only that one in force.
    std::uint64_t reserved_version = 0;
    /// 0 during the read.
    std::uint64_t version = 0;
    Cycle read_cycle = kNoCycle;
  };

  struct Vote {
    Cycle cycle = kNoCycle;
    SetpointReply reply;
    SetpointReply::Items items;

    [[nodiscard]] const SetpointReply::Item* find_item(std::uint64_t request_key) const;
  };
  /// In the order of their cycles.
  using Votes = StaticVector<const Vote*, kControllersPerUnit>;

  /// Returns the latest `size` votes that lie within kVoteWindowCycles, or an empty list.
  [[nodiscard]] static Votes find_quorum(const Votes& votes, std::size_t size);
  /// Returns the request's entry that most votes have, and of those the highest. Its version is 0 if no vote has one.
  [[nodiscard]] static RequestEntry select_entry(std::uint64_t request_key, const Votes& votes);
  /// Returns whether `entry`, which has other content, shows that no attempt of this request is ever applied.
  [[nodiscard]] bool is_excluded_by_entry(const Attempt& attempt, const Votes& votes, const RequestEntry& entry,
                                          std::int64_t now) const;
  /// Returns whether a quorum has synced `entry`, so that no other version of its request can be acknowledged.
  [[nodiscard]] static bool is_reserved(const RequestEntry& entry, const Votes& votes);
  [[nodiscard]] static bool is_committed(const Attempt& attempt, const Votes& votes);
  /// Returns each controller's latest reply to `attempt` that is not after `max_cycle`.
  [[nodiscard]] Votes collect_votes(const Attempt& attempt, Cycle max_cycle) const;
  [[nodiscard]] std::optional<ClientReply> advance_attempt(Attempt& attempt, std::int64_t now);
  [[nodiscard]] std::optional<ClientReply> finish_read(Attempt& attempt, const Votes& quorum,
                                                       std::uint64_t known_version, std::int64_t now);
  [[nodiscard]] std::uint64_t get_first_version(Cycle cycle) const;

  TimeNs cycle_ns_;
  std::uint64_t gateway_count_;
  std::uint64_t gateway_index_;
  std::uint64_t last_version_ = 0;
  std::deque<Attempt> attempts_;
  /// Each controller's replies of the last lifespan, oldest first.
  std::array<std::vector<Vote>, kControllersPerUnit> votes_;
};

/// Returns the result of a request for which this attempt wrote nothing. It is kRefused only for AttemptKind::kOnly,
/// because another attempt may be applied through the other gateway.
[[nodiscard]] ClientReply make_unwritten_reply(const ClientRequest& request, ReplyReason reason);

}  // namespace peerex
