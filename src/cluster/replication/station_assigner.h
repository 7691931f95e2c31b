#pragma once

#include "cluster/replication/checkpoint_info.h"
#include "cluster/replication/replica_readiness.h"
#include "cluster/replication/shared_state.h"

namespace peerex {

/// What each host tells all others, several times in each failure timeout.
struct HostReport {
  HostIncarnation incarnation = 0;
  std::vector<HostId> failed_hosts;
  /// Its logs have caught up, so it can execute a station.
  bool is_ready = false;
  /// See CatchUp::find_missing_hosts().
  HostSet missing_hosts;
  /// Indexed by station.
  std::vector<std::optional<CheckpointInfo>> checkpoints;
  /// See Replication::set_host_cost().
  double cost = 0;
  ReplicaReadiness replica{};
  /// SharedState::identifier, or 0.
  std::uint64_t identifier = 0;

  bool operator==(const HostReport&) const = default;
};

struct AssignerOptions {
  /// Until there is a state.
  QuorumRule quorum;
  HostId self = 0;
  HostIncarnation incarnation = 0;
  /// For each station, the host of epoch 1.
  std::vector<HostId> station_hosts;
  TimeNs failure_timeout_ns = kSecond;
  /// For the first state.
  std::vector<HostAddress> added_hosts{};
};

/// Decides what one host proposes as the next SharedState. It does no I/O. A wrong suspicion costs only time, because
/// a new epoch ends the earlier ones in the station's log.
class StationAssigner {
 public:
  static constexpr TimeNs kReportIntervalNs = 100 * kMillisecond;
  /// Of the hosts that could make a proposal, each waits this much longer than the one before it.
  static constexpr TimeNs kRankDelayNs = 300 * kMillisecond;
  /// For how many failure timeouts a requested handover waits until its host can execute.
  static constexpr int kHandoverTimeoutCount = 10;
  /// A host leaves SharedState::slow_hosts once its replica has been ready for this long without an interruption.
  static constexpr TimeNs kSlowMarkTimeoutNs = 20 * kSecond;

  StationAssigner(AssignerOptions options, TimeNs now_ns)
      : options_(std::move(options)), boot_ns_(now_ns), now_ns_(now_ns) {}

  /// Must be called with each newer decision.
  void set_state(SharedState state);
  [[nodiscard]] const std::optional<SharedState>& get_state() const { return state_; }
  void receive_report(HostId sender, HostReport report) { reports_[sender] = std::move(report); }
  /// `host` may have restarted, so it counts as unready until its next report.
  void expire_report(HostId host);
  /// Completes this host's `report`. `live_hosts` is the failure detector's view, and includes this host.
  const HostReport& update_report(HostReport report, const HostSet& live_hosts, TimeNs now_ns);
  /// Returns the successor of get_state() to propose, if any. Call it after each update_report().
  [[nodiscard]] std::optional<SharedState> plan_state(TimeNs now_ns);

  // See Replication. A station's request ends with its epoch.
  void request_handover(int station, HostId host);
  bool yield_station(int station);
  bool replace_executor(int station, bool is_slow);
  void leave_slow_host(int station);
  void request_change(std::function<void(SharedState&)> change) { change_ = std::move(change); }
  /// A log has promised `epoch`, so the station's next one must be higher even if the state has been rolled back.
  void set_promised_epoch(int station, Epoch epoch) { promised_epochs_[station] = epoch; }

  /// This host has committed the station's whole log under `epoch`, or under none if that is 0.
  void set_leading_epoch(int station, Epoch epoch) { leading_epochs_[station] = epoch; }

  /// Returns the hosts that could take the station over, the preferred one first: those with a ready replica, and of
  /// these first the ones that are neither drained nor slow. Requires get_state(). Without `uses_cost`, stations whose
  /// candidates are otherwise equal get different orders.
  [[nodiscard]] std::vector<HostId> rank_successors(int station, bool uses_cost) const;
  /// Returns the smallest HostReport::missing_hosts of a live host that has any. A larger one is that of a host that
  /// has not yet read all the others.
  [[nodiscard]] HostSet find_missing_hosts() const;
  /// Returns the live hosts whose checkpoint of the station is newer than `info`, the newest first.
  [[nodiscard]] std::vector<HostId> list_checkpoint_sources(int station,
                                                            const std::optional<CheckpointInfo>& info) const;
  /// See Replication.
  [[nodiscard]] bool is_better_connected(int station) const;
  /// Returns whether a quorum does not hear `host` or, if `counts_input` is set, is not heard by it.
  [[nodiscard]] bool has_quorum_lost(HostId host, bool counts_input) const;

 private:
  struct Handover {
    HostId host = 0;
    /// Of `host` at the request, or 0 if it had not been heard. The request does not apply to a later one.
    HostIncarnation incarnation = 0;
    TimeNs deadline_ns = 0;
    bool drains_executor = false;
    bool marks_executor_slow = false;
  };

  /// A change that several hosts could propose.
  struct SharedChange {
    SharedState state;
    TimeNs delay_ns = 0;
  };

  [[nodiscard]] SharedState plan_own_changes();
  /// Returns the host to which this one must give `station` because it is drained or far behind, if any.
  [[nodiscard]] std::optional<HostId> find_better_executor(int station) const;
  /// Returns the live hosts that can vote, and have the run of the newest replica.
  [[nodiscard]] HostSet find_run_holders() const;
  /// The host that executes all stations takes the steps of a host's transition.
  [[nodiscard]] SharedState plan_transition();
  [[nodiscard]] std::optional<SharedChange> plan_start() const;
  [[nodiscard]] std::optional<SharedChange> plan_adoption() const;
  /// Returns the hosts that hear `host` and are heard by it, as far as the reports of the live hosts show.
  [[nodiscard]] HostSet list_connected_hosts(HostId host) const;
  [[nodiscard]] bool can_execute(HostId host) const;
  [[nodiscard]] bool is_avoided(HostId host) const;
  [[nodiscard]] std::ptrdiff_t count_stations(HostId host) const;
  void assign_station(SharedState& state, int station, HostId host) const;

  AssignerOptions options_;
  TimeNs boot_ns_;
  /// Of the last update_report().
  TimeNs now_ns_;
  /// When this host last was unready, or not one of SharedState::slow_hosts.
  TimeNs slow_mark_start_ns_ = now_ns_;
  std::optional<SharedState> state_;
  HostSet live_hosts_;
  /// The newest of each host, this one included.
  std::map<HostId, HostReport> reports_;
  std::map<int, Handover> handovers_;
  std::map<int, Epoch> promised_epochs_;
  std::map<int, Epoch> leading_epochs_;
  std::function<void(SharedState&)> change_;
  /// Since when a SharedChange has been due without a change of an executor.
  std::optional<TimeNs> due_since_ns_;
};

}  // namespace peerex
