#include "checker/binding_partition.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

namespace peerex {
namespace {

using Attempts = std::span<const RequestAttempt* const>;

bool is_conflict(const RequestAttempt& attempt) { return attempt.reply.reason == ReplyReason::kRequestIdConflict; }

/// Returns whether the attempt can have got a new version, had its id been evicted.
bool can_rebind(const RequestAttempt& attempt) {
  const ClientRequest& request = attempt.request;
  const bool can_expire =
      request.kind == AttemptKind::kRetry || (may_be_retry(request.kind) && request.version_tag != 0);
  return !can_expire && !attempt.is_refused() && attempt.reply.reason != ReplyReason::kRequestIdExpired;
}

/// Returns the attempts, sent by the reply to `lowest` if that is not null, that met a binding which none of `attempts`
/// can have made. If the id `was_bound_at_start`, only the mode and value of `lowest` are known to have been bound
/// since.
std::vector<const RequestAttempt*> list_unexplained_conflicts(Attempts attempts, const RequestAttempt* lowest,
                                                              bool was_bound_at_start) {
  ConflictIndex proposals;
  for (const RequestAttempt* attempt : attempts) {
    const bool is_lookup = attempt->request.kind == AttemptKind::kRetry && attempt->request.version_tag == 0;
    if (is_lookup || is_conflict(*attempt) || attempt->reply.reason == ReplyReason::kInvalidValue) continue;
    if (!was_bound_at_start || lowest == nullptr || get_content_key(*attempt) == get_content_key(*lowest))
      proposals.add_attempt(*attempt);
  }
  const TimeNs max_sent_ns = lowest != nullptr ? lowest->replied_ns : kNever;
  std::vector<const RequestAttempt*> conflicts;
  std::ranges::copy_if(attempts, std::back_inserter(conflicts), [&](const RequestAttempt* attempt) {
    return is_conflict(*attempt) && attempt->sent_ns <= max_sent_ns && !proposals.has_conflict(*attempt);
  });
  return conflicts;
}

/// Returns, for each version, the attempt whose reply was the first to have it.
std::map<std::uint64_t, const RequestAttempt*> find_first_replies(Attempts attempts) {
  std::map<std::uint64_t, const RequestAttempt*> first_replies;
  for (const RequestAttempt* attempt : attempts) {
    if (attempt->reply.version == 0) continue;
    const RequestAttempt*& first = first_replies[attempt->reply.version];
    if (first == nullptr || attempt->replied_ns < first->replied_ns) first = attempt;
  }
  return first_replies;
}

/// `first_replies` has each binding's first reply with its lowest version. Only the first element can be null.
std::size_t find_binding_index(const RequestAttempt& attempt, std::span<const BindingAttempts> bindings,
                               Attempts first_replies) {
  const auto is_replaced = [&](std::size_t index) {
    const RequestAttempt& next = *first_replies[index + 1];
    if (next.replied_ns < attempt.sent_ns) return true;
    if (attempt.reply.version != 0) return attempt.reply.version >= next.reply.version;
    if (!is_conflict(attempt)) return bindings[index + 1].start_ns <= attempt.sent_ns;
    return bindings[index + 1].start_ns < attempt.replied_ns && first_replies[index] != nullptr &&
           get_content_key(*first_replies[index]) == get_content_key(attempt);
  };
  std::size_t index = 0;
  while (index + 1 < bindings.size() && is_replaced(index)) ++index;
  return index;
}

}  // namespace

ContentKey get_content_key(const RequestAttempt& attempt) {
  // NaN equals no other value, and adding 0 turns -0 into 0.
  const double value_pu = attempt.request.value_pu;
  constexpr std::uint64_t kNanBits = std::bit_cast<std::uint64_t>(std::numeric_limits<double>::quiet_NaN());
  return {attempt.request.mode,
          std::isnan(value_pu) ? kNanBits | attempt.request.attempt_id : std::bit_cast<std::uint64_t>(value_pu + 0.0)};
}

void ConflictIndex::add_attempt(const RequestAttempt& attempt) {
  if (first_ == nullptr) first_ = &attempt;
  if (get_content_key(attempt) != get_content_key(*first_))
    second_content_ns_ = std::min(second_content_ns_, attempt.sent_ns);
}

bool ConflictIndex::has_conflict(const RequestAttempt& attempt) const {
  if (first_ == nullptr) return false;
  const bool has_first_content = get_content_key(attempt) == get_content_key(*first_);
  return (has_first_content ? second_content_ns_ : first_->sent_ns) < attempt.replied_ns;
}

std::vector<BindingAttempts> partition_by_binding(Attempts attempts, const EvictionRules& rules) {
  const std::map<std::uint64_t, const RequestAttempt*> replies_by_version = find_first_replies(attempts);
  const RequestAttempt* const lowest = replies_by_version.empty() ? nullptr : replies_by_version.begin()->second;
  const TimeNs start_ns = attempts.front()->sent_ns;
  const bool is_lowest_older = lowest != nullptr && rules.is_version_older(lowest->reply.version, start_ns);
  std::vector<const RequestAttempt*> proofs;
  if (is_lowest_older) {
    std::ranges::copy_if(attempts, std::back_inserter(proofs), [&](const RequestAttempt* attempt) {
      return attempt->reply.version == lowest->reply.version;
    });
  } else {
    proofs = list_unexplained_conflicts(attempts, lowest, rules.was_bound_at_start(attempts[0]->request.request_key));
  }
  // Only a conflict shows this binding, so its version and its content are unknown.
  const bool has_implicit_binding = !is_lowest_older && !proofs.empty();

  std::vector<BindingAttempts> bindings{{.start_ns = start_ns, .precedes_evidence = !proofs.empty(), .proofs = proofs}};
  std::vector<const RequestAttempt*> first_replies{has_implicit_binding ? nullptr : lowest};
  for (const auto& entry : replies_by_version) {
    const RequestAttempt& first = *entry.second;
    if (&first == first_replies.front() || !rules.may_be_evicted(first, bindings.back())) continue;
    const auto rebinding = std::ranges::find_if(attempts, [&](const RequestAttempt* attempt) {
      return (attempt->reply.version == 0 || attempt->reply.version == first.reply.version) &&
             attempt->sent_ns < first.replied_ns && get_content_key(*attempt) == get_content_key(first) &&
             can_rebind(*attempt) && rules.may_be_evicted(*attempt, bindings.back());
    });
    if (rebinding == attempts.end()) continue;
    bindings.push_back({.start_ns = (*rebinding)->sent_ns});
    first_replies.push_back(&first);
  }
  for (const RequestAttempt* attempt : attempts) {
    BindingAttempts& binding = bindings[find_binding_index(*attempt, bindings, first_replies)];
    binding.attempts.push_back(attempt);
    if (attempt->reply.version == 0 && can_rebind(*attempt) && rules.may_be_evicted(*attempt, binding))
      binding.unconfirmed_rebindings.add_attempt(*attempt);
  }
  return bindings;
}

}  // namespace peerex
