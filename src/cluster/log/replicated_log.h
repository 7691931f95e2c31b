#pragma once

#include <deque>
#include <set>

#include "cluster/agreement/agreement.h"
#include "cluster/log/log_types.h"

namespace peerex {

/// Identifies the content of a replica's log. The greater of two has every committed entry of the other.
struct LogPosition {
  /// That of the leader whose log this one is a prefix of.
  Epoch epoch = 0;
  LogPoint end;

  auto operator<=>(const LogPosition&) const = default;
};

/// A replica's state, apart from its entries.
struct LogHeader {
  /// The replica votes for no earlier epoch.
  Epoch promised_epoch = 0;
  HostId promised_host = 0;
  /// QuorumRule::change_count of that epoch.
  std::uint64_t quorum_change_count = 0;
  LogPosition position;
  LogPoint commit;
  /// One more than the log's length when lost hosts were last declared, or 0. Committed entries may be missing there.
  std::uint64_t gap_index = 0;
  ReplicaStatus status = ReplicaStatus::kMissing;
};

/// The LogHeader::gap_index of each declaration that a log descends from. Unlike that member, a replica adopts them
/// only with the log itself, so one that it lacks shows where its own entries may belong to a lost branch.
using BranchIndices = std::set<std::uint64_t>;

/// The last entries of a log.
struct LogSuffix {
  std::uint64_t first_index = 0;
  /// Of all entries before first_index.
  std::uint64_t checksum = 0;
  std::vector<std::string> entries;
};

/// An atomic change of a replica's stored state. The suffix replaces the entries from its first index on.
struct LogRecord {
  LogHeader header;
  LogSuffix suffix;
  /// The entries before the suffix are deleted too.
  bool is_whole = false;
  BranchIndices branch_indices{};
};

/// How far a replica has received another one's log, whose entries only grow within an incarnation and an epoch.
struct TransferPosition {
  HostIncarnation incarnation = 0;
  Epoch epoch = 0;
  std::uint64_t end_index = 0;

  bool operator==(const TransferPosition&) const = default;
};

struct LogMessage {
  HostIncarnation sender = 0;
  LogHeader header;
  /// What the sender's disk has. Only this counts as a vote, and only if the sender has caught up.
  LogHeader stored_header;
  bool has_caught_up = false;
  /// The sender has no entry before `first_index`, and needs none before `checkpoint_index`.
  std::uint64_t first_index = 0;
  std::uint64_t checkpoint_index = 0;
  bool is_request = false;
  /// As in AgreementMessage. Both are 0 in a message that is neither a request nor a reply.
  HostIncarnation requester = 0;
  std::uint64_t poll_number = 0;
  /// It is only a part if it ends before header.position. The receiver then requests the rest.
  std::optional<LogSuffix> suffix;
  BranchIndices branch_indices{};
  /// In a request: by host, the parts of its log that the sender has.
  std::map<HostId, TransferPosition> transfers{};
};

struct LogOptions {
  QuorumRule quorum;
  HostId self = 0;
  HostIncarnation incarnation = 0;
  CatchUpOptions catch_up;
  /// This boot of the host is older than the log, so it cannot have forgotten a vote.
  bool is_founder = false;
  /// Messages may be lost, late or repeated.
  std::function<void(const HostSet& receivers, const LogMessage&)> send_message;
  /// Returns whether a client can have been told of the entry's effect. May be null.
  std::function<bool(std::string_view entry)> has_client_input{};
  /// A message has no further entry once it has this many bytes of them.
  std::size_t max_suffix_size = 256 << 10;
  /// A host that has been sent a part of the log gets the same part again only after this long.
  TimeNs part_timeout_ns = kSecond;
};

/// One host's replica of a station's log: Multi-Paxos whose ballots are epochs that the caller hands out, each to one
/// incarnation. It does no I/O. See journal/replicated-log.md and spec/handover.pml.
///
/// A replica adopts any higher promise and any greater log, from any host, each in one step. Three rules make it safe
/// for a host to return with an empty or old disk:
/// - A booted replica votes only once its CatchUp is complete. Unless it is current, that includes the present leader
///   or all hosts.
/// - Promises form a quorum only if they held at one instant: each voter repeats its own in the same incarnation.
/// - A leader commits nothing that its own disk lacks.
class ReplicatedLog {
 public:
  static constexpr TimeNs kRetryIntervalNs = 100 * kMillisecond;

