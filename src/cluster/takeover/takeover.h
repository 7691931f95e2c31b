#pragma once

#include <map>
#include <set>

#include "cluster/agreement/quorum.h"
#include "cluster/takeover/cluster_state.h"

namespace peerex {

/// What a host repeats to all others. A lost, late or repeated report can cost a run, but never safety.
struct HostReport {
  std::uint64_t boot_id = 0;
  /// The number of the run that this host wants started, because the one before has ended or lost its owner; or 0.
  std::uint64_t requested_run = 0;
  /// This process will not simulate a run up to this number.
  std::uint64_t abandoned_run = 0;
  /// The run for whose owner this process is ready to run its nodes, or 0.
  std::uint64_t served_run = 0;
  /// The first run that this process has simulated, or served while it heard the owner; or 0.
  std::uint64_t first_run = 0;
  /// The time since this process was asked to stop the plant, once that stop is complete; or 0.
  TimeNs stop_request_age_ns = 0;
  Cycle marked_cycle_limit = 0;
  /// The identifier of the sender's state, or 0. Another plant's marked_cycle_limit does not count.
  std::int64_t identifier = 0;
  std::uint32_t can_simulate = 0;
  std::uint16_t has_stopped = 0;
  /// This host receives no datagrams from the report's recipient, and so would count it as a failed owner.
  std::uint16_t is_recipient_blocked = 0;

  bool operator==(const HostReport&) const = default;
};

enum class HostTask : std::uint8_t {
  kWait,
  /// Give this host's nodes the files of a new plant, and call confirm_initial_files().
  kCreateFiles,
  /// Run this host's nodes for the owner of the newest run.
  kServe,
  /// Simulate the newest run, which this host owns.
  kSimulate,
  kExit,
};

/// The owner's account of its run.
struct RunProgress {
  std::uint64_t number = 0;
  /// The next cycle.
  Cycle cycle = 0;
  Cycle checked_cycle_count = 0;
  Verdict verdict = Verdict::kNotExercised;
  bool has_finished = false;
  bool has_unchecked_end = false;
  std::vector<std::pair<UnitId, Cycle>> triggers;
  /// All that Takeover::adopt_restored_triggers() has returned in this run.
  std::set<std::pair<UnitId, Cycle>> adopted_triggers;
};

/// One process's part in deciding who simulates a running plant; see docs/distributed-plant.md. It does no I/O.
///
/// Its caller passes it agreed states in their order, possibly with gaps, and has a proposal agreed only as the direct
/// successor of the state from which it was made. So each run number has one owner and cycles of its own. The caller
/// ends the task for one run before it begins that for another.
class Takeover {
 public:
  /// The agreed cycle limit stays between half of this and all of it ahead of the plant.
  static constexpr Cycle kCycleLease = 10'000;
  /// More than a run needs for its warm-up, and for ending after it was told to.
  static constexpr Cycle kCycleMargin = 256;
  /// A process that has seen no run in progress waits this long for every host, so that none starts as failed.
  static constexpr TimeNs kStartTimeoutNs = 30 * kSecond;
  /// A stop waits this long after a stall for the check of an owner whose new connections work.
  static constexpr TimeNs kStalledCheckTimeoutNs = 15 * kSecond;
  /// A process that has just started connects to its peers within this time.
  static constexpr TimeNs kConnectTimeoutNs = kSecond;

  struct Options {
    HostId self = 0;
    QuorumRule quorum;
    /// The hosts that may simulate, in order of preference.
    std::vector<HostId> candidates;
    TimeNs failure_timeout_ns = kSecond;
    /// Random, and not 0.
    std::uint64_t boot_id = 0;
    /// Random; used if the plant is new.
    std::int64_t identifier = 0;
    /// A gateway must stop in a minority, so its host's task then becomes kWait; see has_lost_owner().
    bool has_gateway = true;
    /// This host's disk may hold data of the cycles below it, even if the agreed state has been set back.
    Cycle marked_cycle_limit = 0;
  };

  Takeover(Options options, TimeNs now_ns) : options_(std::move(options)), boot_ns_(now_ns), now_ns_(now_ns) {}

  void set_agreed_state(ClusterState state);
  /// Proposes the checks and triggers of this host's `earlier_state` that the agreed one lacks after a rollback.
  /// Requires a state with a run.
  void add_replaced_state(const ClusterState& earlier_state);
  /// Proposes the checks, verdicts and triggers of a peer's state whose runs contradict the agreed ones.
  void add_diverged_state(const ClusterState& state);
  void add_report(HostId sender, const HostReport& report);
  /// Call it often. `live_hosts` are this host and those that the failure detector hears. `unstable_hosts` have
  /// HostStatus::is_connection_unstable.
  void advance(TimeNs now_ns, HostSet live_hosts, HostSet unstable_hosts = {});

