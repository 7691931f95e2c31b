#pragma once

#include "cluster/replication/shared_state.h"

// The changes of a running plant's hosts, one host at a time. Each function makes one successor of the agreed state.
// See journal/membership.md.

namespace peerex {

/// Returns the host that is entering or leaving, if any.
[[nodiscard]] HostSet find_hosts_in_transition(const SharedState& state);

/// Makes `host` a learner. It is a removed host, or has the next HostId. Does nothing if it is neither, or if a host is
/// in transition.
void add_learner(SharedState& state, HostId host, const HostAddress& address);
/// Drains `host`, and marks it as leaving. Does nothing unless it is a member, and at most a learner that it is itself
/// is in transition.
void request_removal(SharedState& state, HostId host);

/// Takes the next step of a transition, if the `run_holders` are a quorum afterwards. Those are the live hosts that
/// have caught up with the log and have the present run. A learner becomes a voter once it is one of them. Requires
/// that each executor has committed its whole log under state.quorum. If QuorumRule::change_count has changed, the
/// caller must give each station a new epoch.
void advance_transition(SharedState& state, const HostSet& run_holders);

}  // namespace peerex
