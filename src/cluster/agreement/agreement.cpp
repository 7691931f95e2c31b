#include "cluster/agreement/agreement.h"

#include <algorithm>

#include "core/error.h"

namespace peerex {
namespace {

constexpr int kMaxBackoffExponent = 6;

}  // namespace

Agreement::Agreement(AgreementOptions options, std::optional<AcceptorState> stored_state, TimeNs now_ns)
    : options_(std::move(options)),
      boot_status_(!stored_state                             ? ReplicaStatus::kMissing
                   : options_.policy.is_stored_state_current ? ReplicaStatus::kCurrent
                                                             : ReplicaStatus::kUnverified),
      catch_up_(options_.catch_up, options_.self, boot_status_),
      state_(std::move(stored_state).value_or(AcceptorState())),
      random_(options_.incarnation),
      retry_ns_(now_ns),
      poll_number_(1),
      first_poll_number_(1) {
  update_quorum();
}

void Agreement::propose_value(std::uint64_t base_version, std::string value, TimeNs now_ns) {
  if (base_version != state_.decision.version) return;
  proposal_ = std::move(value);
  advance_phase(now_ns);
}

void Agreement::withdraw_proposal() {
  proposal_.reset();
  if (has_caught_up()) phase_ = Phase::kIdle;
}

void Agreement::receive_message(HostId sender, const AgreementMessage& message, TimeNs now_ns) {
  if (is_foreign(message.state.decision)) return receive_foreign_message(sender, message, now_ns);
  foreign_hosts_.reset(sender);
  peer_versions_[sender] = message.state.decision.version;
  if (!has_caught_up() && has_forgotten_incarnation(message.state.decision)) {
    boot_status_ = std::min(boot_status_, ReplicaStatus::kUnverified);
    catch_up_.distrust_own_replica();
  }
  // The next boot would take a partial state for a current one.
  if (merge_state(message.state) && get_status() == ReplicaStatus::kCurrent) options_.store_state(state_);
  if (has_caught_up() && phase_ != Phase::kIdle && state_.promised_ballot != ballot_) {
    phase_ = Phase::kIdle;
    conflict_count_ = std::min(conflict_count_ + 1, kMaxBackoffExponent);
    backoff_end_ns_ = now_ns + random_.draw_integer(kRetryIntervalNs / 2, kRetryIntervalNs << conflict_count_);
  }
  if (!message.is_reply) {
    options_.send_message(sender, make_message(message.requester, message.poll_number, true));
  } else if (phase_ != Phase::kIdle && message.requester == options_.incarnation &&
             message.poll_number >= first_poll_number_) {
    count_reply(sender, message);
  }
  advance_phase(now_ns);
}

void Agreement::handle_timers(TimeNs now_ns) {
  advance_phase(now_ns);
  if (now_ns >= retry_ns_) send_requests(now_ns);
}

HostSet Agreement::find_current_hosts() const {
  HostSet hosts = HostSet().set(options_.self);
  for (const auto& [host, version] : peer_versions_) hosts[host] = version == state_.decision.version;
  return hosts;
}

HostSet Agreement::find_missing_hosts() const {
  return has_caught_up() || state_.decision.version == 0 ? HostSet() : catch_up_.find_missing_hosts(options_.quorum);
}

bool Agreement::is_foreign(const Decision& decision) const {
  const AgreementPolicy& policy = options_.policy;
  if (!policy.read_identifier || decision.version == 0 || state_.decision.version == 0 || decision == state_.decision)
    return false;
  if (policy.read_identifier(decision.value) != policy.read_identifier(state_.decision.value)) return true;
  const auto& [earlier, later] = std::ranges::minmax(decision, state_.decision, {}, &Decision::version);
  return policy.have_diverged && policy.have_diverged(earlier, later);
}

bool Agreement::has_forgotten_incarnation(const Decision& decision) const {
  const auto& read_incarnation = options_.policy.read_own_incarnation;
  if (!read_incarnation || decision.version <= state_.decision.version) return false;
  // A proposer stores its value before it sends it, but can crash before it learns the decision.
  const HostIncarnation incarnation = read_incarnation(decision.value);
  return incarnation != read_incarnation(state_.decision.value) &&
         incarnation != read_incarnation(state_.accepted_value);
}

bool Agreement::is_claimed_by(HostId sender, const Decision& decision) const {
  if (!options_.policy.read_foreign_quorum || sender < options_.quorum.host_count || !foreign_hosts_[sender])
    return false;
  const QuorumRule foreign_quorum = options_.policy.read_foreign_quorum(decision.value);
  return foreign_quorum.get_members()[options_.self] &&
         (foreign_quorum.is_quorum(foreign_hosts_) || options_.quorum.is_quorum(HostSet().set(options_.self)));
}

void Agreement::receive_foreign_message(HostId sender, const AgreementMessage& message, TimeNs now_ns) {
  peer_versions_.erase(sender);
  foreign_hosts_[sender] = message.status != ReplicaStatus::kMissing;
  if (!message.is_reply) options_.send_message(sender, make_message(message.requester, message.poll_number, true));
  if (options_.quorum.is_quorum(foreign_hosts_) || is_claimed_by(sender, message.state.decision))
    throw InputError("{}", options_.policy.mismatch_message);
  // Without a stored state, this host has its identifier from one peer, which may be the foreign one.
  if (boot_status_ != ReplicaStatus::kMissing) catch_up_.record_reply(sender, ReplicaStatus::kMissing, false);
  advance_phase(now_ns);
}

bool Agreement::merge_state(const AcceptorState& other) {
  if (other.decision.version < state_.decision.version) return false;
  if (other.decision.version > state_.decision.version) {
    state_ = other;
    update_quorum();
    withdraw_proposal();
    backoff_end_ns_ = 0;
    conflict_count_ = 0;
    return true;
  }
  // Holding a value from below the promised ballot is safe: it was proposed, and the reply is no vote for it.
  const bool has_higher_value = other.accepted_ballot > state_.accepted_ballot;
  const bool has_higher_promise = other.promised_ballot > state_.promised_ballot;
  if (has_higher_promise) state_.promised_ballot = other.promised_ballot;
  if (has_higher_value) {
    state_.accepted_ballot = other.accepted_ballot;
    state_.accepted_value = other.accepted_value;
  }
  return has_higher_value || has_higher_promise;
}

void Agreement::update_quorum() {
  if (options_.policy.adopt_quorum && state_.decision.version > 0)
    options_.quorum = options_.policy.adopt_quorum(state_.decision.value);
}

void Agreement::count_reply(HostId sender, const AgreementMessage& reply) {
  if (phase_ == Phase::kCatchingUp) return catch_up_.record_reply(sender, reply.status, reply.has_caught_up);
  // The sender has merged the request. Any higher ballot or version in its reply has already ended the phase.
  if (!reply.has_caught_up) return;
  votes_[sender] = reply.sender;
  if (reply.poll_number != poll_number_) return;
  responders_.set(sender);
  const auto earlier_vote = earlier_votes_.find(sender);
  if (earlier_vote != earlier_votes_.end() && earlier_vote->second == reply.sender) confirmed_hosts_.set(sender);
}

void Agreement::advance_phase(TimeNs now_ns) {
  while (true) {
    if (phase_ == Phase::kCatchingUp) {
      if (!catch_up_.is_complete(options_.quorum, now_ns, state_.decision.version == 0, true)) return;
      options_.store_state(state_);
      phase_ = Phase::kIdle;
    } else if (phase_ == Phase::kIdle) {
      if (!proposal_ || now_ns < backoff_end_ns_) return;
      state_.promised_ballot = ballot_ = {state_.promised_ballot.round + 1, options_.incarnation};
      start_phase(Phase::kPreparing, now_ns);
    } else if (options_.quorum.is_quorum(confirmed_hosts_)) {
      complete_phase(now_ns);
    } else if (options_.quorum.is_quorum(responders_)) {
      start_poll(now_ns);
    } else {
      return;
    }
  }
}

void Agreement::complete_phase(TimeNs now_ns) {
  if (phase_ == Phase::kPreparing) {
    if (state_.accepted_ballot == Ballot()) state_.accepted_value = proposal_.value();
    state_.accepted_ballot = ballot_;
    return start_phase(Phase::kAccepting, now_ns);
  }
  state_ = {{state_.decision.version + 1, std::move(state_.accepted_value)}};
  update_quorum();
  options_.store_state(state_);
  withdraw_proposal();
  conflict_count_ = 0;
  send_requests(now_ns);
}

void Agreement::start_phase(Phase phase, TimeNs now_ns) {
  options_.store_state(state_);
  phase_ = phase;
  votes_.clear();
  first_poll_number_ = poll_number_ + 1;
  start_poll(now_ns);
}

void Agreement::start_poll(TimeNs now_ns) {
  ++poll_number_;
  earlier_votes_ = votes_;
  responders_ = confirmed_hosts_ = HostSet().set(options_.self);
  send_requests(now_ns);
}

void Agreement::send_requests(TimeNs now_ns) {
  retry_ns_ = now_ns + kRetryIntervalNs;
  // An idle host only spreads its decision. Its request's number belongs to no later phase.
  HostSet skipped_hosts = phase_ == Phase::kIdle ? find_current_hosts() : responders_;
  // A host that has answered before it had caught up may have done so by now.
  if (phase_ == Phase::kCatchingUp) skipped_hosts = HostSet(catch_up_.get_caught_up_hosts()).set(options_.self);
  if (skipped_hosts.count() == options_.quorum.host_count) return;
  const AgreementMessage request = make_message(options_.incarnation, poll_number_, false);
  for (std::size_t host = 0; host < options_.quorum.host_count; ++host) {
    if (!skipped_hosts[host]) options_.send_message(static_cast<HostId>(host), request);
  }
}

AgreementMessage Agreement::make_message(HostIncarnation requester, std::uint64_t poll_number, bool is_reply) const {
  return {state_, options_.incarnation, requester, poll_number, is_reply, get_status(), has_caught_up()};
}

}  // namespace peerex