  [[nodiscard]] HostReport make_report() const;
  /// Returns the successor of the agreed state that this host needs, if any. A new run starts no lower than
  /// `clock_cycle`.
  [[nodiscard]] std::optional<ClusterState> make_proposal(Cycle clock_cycle) const;

  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  [[nodiscard]] HostTask get_task() const;
  /// Returns whether the owner's next cycle is far enough below the agreed limit.
  [[nodiscard]] bool has_cycle_lease() const;
  /// Returns the run that a live host, or this one, last said that it serves; or 0.
  [[nodiscard]] std::uint64_t get_served_run(HostId host) const;
  /// Returns the newest run if this process has begun its part in it and does not want it replaced; or 0.
  [[nodiscard]] std::uint64_t get_active_run() const;
  [[nodiscard]] const HostSet& get_live_hosts() const { return live_hosts_; }
  /// Returns whether the newest run is a takeover: no `down` precedes it, and a live process has had a part in an
  /// earlier run. Otherwise the hosts have been started anew.
  [[nodiscard]] bool is_takeover() const;
  /// Returns whether this host serves the newest run, which has not finished, but does not hear its owner. Its nodes
  /// must then stay even without HostTask::kServe, so that an owner that returns can roll their disks back.
  [[nodiscard]] bool has_lost_owner() const;
  /// Returns whether each live peer has learned of the stop, and no other can still be connecting.
  [[nodiscard]] bool have_peers_stopped() const;
  /// A state with this process's boot id was agreed after its boot, whatever its disk and its peers remember.
  [[nodiscard]] bool is_registered() const;
  /// Returns whether a state was agreed after this process's boot that lacks nothing of the earlier ones.
  [[nodiscard]] bool has_merged_earlier_states() const {
    return is_registered() && forgotten_checks_.empty() && discarded_states_.empty();
  }

  void confirm_initial_files() { has_initial_files_ = true; }
  /// Call it when kServe begins, and with 0 when it has ended.
  void set_served_run(std::uint64_t number) { served_run_ = number; }
  /// Call it when kSimulate begins. Keep the result current until its has_finished is set.
  RunProgress& begin_run();
  [[nodiscard]] RunProgress& get_progress() { return progress_; }
  /// Moves the new entries of ClusterState::restored_triggers to this run's triggers, and returns them.
  [[nodiscard]] std::vector<std::pair<UnitId, Cycle>> adopt_restored_triggers();
  /// Lets another host take over, although this one still checks its run.
  void abandon_run() { abandoned_run_ = std::max(abandoned_run_, progress_.number); }
  /// Abandons this host's run if the live hosts without `stalled_hosts`, whose connections carry no data, are no
  /// quorum. Every other candidate then precedes this host for the next run.
  void check_stalled_hosts(const HostSet& stalled_hosts);
  /// Makes this process start no more runs.
  void withdraw_candidacy() { is_withdrawn_ = true; }
  void request_stop();

 private:
  [[nodiscard]] bool has_stopped() const;
  [[nodiscard]] bool owns_newest_run() const;
  [[nodiscard]] bool needs_new_run() const;
  /// Returns whether this host keeps its nodes for an owner that it does not hear. The owner may have been stalled, and
  /// then continues its run unless a majority has agreed on the next.
  [[nodiscard]] bool is_waiting_for_owner() const;
  [[nodiscard]] bool can_simulate() const;
  [[nodiscard]] bool can_report_check() const;
  [[nodiscard]] bool has_newest_run_stalled() const { return stalled_run_ == state_.get_run_number(); }
  /// Returns this host, and the peers that request the next run.
  [[nodiscard]] HostSet find_requesters() const;
  [[nodiscard]] bool should_start_run() const;
  /// Does nothing unless state_ lacks a check or a change of the triggers that `earlier_state` has.
  void record_rollback(const ClusterState& earlier_state);
  void add_discarded_state(const ClusterState& state);
  void update_forgotten_checks(const ClusterState& earlier_state);
  void merge_progress(ClusterState& state) const;
  void restore_forgotten_checks(ClusterState& state) const;
  void append_run(ClusterState& state, Cycle clock_cycle) const;

  Options options_;
  TimeNs boot_ns_;
  TimeNs now_ns_;
  ClusterState state_;
  /// Entries of earlier states with a later check than state_ has. That happens only after a host's disk was rolled
  /// back.
  std::vector<RunEntry> forgotten_checks_;
  /// The states with triggers or runs that state_ lacks for that reason.
  std::vector<ClusterState> discarded_states_;
  HostSet live_hosts_;
  HostSet unstable_hosts_;
  /// The newest of each live peer.
  std::map<HostId, HostReport> reports_;
  /// The run that a majority requests, or 0, and since when.
  std::uint64_t majority_run_ = 0;
  TimeNs majority_since_ns_ = 0;
  bool has_seen_run_ = false;

  RunProgress progress_;
  std::uint64_t abandoned_run_ = 0;
  /// The last run that check_stalled_hosts() has abandoned.
  std::optional<std::uint64_t> stalled_run_;
  TimeNs stall_ns_ = 0;
  std::uint64_t served_run_ = 0;
  std::uint64_t first_run_ = 0;
  bool has_initial_files_ = false;
  bool is_withdrawn_ = false;
  std::optional<TimeNs> stop_request_ns_;
  /// A peer has completed a stop that was requested after this process's boot.
  bool is_stopped_by_peer_ = false;
};

}  // namespace peerex
