#pragma once

#include <functional>
#include <span>

#include "checker/request_log.h"

namespace peerex {

/// Equal for attempts that have the same mode and value.
using ContentKey = std::pair<ControlMode, std::uint64_t>;

[[nodiscard]] ContentKey get_content_key(const RequestAttempt& attempt);

/// Answers in O(1) whether any of a request id's attempts can be the cause of another's conflict.
class ConflictIndex {
 public:
  /// Requires the order of sending.
  void add_attempt(const RequestAttempt& attempt);
  /// Returns whether an added attempt with another mode or value was sent before the reply to `attempt`.
  [[nodiscard]] bool has_conflict(const RequestAttempt& attempt) const;

 private:
  const RequestAttempt* first_ = nullptr;
  /// When the first attempt with another mode or value than first_ was sent.
  TimeNs second_content_ns_ = kNever;
};

/// The attempts of one request id between two of its evictions.
struct BindingAttempts {
  /// In the order of sending.
  std::vector<const RequestAttempt*> attempts;
  /// When the first attempt was sent that can have made or found the binding.
  TimeNs start_ns = 0;
  /// The id was bound by an attempt of an earlier run, or by one that an earlier check did not carry.
  bool precedes_evidence = false;
  /// If it precedes the evidence: the attempts whose replies showed the binding, in the order of sending.
  std::vector<const RequestAttempt*> proofs;
  /// The attempts that can have bound the id anew after its eviction, although their replies have no version.
  ConflictIndex unconfirmed_rebindings;
};

struct EvictionRules {
  /// Returns whether `version` was assigned before the id's first attempt, which was sent at `sent_ns`.
  std::function<bool(std::uint64_t version, TimeNs sent_ns)> is_version_older;
  /// Returns whether `binding` can have been evicted by the end of `attempt`.
  std::function<bool(const RequestAttempt& attempt, const BindingAttempts& binding)> may_be_evicted;
  /// Returns whether the stores are known to have had the id when the run began.
  std::function<bool(std::uint64_t request_key)> was_bound_at_start;
};

/// Splits the attempts of one request id, given in the order of sending, at each eviction that explains a new version.
/// An attempt can have found any binding that existed between its sending and its reply, but no other.
[[nodiscard]] std::vector<BindingAttempts> partition_by_binding(std::span<const RequestAttempt* const> attempts,
                                                                const EvictionRules& rules);

}  // namespace peerex
