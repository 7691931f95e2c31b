#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <stop_token>

#include "cluster/remote/rejoin_backoff.h"
#include "cluster/remote/remote_protocol.h"
#include "cluster/remote/step_connection.h"
#include "executor/process/process_executor.h"

namespace peerex {

/// The simulator's side of the nodes on one other host. Its functions follow the rules of NodeExecutor and
/// RemoteSteps.
///
/// If the host fails or a connection to it breaks, each of its nodes fails as killed at its next step. The crashes are
/// sent when the host is back, so a host that was only paused or cut off rolls its disks back to the same instants.
class RemoteHost {
 public:
  /// Without `run`, throws if the host fails before it has created its part of the run. After `stop`, each wait for a
  /// reply throws.
  RemoteHost(HostNetwork& network, int station, HostId host, const HostEnvironment& environment,
             const WorkerAssignment& assignment, const ContinuedRun* run, std::stop_token stop);
  /// Tells the host to end its nodes.
  ~RemoteHost();

  void start_node(NodeId node, std::uint64_t incarnation);
  void crash_node(NodeId node, TimeNs time_ns, DiskState disk);
  void set_paused(NodeId node, bool is_paused);
  [[nodiscard]] ProcessChange poll_failed_node(NodeId node);

  /// `request` stays valid until collect_steps() returns true.
  void add_step(int worker_index, const StepRequest& request) { workers_[worker_index].requests.push_back(&request); }
  /// Sends the worker's added steps, if there are any, without waiting for their outputs.
  void send_steps(int worker_index, StepSink& sink);
  /// Returns false if the outputs are still missing after `timeout_ns`.
  [[nodiscard]] bool collect_steps(int worker_index, StepSink& sink, TimeNs timeout_ns);

  /// Lets a failed host rejoin if it is back, and then returns the nodes whose data it has lost, wholly or in part.
  [[nodiscard]] std::map<NodeId, DiskState> try_rejoin(TimeNs time_ns);
  [[nodiscard]] bool has_failed() const { return session_ == kNoHostSession; }
  /// Returns whether the host has failed although its heartbeats arrived, and has not recovered since. Thread-safe.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  /// Returns whether the host has failed at any time since the previous call. Thread-safe.
  [[nodiscard]] bool take_failure() { return has_new_failure_.exchange(false) || has_failed(); }
  /// Ends the host's nodes. Returns nullopt if the host has failed.
  [[nodiscard]] std::optional<ProcessStatistics> finish_run();
  /// Requires finish_run(). Returns false if the host has failed.
  [[nodiscard]] bool copy_files(NodeId node, const std::filesystem::path& destination);
  /// Returns the host's entry for the report.
  [[nodiscard]] nlohmann::json describe_host() const;

 private:
  enum class NodeState : std::uint8_t {
    kOnHost,
    kLost,         ///< Its host has failed, and the simulator has not yet crashed it.
    kRestartable,  ///< Crashed; it restarts when its host rejoins.
    kKilled,       ///< Its process was killed from outside.
  };

  struct RemoteNode {
    NodeState state = NodeState::kOnHost;
    /// Stands for all crashes since the last reply, which confirms every command before it.
    std::optional<RemoteCommand> unconfirmed_crash;
    /// See DiskReporter.
    std::uint64_t write_count = 0;
    /// The next crash with DiskState::kOld only records what the host has already done.
    bool has_old_disk = false;
  };

  using Clock = std::chrono::steady_clock;

  /// Only its worker's thread uses it while steps run.
  struct alignas(64) Worker {
    std::vector<const StepRequest*> requests;
    /// The session of the latest batch, to which the connection belongs.
    HostSessionId session = kNoHostSession;
    std::optional<StepConnection> connection;
    Clock::time_point send_time;
    Clock::time_point next_check_time;
    std::uint64_t round_trip_count = 0;
    TrafficCounts earlier_traffic;
    std::vector<std::byte> buffer;
    std::vector<std::byte> batch;
    StepOutput output;
  };

  /// Returns whether the host has answered a probe in its present session, without waiting for more than a few
  /// milliseconds. One that has not caught up with the hosts' agreement sends heartbeats, but executes no command.
  [[nodiscard]] bool probe_host();
  /// Returns false if the host is absent. Adds the nodes whose data it has lost to lost_disks_.
  bool join_run();
  [[nodiscard]] bool is_served() const { return run_ == nullptr || run_->is_served_by(channel_.get_peer()); }
  /// Fails a host that is not is_served() although its steps succeed, as when only datagrams are blocked. Waits a
  /// failure timeout and kMaxUnservedCycleCount cycles, so that a run that has lost its majority ends with all nodes.
  void check_service();
  /// Moves the requests of nodes that are not on the host to `failed_requests`, and returns the session of the others.
  [[nodiscard]] HostSessionId prepare_batch(Worker& worker, std::vector<const StepRequest*>& failed_requests);
  /// In a continued run a node's defect ends only its host, which then counts as failed. Returns whether `reply`
  /// reports such a defect, and prints it.
  [[nodiscard]] bool report_node_defect(ByteStreamReader reply) const;
  void deliver_outputs(Worker& worker, ByteStreamReader reply, StepSink& sink);
  void accept_disk_reports(ByteStreamReader reports);
  void send_command(const RemoteCommand& command);
  /// Returns nullopt if the host has failed. The result is valid until the next call.
  [[nodiscard]] std::optional<ByteStreamReader> call_host(const RemoteCommand& command, ByteView content = {});
  [[nodiscard]] bool wait_for_reply();
  /// Returns the content of a reply, or throws the error that it holds.
  [[nodiscard]] ByteStreamReader open_reply(ByteView reply) const;
  [[nodiscard]] std::string format_host_error(ByteView message) const;
  /// Returns whether a wait since `start_time` is much longer than that for a silent host.
  [[nodiscard]] bool has_stalled(Clock::time_point start_time) const;
  /// Records a wait for the host in `session`, and the host's failure if it ended without a reply.
  void finish_wait(HostSessionId session, Clock::time_point start_time, bool has_reply);

  HostNetwork& network_;
  Layout layout_;
  /// May be null.
  DiskErrorLog* disk_errors_;
  const ContinuedRun* run_;
  RemoteChannel channel_;
  std::stop_token stop_;
  std::uint64_t run_id_ = 0;
  /// For each of the host's nodes.
  std::vector<int> node_workers_;
  std::vector<Worker> workers_;
  std::map<NodeId, DiskState> lost_disks_;
  HostSessionId probed_session_ = kNoHostSession;

  /// Guards the members below while steps run.
  std::mutex mutex_;
  /// kNoHostSession while the host has failed.
  std::atomic<HostSessionId> session_ = kNoHostSession;
  std::atomic<bool> has_new_failure_ = false;
  std::atomic<bool> is_stalled_ = false;
  std::map<NodeId, RemoteNode> nodes_;
  /// A command has been sent since the last reply. Steps take other connections, so they could overtake it.
  bool has_unconfirmed_command_ = false;
  TimeNs time_ns_ = 0;
  TimeNs rejoin_time_ns_ = 0;
  Clock::time_point served_time_;
  Cycle unserved_cycle_count_ = 0;
  double max_wait_ms_ = 0;
  int failure_count_ = 0;
  int rejoin_count_ = 0;
  RejoinBackoff backoff_;
  std::vector<std::byte> reply_;
};

}  // namespace peerex
