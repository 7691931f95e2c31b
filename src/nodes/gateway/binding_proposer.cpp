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
    promised_mask_ = complete_mask_ = 0;
  }
  if (vote.binding.ballot > highest_binding_.ballot) highest_binding_ = vote.binding;
  if (vote.promised_ballot == proposal_.ballot && vote.is_promised) {
    promised_mask_ |= 1U << controller_index;
    complete_mask_ |= static_cast<unsigned>(vote.is_complete) << controller_index;
    pending_masks_[controller_index] = vote.pending_mask;
  } else {
    is_preempted_ |= vote.promised_ballot >= proposal_.ballot;
  }
}

bool BindingProposer::are_promises_conclusive() const {
  if (std::popcount(promised_mask_) == kControllersPerUnit) return true;
  // A copy adds nothing to the promises if its source has promised too.
  int caught_up_count = 0;
  for (std::size_t index = 0; index < kControllersPerUnit; ++index)
    caught_up_count += (promised_mask_ >> index & 1U) != 0 && (pending_masks_[index] & ~promised_mask_) == 0;
  // Of any two controllers, one is in the quorum that accepted a chosen binding.
  return caught_up_count >= kQuorumSize - 1 && std::popcount(complete_mask_) >= kQuorumSize - 1;
}

void BindingProposer::propose_binding(std::uint64_t version, std::uint64_t content_hash) {
  proposal_.version = is_bound() ? highest_binding_.version : version;
  proposal_.content_hash = is_bound() ? highest_binding_.content_hash : content_hash;
}

}  // namespace peerex
