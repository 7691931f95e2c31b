#include "checker/setpoint/request_groups.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace peerex {
namespace {

bool is_conflict(const RequestAttempt& attempt) { return attempt.reply.reason == ReplyReason::kRequestIdConflict; }

bool can_propose_binding(const RequestAttempt& attempt) {
  const ClientRequest& request = attempt.request;
  const bool is_lookup = request.kind == AttemptKind::kRetry && request.version_tag == 0;
  return !is_lookup && !is_notice(request.kind) && !is_conflict(attempt) &&
         attempt.reply.reason != ReplyReason::kInvalidValue;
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

void IdAttempts::add_attempt(const RequestAttempt& attempt, TimeNs crash_ns) {
  attempts.push_back(&attempt);
  end_times_ns.push_back(
      std::max(attempt.has_reply() ? attempt.replied_ns : crash_ns, end_times_ns.empty() ? 0 : end_times_ns.back()));
  conflicts.add_attempt(attempt);
  if (attempt.reply.reason == ReplyReason::kRequestIdExpired) expiry_ns = std::min(expiry_ns, attempt.replied_ns);
  if (!attempt.has_reply() && crash_ns == attempt.sent_ns) unread_attempts.insert(&attempt);
  if (first_unknown == nullptr && attempt.reply.result == SetpointResult::kUnknown &&
      !unread_attempts.contains(&attempt) &&
      (attempt.reply.reason != ReplyReason::kRequestIdExpired || attempt.request.kind == AttemptKind::kRetry ||
       is_notice(attempt.request.kind)))
    first_unknown = &attempt;
  RequestGroup& group = groups[get_content_key(attempt)];
  if (group.first == nullptr) group.first = &attempt;
  if (group.refused == nullptr && attempt.is_refused() && (group.first == &attempt || is_conflict(attempt)))
    group.refused = &attempt;
  if (attempt.is_acknowledged()) group.acknowledgements[attempt.reply.version].push_back(&attempt);
}

const RequestAttempt* IdAttempts::find_lowest_reply() const {
  const RequestAttempt* const lowest = std::ranges::min(attempts, {}, [](const RequestAttempt* attempt) {
    return std::tuple(attempt->reply.version == 0, attempt->reply.version, attempt->replied_ns);
  });
  return lowest->reply.version != 0 ? lowest : nullptr;
}

void IdAttempts::find_proofs(bool is_lowest_older) {
  const RequestAttempt* const lowest = find_lowest_reply();
  ConflictIndex proposals;
  for (const RequestAttempt* attempt : attempts) {
    if (can_propose_binding(*attempt)) proposals.add_attempt(*attempt);
  }
  std::ranges::copy_if(attempts, std::back_inserter(proofs), [&](const RequestAttempt* attempt) {
    if (is_lowest_older) return attempt->reply.version == lowest->reply.version;
    // It met a binding that none of the attempts can have made.
    return is_conflict(*attempt) && (lowest == nullptr || attempt->sent_ns <= lowest->replied_ns) &&
           !proposals.has_conflict(*attempt);
  });
}

}  // namespace peerex
