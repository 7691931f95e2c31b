#pragma once

#include <optional>
#include <vector>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// The latest replies of one unit's controllers to a gateway, and the quorums among them. The replies of a quorum lie
/// within kVoteWindowCycles by the controllers' clocks, and answer polls from `first_poll_number` on.
class ReplyHistory {
 public:
  /// The result of a quorum read.
  struct Reading {
    /// The median of the three replies, which is no older than any acknowledged setpoint.
    Setpoint setpoint;
    Cycle cycle = kNoCycle;
    /// Of any setpoint or binding.
    std::uint64_t highest_version = 0;
    std::int64_t oldest_poll_number = 0;
    bool are_all_driving = false;
  };

  /// `cycle` is that of the reply's frame.
  void add_reply(std::size_t controller_index, Cycle cycle, const SetpointReply& reply);
  void clear_replies();

  [[nodiscard]] std::optional<Reading> find_reading(std::int64_t first_poll_number) const;
  /// Returns whether `version` or a higher one is durable, and no controller can be driving with a lower one.
  [[nodiscard]] bool is_committed(std::uint64_t version, std::int64_t first_poll_number) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(votes_);
  }

 private:
  struct Vote {
    Cycle cycle = kNoCycle;
    SetpointReply reply;
  };
  /// In the order of their cycles.
  using Votes = StaticVector<const Vote*, kControllersPerUnit>;

  /// Returns the latest `size` votes that lie within kVoteWindowCycles, or an empty list.
  [[nodiscard]] static Votes find_quorum(const Votes& votes, std::size_t size);
  /// Returns each controller's latest reply that is not after `max_cycle`.
  [[nodiscard]] Votes collect_votes(std::int64_t first_poll_number, Cycle max_cycle) const;
  [[nodiscard]] Votes select_votes(std::int64_t first_poll_number) const;

  /// Each controller's replies of the last lifespan, oldest first.
  std::array<std::vector<Vote>, kControllersPerUnit> votes_;
};

}  // namespace peerex
