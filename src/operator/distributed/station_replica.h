#pragma once

#include "cluster/remote/rack_executor.h"
#include "core/cpus.h"
#include "executor/movable/movable_executor.h"
#include "operator/distributed/checksum_vote.h"
#include "operator/distributed/input_sequencer.h"
#include "operator/distributed/request_router.h"
#include "operator/distributed/run_start.h"
#include "operator/runner/plant_run.h"
#include "storage/file_verifier.h"

namespace peerex {

/// Ends a replica whose state is, or may be, no longer that of the log. It must start again from a checkpoint.
struct ReplicaRestart : std::runtime_error {
  ReplicaRestart(const std::string& cause, std::uint64_t checkpoint_index = 0)
      : std::runtime_error(cause), min_checkpoint_index(checkpoint_index) {}

  /// That checkpoint must have at least this log index.
  std::uint64_t min_checkpoint_index;
};

/// What a replica uses of its host. The objects outlive it.
struct ReplicaHost {
  HostNetwork& network;
  Replication& replication;
  HostMonitor& monitor;
  RequestRouter& router;
  const FrontEndOptions& front_end;
  /// Called often, also while the replica waits. It throws to end the replica.
  std::function<void()> poll_host;
  /// Called when the replica has learnt of another executor.
  std::function<void(HostId)> on_executor;
  /// Called with the cause of a check without a verdict. It throws if this host's history may be damaged.
  std::function<void(const std::string&)> on_failed_check;
  /// See HostDirectory::list_rack_hosts().
  std::vector<HostId> rack_hosts;
};

/// One host's computation of a run, from a checkpoint on. It executes only what the log has committed, so nothing that
/// it shows is ever taken back. While the host has the epoch, the replica is the executor: it paces the plant, orders
/// its inputs, and gives each node a process. Otherwise it follows the executor closely.
class StationReplica {
 public:
  /// A replica that is further behind refuses requests.
  static constexpr Cycle kMaxLagCycleCount = ReplicaReadiness::kMaxLagCycleCount;

  /// `log_index` is that of the checkpoint. `start` outlives the replica.
  StationReplica(ReplicaHost host, const RunStart& start, std::uint64_t log_index);

  /// Returns the result of the run once it has been stopped. Throws ReplicaRestart and DamagedFileError.
  [[nodiscard]] CheckResult execute_run(RunOptions options, std::size_t max_event_count, const RunFunction& run);
  /// Returns the processes that the stop was meant for.
  [[nodiscard]] const std::set<BootId>& get_stopped_boots() const { return stopped_boots_; }
  [[nodiscard]] std::uint64_t get_log_index() const { return state_.read_point.index; }

 private:
  /// The part of a checkpoint. It is the same on every host, except for how far ahead the log has been read.
  struct State {
    LogPoint read_point;
    /// By cycle.
    std::map<Cycle, CycleInputs> pending_inputs;
    /// The logged state of each node whose step has failed, until that is kContinued.
    std::map<NodeId, ProcessChange> failed_nodes;
    /// The highest executed sequence number of each origin.
    std::map<BootId, std::uint64_t> sequence_numbers;
    Cycle segment_length = 1;
    bool is_stopped = false;
  };

