#pragma once

#include "nodes/controller/setpoint_store.h"

namespace peerex {

/// A controller's role in the Paxos instance of each request id. spec/setpoint.pml checks these rules.
///
/// Promises are only in memory. A restart that forgets them starts a higher epoch, which implies them all.
class BindingAcceptor {
 public:
  /// `store` outlives the acceptor.
  explicit BindingAcceptor(SetpointStore& store) : store_(&store) {}

  /// Handles an item of a poll. Requires that the controller has chosen its epoch since it booted.
  void handle_proposal(const Binding& proposal, std::uint64_t gateway_incarnation);
  /// Returns nullopt while the epoch is not synced. Leaves is_caught_up false.
  [[nodiscard]] std::optional<BindingVote> get_vote(std::uint64_t request_key, std::uint64_t gateway_incarnation) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(minimum_ballot_, highest_ballot_, promises_);
  }

 private:
  struct Promise {
    std::uint64_t request_key = 0;
    Ballot ballot = 0;
    /// A gateway that restarts can repeat a round.
    std::uint64_t gateway_incarnation = 0;
    Binding accepted_binding;
  };

  /// Returns an entry with minimum_ballot_ if the key has none.
  [[nodiscard]] Promise find_promise(std::uint64_t request_key) const;
  void store_promise(const Promise& promise);

  SetpointStore* store_;
  /// Promised for every key, to nobody. It covers the evicted promises.
  Ballot minimum_ballot_ = 0;
  /// Of any promise.
  Ballot highest_ballot_ = 0;
  StaticVector<Promise, kMaxProposalsPerPoll * kMaxGatewayCount * 4> promises_;
};

}  // namespace peerex