  /// `stored` is whole, or default-constructed for an empty disk.
  ReplicatedLog(LogOptions options, LogRecord stored);

  /// Ends all earlier epochs, and continues the greatest log of a quorum. Requires has_caught_up(). Does nothing
  /// unless `epoch` exceeds get_promised_epoch().
  void start_epoch(Epoch epoch);
  /// Replaces LogOptions::quorum. An epoch has one rule, so another change_count ends this host's.
  void set_quorum(const QuorumRule& quorum) {
    if (std::exchange(options_.quorum, quorum).change_count != quorum.change_count) stop_epoch();
  }
  void stop_epoch() { role_ = has_caught_up() ? Role::kFollower : role_; }
  /// Requires a nonzero get_leading_epoch(). Returns the log's end. take_record() sends the entries.
  LogPoint append_entries(std::vector<std::string> entries, TimeNs horizon_ns);
  /// Throws InputError if the sender's log is greater and lacks entries that this one may have committed, as after a
  /// declaration or a rollback of several disks.
  void receive_message(HostId sender, const LogMessage& message, TimeNs now_ns);
  /// Must be called several times in each kRetryIntervalNs.
  void handle_timers(TimeNs now_ns);
  void declare_lost_hosts(const HostSet& hosts) { catch_up_.declare_lost_hosts(hosts); }

  [[nodiscard]] bool has_record() const { return has_change_; }
  /// Returns all changes since the previous call. The caller syncs them, and then passes their header to
  /// confirm_record().
  [[nodiscard]] LogRecord take_record();
  void confirm_record(const LogHeader& header);

  /// This host has a durable checkpoint at `index`, so it can join a log that starts there.
  void set_checkpoint_index(std::uint64_t index) { checkpoint_index_ = index; }
  /// Deletes the committed entries before `index`, which is at most that of the checkpoint.
  void truncate_entries(std::uint64_t index);
  /// Returns whether this replica cannot follow another one until it has a later checkpoint.
  [[nodiscard]] bool needs_checkpoint() const { return needed_index_ > checkpoint_index_; }

  /// Returns the epoch whose leader's log this one is a prefix of.
  [[nodiscard]] Epoch get_log_epoch() const { return header_.position.epoch; }
  [[nodiscard]] bool has_caught_up() const { return role_ != Role::kCatchingUp; }
  /// See CatchUp.
  [[nodiscard]] HostSet find_missing_hosts() const {
    return has_caught_up() ? HostSet() : catch_up_.find_missing_hosts(options_.quorum);
  }
  [[nodiscard]] std::uint64_t get_gap_index() const { return header_.gap_index; }
  [[nodiscard]] Epoch get_promised_epoch() const { return header_.promised_epoch; }
  /// Returns the epoch of start_epoch() until it is over, and otherwise 0.
  [[nodiscard]] Epoch get_started_epoch() const { return role_ >= Role::kCandidate ? header_.promised_epoch : 0; }
  /// The same, but 0 until all entries of earlier epochs are committed.
  [[nodiscard]] Epoch get_leading_epoch() const { return role_ == Role::kLeader ? header_.promised_epoch : 0; }
  [[nodiscard]] LogPoint get_end() const { return header_.position.end; }
  [[nodiscard]] LogPoint get_commit() const { return header_.commit; }
  /// Returns the committed entries from known.index on, or nullopt if some are deleted.
  [[nodiscard]] std::optional<LogSlice> read_entries(LogPoint known) const;

