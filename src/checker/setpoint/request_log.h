#pragma once

#include <string>
#include <vector>

#include "history/stored_run.h"

namespace peerex {

/// The ClientReply::attempt_id of a carried attempt that had a reply, which a later check must not rely on.
inline constexpr std::uint64_t kWithheldReplyId = ~std::uint64_t{0};

/// One attempt of a client to change a setpoint, with the reply that it got.
struct RequestAttempt {
  ClientRequest request;
  std::string request_id;
  NodeId gateway = kNoNode;
  TimeNs sent_ns = 0;
  /// kNever without a reply; the result is then kUnknown.
  TimeNs replied_ns = kNever;
  ClientReply reply;
  /// For the reason kOverloaded: when the oldest of the 128 unanswered requests before it was sent. kNever if there
  /// were fewer for this unit and gateway.
  TimeNs queue_start_ns = kNever;
  /// Before the reply, its gateway was told that a much later write for the unit has arrived.
  bool is_overtaken = false;

  [[nodiscard]] bool has_reply() const { return replied_ns != kNever; }
  [[nodiscard]] bool is_in_flight() const { return !has_reply() && reply.attempt_id != kWithheldReplyId; }
  [[nodiscard]] bool is_acknowledged() const { return reply.result == SetpointResult::kAcknowledged; }
  [[nodiscard]] bool is_refused() const { return reply.result == SetpointResult::kRefused; }
};

/// Returns `attempts`, which precede the window, and all later attempts to write, in the order in which they were sent.
/// Throws EvidenceError for a reply without a request, unless the recovery of `run` has reported missing rows.
[[nodiscard]] std::vector<RequestAttempt> read_request_attempts(const StoredRun& run,
                                                                std::vector<RequestAttempt> attempts = {});

}  // namespace peerex
