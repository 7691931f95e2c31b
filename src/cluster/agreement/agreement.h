#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/agreement/catch_up.h"
#include "core/random.h"

namespace peerex {

/// A random number that identifies one boot of a host. Never 0.
using HostIncarnation = std::uint64_t;

/// A value that a quorum has stored. Version 0 is the empty value before the first proposal.
struct Decision {
  std::uint64_t version = 0;
  std::string value;

  bool operator==(const Decision&) const = default;
};

struct Ballot {
  /// 0 for no ballot.
  std::uint64_t round = 0;
  HostIncarnation proposer = 0;

  auto operator<=>(const Ballot&) const = default;
};

/// What a host keeps on disk: the newest decision that it knows, and its Paxos state for the next version.
struct AcceptorState {
  Decision decision;
  Ballot promised_ballot;
  Ballot accepted_ballot;
  std::string accepted_value;
};

struct AgreementMessage {
  AcceptorState state;
  HostIncarnation sender = 0;
  /// The requester's incarnation, and its number for the request. A reply repeats both.
  HostIncarnation requester = 0;
  std::uint64_t poll_number = 0;
  bool is_reply = false;
  ReplicaStatus status = ReplicaStatus::kMissing;
  bool has_caught_up = false;
};

/// What the user of a register decides about the stored states that it trusts.
struct AgreementPolicy {
  /// Returns the identifier of the plant or run of a decided value, which all later values repeat. If it is null, all
  /// values belong together.
  std::function<std::uint64_t(std::string_view value)> read_identifier;
  /// Returns whether `later`, whose version is not lower, does not follow from `earlier`, as after a rollback of
  /// several hosts. They are then treated like values with different identifiers. May be null.
  std::function<bool(const Decision& earlier, const Decision& later)> have_diverged;
  /// Returns the incarnation of this host that `value` records, or 0. Only this host proposes to change it, so one that
  /// its stored state lacks shows that state to be old. `value` may be empty. May be null.
  std::function<HostIncarnation(std::string_view value)> read_own_incarnation;
  /// Called with the value of each decision as this host learns it. Returns who votes on the next version, which
  /// replaces AgreementOptions::quorum. May be null.
  std::function<QuorumRule(std::string_view value)> adopt_quorum;
  /// Returns who votes on the successor of `value`, which has another identifier. May be null.
  std::function<QuorumRule(std::string_view value)> read_foreign_quorum{};
  /// The message of the InputError for a host whose identifier differs from that of a quorum.
  std::string mismatch_message;
  /// If false, this host's stored state is ReplicaStatus::kUnverified.
  bool is_stored_state_current = true;
};

struct AgreementOptions {
  QuorumRule quorum;
  HostId self = 0;
  HostIncarnation incarnation = 0;
  CatchUpOptions catch_up;
  /// Must be durable when it returns.
  std::function<void(const AcceptorState&)> store_state;
  /// Messages may be lost, late or repeated.
  std::function<void(HostId receiver, const AgreementMessage&)> send_message;
  AgreementPolicy policy;
};

/// One host's replica of a compare-and-swap register: each version's value is chosen by single-decree Paxos, and only
/// the newest is kept. It does no I/O. See docs/hosts.md and journal/host-agreement.md.
///
/// Every message holds the sender's whole state, which the receiver merges into its own. Two rules make it safe for a
/// host to return with an empty or old disk:
/// - A booted host votes only once its CatchUp is complete. A new register needs every host once.
/// - Votes form a quorum only if they held at one instant: each voter repeats its vote in the same incarnation.
///
/// States with different identifiers are never merged. To each other, such hosts have empty disks and never vote.
class Agreement {
 public:
  static constexpr TimeNs kRetryIntervalNs = 100 * kMillisecond;

  Agreement(AgreementOptions options, std::optional<AcceptorState> stored_state, TimeNs now_ns);