 private:
  enum class Role : std::uint8_t { kCatchingUp, kFollower, kCandidate, kElected, kLeader };

  struct Entry {
    std::string content;
    /// Of the log up to and including this entry.
    std::uint64_t checksum = 0;
  };

  struct Vote {
    HostIncarnation incarnation = 0;
    /// The poll during which it first arrived.
    std::uint64_t poll_number = 0;
  };

  /// The parts of another replica's log. They stay in memory until they are complete, because a part of a later
  /// epoch's log can lack committed entries.
  struct IncomingTransfer {
    TransferPosition position;
    LogSuffix suffix;
  };

  struct SentPart {
    TransferPosition position;
    HostIncarnation requester = 0;
    TimeNs time_ns = 0;
  };

  void process_message(HostId sender, const LogMessage& message, TimeNs now_ns);
  /// Adds the message's suffix to the sender's transfer. Returns the whole suffix once it has all parts.
  [[nodiscard]] std::optional<LogSuffix> collect_part(HostId sender, const LogMessage& message);
  [[nodiscard]] std::uint64_t get_checksum(std::uint64_t index) const;
  [[nodiscard]] LogSuffix copy_suffix(std::uint64_t first_index, std::size_t max_size = SIZE_MAX) const;
  void push_entry(std::string content);
  /// Requires that the sender's log is greater. Throws InputError if it has branched off before this one's last
  /// confirmed entry, unless its suffix shows that it has that entry too.
  void reject_other_branch(const LogMessage& message) const;
  /// Returns whether this replica can adopt the sender's greater log from a suffix that starts at `first_index`.
  [[nodiscard]] bool can_merge_from(std::uint64_t first_index, const LogMessage& message) const;
  void merge_suffix(const LogMessage& message);
  void add_branch_indices(const BranchIndices& indices);
  void raise_commit(LogPoint point);
  void count_promise(HostId sender, const LogMessage& message);
  void finish_catch_up(TimeNs now_ns);
  void advance_epoch();
  /// Sends the entries that have not been sent yet, and the commit, to all hosts.
  void broadcast_entries();
  void send_reply(HostId receiver, const LogMessage& request, TimeNs now_ns);
  /// Returns the next entries that the sender of `request` can use, if any.
  [[nodiscard]] std::optional<LogSuffix> select_suffix(HostId receiver, const LogMessage& request, TimeNs now_ns);
  void send_request(const HostSet& receivers);
  [[nodiscard]] LogMessage make_message() const;
  [[nodiscard]] HostSet get_peers() const { return options_.quorum.get_members().reset(options_.self); }

  LogOptions options_;
  Role role_ = Role::kCatchingUp;
  CatchUp catch_up_;
  LogHeader header_;
  LogHeader stored_header_;
  std::uint64_t first_index_;
  std::uint64_t first_checksum_;
  std::deque<Entry> entries_;
  BranchIndices branch_indices_;
  std::uint64_t checkpoint_index_ = 0;
  std::uint64_t needed_index_ = 0;
  std::map<HostId, IncomingTransfer> transfers_;
  std::map<HostId, SentPart> sent_parts_;

  /// What the next record must have: a header, the entries from an index on, or everything.
  bool has_change_ = true;
  std::uint64_t changed_index_ = 0;
  bool needs_whole_record_ = true;

  TimeNs retry_ns_ = 0;
  TimeNs next_pull_ns_ = 0;
  std::uint64_t poll_number_ = 1;
  /// The hosts that have repeated their promise in the present poll.
  HostSet confirmed_hosts_;
  std::map<HostId, Vote> votes_;
  bool has_new_vote_ = false;
  /// For a leader: what each host has stored in this epoch, and the commit that it last showed.
  std::map<HostId, LogPoint> acknowledgements_;
  std::map<HostId, LogPoint> peer_commits_;
  LogPosition sent_position_;
};

}  // namespace peerex
