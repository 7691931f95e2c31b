#pragma once

#include <filesystem>
#include <stop_token>

#include "cluster/link/host_network.h"
#include "cluster/replication/checkpoint_info.h"
#include "cluster/replication/replica_readiness.h"
#include "cluster/replication/shared_state.h"

namespace peerex {

class CheckpointStore;

struct ReplicationOptions {
  /// Holds `agreement`, `log-s1` and `replica-s1/`. It must be on the file system of the stations' directories.
  std::filesystem::path directory;
  /// Names what the hosts replicate. Stored state with another subject counts as absent.
  std::string subject;
  /// If false, the host starts as with an empty disk.
  bool uses_stored_state = true;
  /// See AgreementPolicy.
  std::string mismatch_message;
  /// Set it if the logs have inputs that clients were confirmed. A stored state then counts as current only if its
  /// VolatileChecksum matches, and missing ones need declare_lost_hosts(). See CatchUp.
  bool has_confirmed_inputs = false;
  /// See LogOptions.
  std::function<bool(std::string_view entry)> has_client_input{};
  /// Until the first set_replica_readiness().
  ReplicaReadiness replica_readiness{};
  /// How many other hosts copy each checkpoint of a station: those that would take it over first.
  int standby_count = 1;
  /// Whether a host deletes the log behind its checkpoints. If so, one that lags fetches a checkpoint before it votes.
  bool truncates_log = true;
  /// Called once, on another thread, with the first agreed state, before any log or checkpoint is opened.
  std::function<void(const SharedState&)> on_join = [](const SharedState&) {};
  /// Called on any thread after each change of the state, a commit or an own epoch. It may call the const functions.
  std::function<void()> on_change = [] {};
};

struct ClusterStatus {
  /// Absent until this host has caught up with the agreement, or has found that it has ended.
  std::optional<SharedState> state;
  /// False until the stored state has been applied, which shows if the run has ended.
  bool is_updated = false;
  /// False as long as this host knows of no agreed state, not even an old one.
  bool has_decision = false;
  /// That of the newest decision that this host knows.
  QuorumRule quorum;
  /// The members that this one hears, and the hosts known to have `state`. Both include this host.
  HostSet live_hosts;
  HostSet current_hosts;
  /// Indexed by host; see Replication::set_host_cost(). 0 if it is not known.
  std::vector<double> costs;
};

/// One host's part of the replicated stations: who executes each, its input log, and its checkpoints. A station's
/// state is any checkpoint plus the log from there on. See docs/hosts.md.
///
/// Thread-safe. It runs threads of its own, and only the functions for checkpoints wait for a disk. After a failure of
/// the disk, or if a majority has another identifier (InputError), get_status() and append_entries() throw
/// that error.
class Replication {
 public:
  /// Both outlive the object. With a null `network`, `placement` has one host and no agreement or log is stored.
  Replication(const Placement& placement, HostNetwork* network, ReplicationOptions options);
  ~Replication();

  [[nodiscard]] HostIncarnation get_incarnation() const;

  // Who executes. A new plant needs every host, and starts where the placement says. A station moves when a majority
  // has lost its host, in either direction.

  [[nodiscard]] ClusterStatus get_status() const;
  /// Returns ClusterStatus::quorum, also after an error.
  [[nodiscard]] QuorumRule get_quorum() const;
  /// Returns SharedState::slow_hosts, also after an error.
  [[nodiscard]] HostSet get_slow_hosts() const;
  /// Returns the epoch under which this host must execute `station`, or 0. The log is then committed to its end. When
  /// the result changes, the execution must stop.
  [[nodiscard]] Epoch find_own_epoch(int station) const;
  /// On any host: returns who executes `station`, or nullopt unless this host hears that one and a majority.
  [[nodiscard]] std::optional<StationExecutor> find_executor(int station) const;
  /// Returns whether this host does not hear a majority, or a majority does not hear it.
  [[nodiscard]] bool is_isolated() const;
  /// The execution has ended on this host. That ends `epoch` at once, and this host gets a new one. Does nothing if
  /// `epoch` is not its own.
  void restart_station(int station, Epoch epoch);
  /// Moves the station to `host` once that can execute, unless that takes ten failure timeouts or the epoch changes.
  void request_handover(int station, HostId host);
  /// Moves a station of this host to the first of list_successors(), if that has a replica or has finished a run.
  /// Returns whether it has. A host that is drained, or whose replica is far behind, moves its station without this
  /// call.
  bool yield_station(int station);
  /// Moves a station from another host, which has stalled or `is_slow`, to this one. A slow one is replaced only by a
  /// ready host that is neither drained nor slow, and joins SharedState::slow_hosts. Returns whether this host will
  /// try.
  bool replace_executor(int station, bool is_slow);
  /// Returns whether this host is ready and not drained, and has a working link to the station's executor, to each host
  /// that the executor has one to, and to a further host.
  [[nodiscard]] bool is_better_connected(int station) const;
  /// See StationAssigner::rank_successors().
  [[nodiscard]] std::vector<HostId> list_successors(int station) const;
  /// Moves a station of this host to one that has none and is not drained, if there is one. With its last station,
  /// this host is drained.
  void leave_slow_host(int station);
  /// Proposes `change` until it is agreed or leaves the state as it is. It runs on another thread, any number of times,
  /// and may set drained_hosts, slow_hosts, has_ended and user_value or use membership.h, but call no function of this
  /// object. It replaces a pending change of this host.
  void request_change(std::function<void(SharedState&)> change);
  /// Returns the hosts without whose disks some live host cannot catch up.
  [[nodiscard]] HostSet find_missing_hosts() const;
  /// Adds `hosts`, in place of those of the previous call, to the result of find_missing_hosts() on all hosts.
  void set_awaited_hosts(const HostSet& hosts);
  /// Returns the hosts of each declare_lost_hosts() that has reached this boot.
  [[nodiscard]] HostSet get_lost_hosts() const;
  /// Lets the live hosts catch up without the disks of `hosts`. It does not apply to any later boot.
  void declare_lost_hosts(const HostSet& hosts);
  /// Orders the hosts that could equally take a station over; the lowest is first.
  void set_host_cost(double cost);
  void set_replica_readiness(const ReplicaReadiness& readiness);