  void connect_options(RunOptions& options);
  /// Ends the replica before a fault of this host's disk or files can affect the plant or its verdict.
  void connect_file_checks(RunOptions& options);
  /// Spaces the next checkpoint from one that has stalled the plant for `stall_ns`.
  void delay_checkpoint(TimeNs stall_ns);
  /// The body of PlantRunHooks::exchange_inputs.
  [[nodiscard]] Cycle exchange_inputs(SimulationControl& control, SimulatorService& service);
  /// Throws ReplicaRestart once another host has the epoch, if the racks' failures are likely this host's own fault.
  void yield_after_rack_stalls(SimulationControl& control);
  /// Returns once every input of cycle_ is known.
  void wait_for_inputs(SimulationControl& control);
  void read_entries(TimeNs timeout_ns);
  /// Acts on a change of the executor.
  void update_role(SimulationControl& control);
  [[nodiscard]] bool may_execute(const SimulationControl& control);
  [[nodiscard]] bool may_follow();
  /// Returns whether enough hosts have the run for its first cycles under this host's epoch.
  [[nodiscard]] bool are_hosts_ready() const;
  void start_executing(SimulationControl& control);
  /// Gives the racks that can be used their nodes, and the other nodes a process here. Unless `is_forced`, it does
  /// nothing once all nodes are placed, if those racks are the same as before.
  void place_nodes(TimeNs time_ns, bool is_forced);
  /// Returns the hosts whose racks' nodes must run on this one.
  [[nodiscard]] std::set<HostId> list_unused_racks(const SharedState& state, bool is_new_epoch) const;
  void update_follower_lag();
  void move_nodes(const std::function<bool(NodeId)>& needs_process);
  [[nodiscard]] std::map<NodeId, ProcessChange> poll_failed_nodes();
  void apply_inputs(SimulationControl& control, SimulatorService& service, const CycleInputs& inputs);
  /// Returns whether the node's process has failed on the executor, or the node may have had no step since. On any
  /// other host, the front end of such a gateway keeps running with an old view.
  [[nodiscard]] bool has_recent_failure(NodeId node) const;
  /// Returns `run` of GET /api/v1/status.
  [[nodiscard]] nlohmann::json describe_run() const;
  /// Returns the state's checksum in one cycle of many, and otherwise 0. Compares those that the executor has logged.
  [[nodiscard]] std::uint64_t update_checksums(SimulationControl& control, Cycle segment_cycle);
  /// Returns once a majority has computed `checksum` too, and otherwise throws.
  void dispute_checksum(StateChecksum checksum);

  ReplicaHost host_;
  const RunStart& start_;
  const PlantConfig& plant_;
  std::vector<int> cpus_ = get_allowed_cpus();
  double speed_ = 0;
  State state_;
  std::optional<FileVerifiers> verifiers_;
  /// Of the present callback.
  Cycle cycle_ = kNoCycle;
  Cycle first_cycle_ = kNoCycle;
  /// The simulation owns them. The first is the second's shadow.
  MovableExecutor* nodes_ = nullptr;
  RackExecutor* racks_ = nullptr;
  std::optional<StationExecutor> executor_;
  TimeNs executor_change_ns_ = -kNever;
  std::set<BootId> stopped_boots_;
  /// By node, when its entry of State::failed_nodes last changed or ended.
  std::map<NodeId, Cycle> state_change_cycles_;
  /// See ReplicaProgress.
  TimeNs compute_time_ns_ = 0;
  TimeNs segment_start_ns_ = 0;
  /// Of the newest checkpoint. The next is saved only once that is written.
  std::uint64_t checkpoint_index_ = state_.read_point.index;
  TimeNs next_checkpoint_ns_ = 0;

  // A follower's.
  Cycle permitted_cycle_ = kNoCycle;
  /// Another host's progress for which the log has yet to be read.
  ReplicaProgress awaited_progress_;

  // The executor's.
  /// For a later epoch of this host, whose clock is not that of the earlier executors.
  RequestExpiry executed_writes_ = RequestExpiry::assume_recent_writes();
  std::optional<InputSequencer> sequencer_;
  TimeNs epoch_start_ns_ = 0;
  /// The present segment is new: no earlier epoch can have computed it.
  bool is_executing_ = false;
  /// The failures of the previous segment. They stay until the log has them.
  std::vector<StepFailure> own_failures_;
  std::map<NodeId, ProcessChange> logged_node_states_;
  Cycle follower_lag_cycle_count_ = 0;
  bool has_late_follower_ = false;
  /// The units below it have their processes.
  int moved_unit_count_ = 0;
  TimeNs log_wait_ns_ = 0;
  std::set<HostId> unused_hosts_;
  /// That of sequencer_, for the workers.
  std::atomic<Epoch> epoch_ = 0;

  std::atomic<std::uint64_t> machine_checksum_ = 0;
  /// By the cycle of the preceding segment.
  std::map<Cycle, std::uint64_t> own_checksums_;
  std::map<Cycle, std::uint64_t> logged_checksums_;
};

}  // namespace peerex
