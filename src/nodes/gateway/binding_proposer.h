#pragma once

#include <optional>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// One round of Paxos for one request id: it collects promises, proposes a binding, and learns which one is chosen.
/// It reads no clock, and votes may arrive late, repeatedly or in any order. spec/setpoint.pml checks these rules.
class BindingProposer {
 public:
  /// For serialize() to load.
  BindingProposer() = default;
  /// The gateway's incarnation uses `round` only once for the key.
  BindingProposer(std::uint64_t request_key, std::uint64_t round) : proposal_{request_key, make_ballot(0, round)} {}

  /// The item for the next poll.
  [[nodiscard]] const Binding& get_proposal() const { return proposal_; }
  void add_vote(std::size_t controller_index, const BindingVote& vote);

  [[nodiscard]] bool has_quorum() const { return std::popcount(promised_mask_) >= kQuorumSize; }
  /// Returns whether a quorum has promised, and propose_binding() has not been called.
  [[nodiscard]] bool can_propose() const { return proposal_.version == 0 && has_quorum(); }
  /// Returns whether the promises show a chosen binding even after the loss of several disks, if any disk still has it.
  [[nodiscard]] bool are_promises_conclusive() const;
  /// Returns whether a vote has shown a binding.
  [[nodiscard]] bool is_bound() const { return highest_binding_.version != 0; }
  [[nodiscard]] const Binding& get_highest_binding() const { return highest_binding_; }
  /// Proposes the binding with the highest ballot in the votes; if there was none, the given one.
  void propose_binding(std::uint64_t version, std::uint64_t content_hash);
  /// The binding that a quorum has accepted in one ballot, which can be another attempt's.
  [[nodiscard]] const std::optional<Binding>& get_chosen_binding() const { return chosen_; }

  /// Returns whether a controller has promised another round, so that this one may never succeed.
  [[nodiscard]] bool is_preempted() const { return is_preempted_; }
  /// Returns whether a controller's epoch has risen since the proposal.
  [[nodiscard]] bool is_epoch_outdated() const { return is_epoch_outdated_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(proposal_, highest_binding_, chosen_, accepted_ballots_, promised_mask_, complete_mask_, pending_masks_,
            is_preempted_, is_epoch_outdated_);
  }

 private:
  /// Its ballot has the highest epoch in the votes until propose_binding().
  Binding proposal_;
  Binding highest_binding_;
  std::optional<Binding> chosen_;
  /// By controller: the highest ballot that it has accepted.
  std::array<Ballot, kControllersPerUnit> accepted_ballots_{};
  /// By controller: it has promised proposal_.ballot, and its table was also complete.
  unsigned promised_mask_ = 0;
  unsigned complete_mask_ = 0;
  /// By controller: BindingVote::pending_mask of its latest promise.
  std::array<std::uint8_t, kControllersPerUnit> pending_masks_{};
  bool is_preempted_ = false;
  bool is_epoch_outdated_ = false;
};

}  // namespace peerex
