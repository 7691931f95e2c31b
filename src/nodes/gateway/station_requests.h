#pragma once

#include <map>

#include "core/setpoint.h"

namespace peerex {

/// Links the *parts* of each station request in one gateway: the attempts for different units that have one request
/// id, mode and value. A reason that excludes the request in one unit cancels the parts that have not yet written.
/// Calls for a request that is no part have no effect.
class StationRequests {
 public:
  /// With `may_be_bound`, the unit can have a binding of the id, so the other parts wait for finish_lookup().
  void add_part(const ClientRequest& request, bool may_be_bound);
  void remove_part(const ClientRequest& request);
  /// Call it once a quorum of the part's unit has reported its binding of the id, or that it has none.
  void finish_lookup(const ClientRequest& request);
  /// Returns whether the lookup of any part of `request` is pending.
  [[nodiscard]] bool is_lookup_pending(const ClientRequest& request) const;
  /// Returns whether the lookup of `request` itself is pending.
  [[nodiscard]] bool needs_lookup(const ClientRequest& request) const;
  void cancel_parts(const ClientRequest& request, ReplyReason reason);
  /// Returns ReplyReason::kNone unless the parts of `request` are cancelled.
  [[nodiscard]] ReplyReason get_cancellation_reason(const ClientRequest& request) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(requests_);
  }

 private:
  struct Parts {
    /// By attempt id: whether the part's lookup is pending.
    std::map<std::uint64_t, bool> pending_lookups;
    ReplyReason cancellation_reason = ReplyReason::kNone;

    template <typename Archive>
    void serialize(Archive& archive) {
      archive(pending_lookups, cancellation_reason);
    }
  };

  [[nodiscard]] const Parts* find_parts(const ClientRequest& request) const;

  /// By a hash of the request id, mode and value. Bounded by the capacity of the units' queues.
  std::map<std::uint64_t, Parts> requests_;
};

}  // namespace peerex
