#pragma once

#include "cluster/recovery/station_logs.h"

namespace peerex {

/// What a RunCoordinator asks of its host. No function may call the coordinator.
class RunActions {
 public:
  virtual ~RunActions() = default;
  /// Messages may be lost, late or repeated.
  virtual void send_message(const HostSet& receivers, const RunMessage& message) = 0;
  virtual void start_execution(int station, const StationAssignment& assignment) = 0;
  /// No output of the execution may follow.
  virtual void stop_execution(int station) = 0;
  /// Called for rounds 0, 1, ... in turn, each once the station has published its own exchange of that index.
  virtual void deliver_round(int station, const ExchangeRound& round) = 0;
  /// A quorum has stored the events of log_events().
  virtual void confirm_events(int station) = 0;
};

struct CoordinatorOptions {
  QuorumRule quorum;
  HostId self = 0;
  HostIncarnation incarnation = 0;
  /// For each station, the host of execution 0.
  std::vector<HostId> station_hosts;
  TimeNs failure_timeout_ns = kSecond;
};

/// Decides which stations one host executes, and what it proposes as the next RunState. It does no I/O; see
/// docs/recovery.md.
///
/// An execution exists only while the agreed state assigns it to this incarnation. It publishes nothing that depends on
/// an unscripted event before that state holds the event. Any later execution therefore computes the same exchanges,
/// and a wrong suspicion costs only time.
class RunCoordinator {
 public:
  static constexpr TimeNs kStatusIntervalNs = 100 * kMillisecond;
  /// Of the hosts that could make a proposal, each waits this much longer than the one before it.
  static constexpr TimeNs kRankDelayNs = 300 * kMillisecond;

  RunCoordinator(CoordinatorOptions options, RunActions& actions, TimeNs now_ns);

  /// Must be called with each newer decision.
  void set_state(RunState state);
  [[nodiscard]] const std::optional<RunState>& get_state() const { return state_; }
  void receive_message(HostId sender, const RunMessage& message);
  /// Must be called several times in each kStatusIntervalNs. `live_hosts` is the failure detector's view, and includes
  /// this host. Returns the successor of get_state() to propose, if any.
  [[nodiscard]] std::optional<RunState> plan_state(const HostSet& live_hosts, TimeNs now_ns);

  // The outputs of a running execution.

  /// Ends the execution with a failure if an earlier one has published something else. `exchange` is not empty.
  void publish_exchange(int station, std::string exchange);
  /// `events` replaces those of the assignment. The execution must wait for confirm_events(). One that is still
  /// repeating the exchanges of an earlier execution is abandoned instead, up to kMaxDiscardCount times.
  void log_events(int station, std::string events);
  void finish_execution(int station, std::string failure, std::string summary);
  /// The execution has ended without a result, so the station must be recomputed.
  void abandon_execution(int station) { executions_.erase(station); }

 private:
  /// A lasting cause, such as a full disk, gives every execution new events.
  static constexpr int kMaxDiscardCount = 3;

  struct Execution {
    int number = 0;
    std::int64_t published_count = 0;
    TimeNs publish_ns = 0;
    std::int64_t round_count = 0;
    /// By station, the exchanges that were delivered.
    std::vector<std::int64_t> used_counts;
    std::optional<std::string> unconfirmed_events;
    bool has_result = false;

    /// After exchange n, an execution needs round n - 1.
    [[nodiscard]] bool is_waiting_for_round() const { return published_count > round_count + 1; }
  };

  /// A change that several hosts could propose.
  struct SharedChange {
    RunState state;
    TimeNs delay_ns = 0;
  };

  void update_executions();
  void send_status(TimeNs now_ns);
  [[nodiscard]] std::optional<RunState> plan_own_change() const;
  [[nodiscard]] std::optional<SharedChange> plan_start() const;
  [[nodiscard]] std::optional<SharedChange> plan_adoption() const;
  [[nodiscard]] std::optional<SharedChange> plan_end() const;
  /// See PeerStatus::settled_stations.
  [[nodiscard]] std::vector<int> list_settled_stations(const std::vector<int>& result_executions) const;
  [[nodiscard]] bool has_quorum_lost(HostId host) const;
  /// Orders the live hosts by their number of stations and then by falling idle time, and returns this host's delay.
  [[nodiscard]] TimeNs get_rank_delay_ns() const;
  void assign_to_self(StationAssignment& assignment) const;
  [[nodiscard]] HostSet get_live_peers() const { return HostSet(live_hosts_).reset(options_.self); }
  [[nodiscard]] RunMessage make_message() const { return {state_ ? state_->run_id : 0}; }

  CoordinatorOptions options_;
  RunActions& actions_;
  TimeNs boot_ns_;
  /// Of the last plan_state().
  TimeNs now_ns_;
  /// Grows only when a wait ends, so all hosts know the same values while a lost station stalls the run.
  TimeNs idle_ns_ = 0;
  std::optional<RunState> state_;
  StationLogs logs_;
  /// By station.
  std::map<int, Execution> executions_;
  /// By station, the last execution that was started here.
  std::vector<int> started_executions_;
  /// By station, how often log_events() has met an execution that repeats exchanges.
  std::map<int, int> discard_counts_;

  HostSet live_hosts_;
  /// The newest of each host, this one included.
  std::map<HostId, PeerStatus> statuses_;
  TimeNs next_status_ns_ = 0;
  /// The last host that was asked for missing data.
  HostId data_source_;
  /// Since when a SharedChange has been due without a decision.
  std::optional<TimeNs> due_since_ns_;
};

}  // namespace peerex