  /// Proposes `value` for the version after `base_version`, in place of any earlier proposal, and retries until that
  /// version is decided. Does nothing unless `base_version` is that of get_decision().
  void propose_value(std::uint64_t base_version, std::string value, TimeNs now_ns);
  /// Stops retrying. Another proposer may still complete the proposal.
  void withdraw_proposal();
  /// Throws InputError once a quorum, or a group that has outgrown this host's, has shown another identifier.
  void receive_message(HostId sender, const AgreementMessage& message, TimeNs now_ns);
  /// Must be called several times in each kRetryIntervalNs.
  void handle_timers(TimeNs now_ns);
  void declare_lost_hosts(const HostSet& hosts) { catch_up_.declare_lost_hosts(hosts); }

  /// A later decision may exist. Until has_caught_up(), this one can be arbitrarily old.
  [[nodiscard]] const Decision& get_decision() const { return state_.decision; }
  [[nodiscard]] bool has_caught_up() const { return phase_ != Phase::kCatchingUp; }
  /// Returns the rule that follows from get_decision().
  [[nodiscard]] const QuorumRule& get_quorum() const { return options_.quorum; }
  /// Returns that of the stored state with which this host has booted.
  [[nodiscard]] ReplicaStatus get_boot_status() const { return boot_status_; }
  /// See CatchUp.
  [[nodiscard]] HostSet find_missing_hosts() const;
  /// Returns the hosts whose last message showed get_decision(), and this one.
  [[nodiscard]] HostSet find_current_hosts() const;

 private:
  enum class Phase : std::uint8_t { kCatchingUp, kIdle, kPreparing, kAccepting };

  [[nodiscard]] ReplicaStatus get_status() const { return has_caught_up() ? ReplicaStatus::kCurrent : boot_status_; }
  [[nodiscard]] bool is_foreign(const Decision& decision) const;
  [[nodiscard]] bool has_forgotten_incarnation(const Decision& decision) const;
  /// Returns whether `sender`, which this host's rule has never had, counts this host as a member under `decision`, and
  /// is no stray host: the foreign hosts are a quorum under that decision, or this host needs no other one.
  [[nodiscard]] bool is_claimed_by(HostId sender, const Decision& decision) const;
  void receive_foreign_message(HostId sender, const AgreementMessage& message, TimeNs now_ns);
  /// Returns whether state_ has changed.
  bool merge_state(const AcceptorState& other);
  void update_quorum();
  void count_reply(HostId sender, const AgreementMessage& reply);
  /// Takes every step that the replies so far allow.
  void advance_phase(TimeNs now_ns);
  void complete_phase(TimeNs now_ns);
  void start_phase(Phase phase, TimeNs now_ns);
  void start_poll(TimeNs now_ns);
  void send_requests(TimeNs now_ns);
  [[nodiscard]] AgreementMessage make_message(HostIncarnation requester, std::uint64_t poll_number,
                                              bool is_reply) const;

  AgreementOptions options_;
  ReplicaStatus boot_status_;
  CatchUp catch_up_;
  AcceptorState state_;
  Random random_;
  std::map<HostId, std::uint64_t> peer_versions_;
  /// The hosts whose last message showed a stored state with another identifier.
  HostSet foreign_hosts_;

  std::optional<std::string> proposal_;
  Ballot ballot_;
  Phase phase_ = Phase::kCatchingUp;
  TimeNs retry_ns_ = 0;
  /// No ballot starts earlier, so that competing proposers let each other finish.
  TimeNs backoff_end_ns_ = 0;
  /// The ballots that this host has lost for the next version. Each doubles the longest backoff.
  int conflict_count_ = 0;

  std::uint64_t poll_number_ = 0;
  std::uint64_t first_poll_number_ = 0;
  /// The voters of this phase, and those that had voted when the present poll began.
  std::map<HostId, HostIncarnation> votes_;
  std::map<HostId, HostIncarnation> earlier_votes_;
  /// The hosts that have answered the present poll, and those among them whose answer counts.
  HostSet responders_;
  HostSet confirmed_hosts_;
};

}  // namespace peerex
