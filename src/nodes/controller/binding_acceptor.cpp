#include "nodes/controller/binding_acceptor.h"

#include <algorithm>

namespace peerex {

void BindingAcceptor::handle_proposal(const Binding& proposal, std::uint64_t gateway_incarnation) {
  store_->raise_epoch(get_epoch(proposal.ballot));
  const Ballot ballot = make_ballot(store_->get_epoch(), get_round(proposal.ballot));
  const bool is_accept = proposal.version != 0;
  if (is_accept && proposal.ballot != ballot) return;

  Promise promise = find_promise(proposal.request_key);
  if (ballot > promise.ballot) {
    promise.ballot = ballot;
    promise.gateway_incarnation = gateway_incarnation;
  }
  if (ballot != promise.ballot || gateway_incarnation != promise.gateway_incarnation) return;
  if (is_accept) {
    promise.accepted_binding = proposal;
    store_->merge_binding(proposal);
  }
  store_promise(promise);
}

std::optional<BindingVote> BindingAcceptor::get_vote(std::uint64_t request_key,
                                                     std::uint64_t gateway_incarnation) const {
  if (store_->get_synced_epoch() != store_->get_epoch()) return std::nullopt;
  const Promise promise = find_promise(request_key);
  const Binding binding = store_->get_bindings().find_binding(request_key);
  // The table can evict the old binding of a retry before its sync. That is the same as an eviction after the sync.
  const Binding& accepted = promise.accepted_binding;
  const bool is_evicted = binding.version == 0 && accepted.version != 0 && accepted.ballot == promise.ballot;
  // minimum_ballot_ rises with the other gateway's requests, and would overtake a next round that is just above it.
  const bool is_unknown = std::ranges::count(promises_, request_key, &Promise::request_key) == 0;
  const Ballot ballot = is_unknown && minimum_ballot_ != 0 ? highest_ballot_ : promise.ballot;
  return BindingVote{
      .binding = is_evicted ? accepted : binding,
      .promised_ballot = std::max(ballot, make_ballot(store_->get_epoch(), 0)),
      .is_promised = promise.gateway_incarnation == gateway_incarnation,
      .is_accepted = is_evicted || (binding.ballot == accepted.ballot && store_->is_binding_synced(request_key))};
}

BindingAcceptor::Promise BindingAcceptor::find_promise(std::uint64_t request_key) const {
  const auto promise = std::ranges::find(promises_, request_key, &Promise::request_key);
  return promise == promises_.end() ? Promise{request_key, minimum_ballot_} : *promise;
}

void BindingAcceptor::store_promise(const Promise& promise) {
  highest_ballot_ = std::max(highest_ballot_, promise.ballot);
  auto entry = std::ranges::find(promises_, promise.request_key, &Promise::request_key);
  if (entry == promises_.end() && promises_.size() < promises_.capacity()) {
    promises_.push_back(promise);
    return;
  }
  if (entry == promises_.end()) {
    entry = std::ranges::min_element(promises_, {}, &Promise::ballot);
    minimum_ballot_ = std::max(minimum_ballot_, entry->ballot);
  }
  *entry = promise;
}

}  // namespace peerex
