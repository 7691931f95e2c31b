#include "cluster/replication/membership.h"

namespace peerex {

HostSet find_hosts_in_transition(const SharedState& state) {
  return state.quorum.learners | state.quorum.changing_hosts | state.leaving_hosts;
}

void add_learner(SharedState& state, HostId host, const HostAddress& address) {
  QuorumRule& quorum = state.quorum;
  if (find_hosts_in_transition(state).any() || (host != quorum.host_count && !quorum.removed_hosts[host])) return;
  if (host == quorum.host_count) {
    state.added_hosts.push_back(address);
    state.incarnations.resize(++quorum.host_count);
  }
  quorum.removed_hosts.reset(host);
  quorum.learners.set(host);
  state.drained_hosts.erase(host);
  state.slow_hosts.reset(host);
}

void request_removal(SharedState& state, HostId host) {
  const QuorumRule& quorum = state.quorum;
  if (!quorum.get_members()[host] || (find_hosts_in_transition(state).any() && !quorum.learners[host])) return;
  state.leaving_hosts.set(host);
  state.drained_hosts.insert(host);
}

void advance_transition(SharedState& state, const HostSet& run_holders) {
  QuorumRule quorum = state.quorum;
  if (quorum.changing_hosts.any() || (quorum.learners & state.leaving_hosts).any()) {
    quorum.removed_hosts |= state.leaving_hosts;
    quorum.changing_hosts = quorum.learners = {};
  } else {
    quorum.changing_hosts = state.leaving_hosts | (quorum.learners & run_holders);
    quorum.learners &= ~quorum.changing_hosts;
  }
  if (!quorum.is_quorum(run_holders)) return;
  if (quorum.changing_hosts != state.quorum.changing_hosts) ++quorum.change_count;
  state.leaving_hosts &= ~quorum.removed_hosts;
  state.quorum = quorum;
}

}  // namespace peerex