  // The log.

  /// Appends `entries`, which may be empty, and raises the horizon. It only queues them. Returns the log's new end, or
  /// nullopt if `epoch` is over.
  std::optional<LogPoint> append_entries(int station, Epoch epoch, std::vector<std::string> entries, TimeNs horizon_ns);
  /// Returns the point up to which a majority has synced the log, once that is at least `point` or after `timeout_ns`.
  /// Returns nullopt if `epoch` is over.
  [[nodiscard]] std::optional<LogPoint> wait_for_commit(int station, Epoch epoch, LogPoint point,
                                                        TimeNs timeout_ns) const;
  /// Returns the epoch of this host's log. No earlier one can commit a new entry.
  [[nodiscard]] Epoch get_log_epoch(int station) const;
  /// Returns whether declare_lost_hosts() may have lost committed entries when the log had `index` entries or more.
  [[nodiscard]] bool has_gap_since(int station, std::uint64_t index) const;

  /// Returns the average wall time from append_entries() to the commit.
  [[nodiscard]] TimeNs get_commit_time_ns() const;
  /// Returns the agreed executor, even an unheard one, if this host's log is known to agree with that one's.
  [[nodiscard]] std::optional<StationExecutor> find_log_executor(int station) const;
  /// Returns whether this host's log is known to agree with that of the present executor.
  [[nodiscard]] bool is_log_current(int station) const;
  /// On any host: returns the committed entries from known.index on, once the commit is beyond `known` or after
  /// `timeout_ns`. Returns nullopt if this host has deleted some of them; its checkpoint is then ahead of `known`.
  [[nodiscard]] std::optional<LogSlice> read_log(int station, LogPoint known, TimeNs timeout_ns = 0) const;

  // Checkpoints. Each is a set of files that are never changed in place. These functions throw std::system_error.

  /// On any host: makes `paths`, which are synced and relative to `directory`, its checkpoint unless it has a newer
  /// one. The log must be committed up to `info`. It reads each new file once, and keeps a hard link to it.
  void add_checkpoint(int station, CheckpointInfo info, const std::filesystem::path& directory,
                      const std::vector<std::string>& paths);
  /// Copies the newest checkpoint of the live hosts, unless this host has it. Only missing files are sent.
  void fetch_checkpoint(int station, const std::stop_token& stop = {});
  [[nodiscard]] std::optional<CheckpointInfo> find_checkpoint(int station) const;
  /// Requires that this host has joined, as it has if it has a checkpoint.
  [[nodiscard]] const CheckpointStore& get_checkpoint_store(int station) const;
  /// Links the files of this host's checkpoint into `directory`, in place of any with their names. Returns nullopt if
  /// it has none; the station then starts from log index 0.
  [[nodiscard]] std::optional<CheckpointInfo> restore_checkpoint(int station, const std::filesystem::path& directory);
  /// Deletes this host's checkpoint, as when it is damaged.
  void discard_checkpoint(int station);
  /// Verifies the files of this host's checkpoint. If one is damaged or unreadable, it returns its path in a run's
  /// directory. The host then has no checkpoint, but deletes only the files that have a wrong checksum.
  [[nodiscard]] std::optional<std::string> drop_damaged_checkpoint(int station);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace peerex
