#include "nodes/gateway/binding_proposer.h"

#include <algorithm>

namespace peerex {

void BindingProposer::add_vote(std::size_t controller_index, const BindingVote& vote) {
  if (vote.is_accepted && vote.binding.ballot > accepted_ballots_[controller_index]) {
    accepted_ballots_[controller_index] = vote.binding.ballot;
    if (std::ranges::count(accepted_ballots_, vote.binding.ballot) >= kQuorumSize) chosen_ = vote.binding;
  }
  const bool has_proposed = proposal_.version != 0;
  if (get_epoch(vote.promised_ballot) > get_epoch(proposal_.ballot)) {
    is_epoch_outdated_ = has_proposed;
    if (has_proposed) return;
    proposal_.ballot = make_ballot(get_epoch(vote.promised_ballot), get_round(proposal_.ballot));
    promised_mask_ = caught_up_mask_ = 0;
  }
  if (vote.binding.ballot > highest_binding_.ballot) highest_binding_ = vote.binding;
  if (vote.promised_ballot == proposal_.ballot && vote.is_promised) {
    promised_mask_ |= 1U << controller_index;
    caught_up_mask_ |= static_cast<unsigned>(vote.is_caught_up) << controller_index;
  } else {
    is_preempted_ |= vote.promised_ballot >= proposal_.ballot;
  }
}

bool BindingProposer::can_propose() const {
  // Two quorums share two controllers, of which only one may have lost the binding with its disk.
  const int promise_count = std::popcount(promised_mask_);
  return proposal_.version == 0 && promise_count >= kQuorumSize &&
         (std::popcount(caught_up_mask_) >= kQuorumSize - 1 || promise_count == kControllersPerUnit);
}

void BindingProposer::propose_binding(std::uint64_t version, std::uint64_t content_hash) {
  proposal_.version = is_bound() ? highest_binding_.version : version;
  proposal_.content_hash = is_bound() ? highest_binding_.content_hash : content_hash;
}

}  // namespace peerex
