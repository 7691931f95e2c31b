#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "config/event.h"
#include "core/state_archive_fwd.h"
#include "nodes/interface/node.h"

namespace peerex {

/// Maps paths, relative to a node's data directory, to file contents.
using InitialFiles = std::map<std::string, std::vector<std::byte>>;

struct Checkpoint;
class DiskErrorLog;
class FileVerifiers;
class MemoryDisk;
class RemoteSteps;

/// What every node host of a run shares. The referenced objects outlive the hosts.
struct HostEnvironment {
  const PlantConfig& plant;
  const FlowTable& flows;
  /// Node data is in run_directory/nodes/NAME.
  std::filesystem::path run_directory;
  NodeFactory create_node;
  /// Returns a node's files in a new plant, which DiskState::kOld restores. Called from any thread.
  std::function<InitialFiles(const PlantConfig&, NodeId)> get_initial_files;
  /// Optional; receives the failures of the real disk.
  DiskErrorLog* disk_errors = nullptr;
  /// Optional, for the runtime `inprocess`: each node's disk, in place of its directory.
  std::vector<MemoryDisk*> memory_disks{};
  /// Commits the memory of the sensors' and archives' first record requests, whose page faults would stall the cycle of
  /// a trigger. It is off because it lengthens the start-up by as much; turn it on for a paced run
  /// (journal/paced-lag.md).
  bool populates_record_queues = false;
  /// See RunOptions.
  bool syncs_node_files = true;
  /// Optional; they get each change of the nodes' files, and verify each read.
  FileVerifiers* file_verifiers = nullptr;
  /// Optional; selects the nodes that another executor runs now, and whose files save_disks() therefore omits.
  std::function<bool(NodeId)> is_run_elsewhere{};
  /// Private memory that no node's process reads. The fork servers discard it, because each fork would copy its page
  /// tables (journal/checkpoints.md).
  std::vector<ByteView> launcher_memory{};
};

/// The effect of the active disk_fault events on the storage requests of a step.
struct DiskCondition {
  TimeNs extra_delay_ns = 0;
  bool is_full = false;
  bool has_sync_error = false;
  /// A failure of the host's real disk has started one of these faults.
  bool has_host_error = false;
};

struct StepRequest {
  NodeId node = kNoNode;
  /// The latch instant in true time. The host's disk uses it; the node never sees it.
  TimeNs true_time_ns = 0;
  DiskCondition disk_condition;
  StepInput input;
};

/// A node gets at most this many steps at once.
inline constexpr std::size_t kMaxStepsPerActivation = 2;

/// The time slice of a worker with a CPU of its own. The nodes that it wakes have shorter ones and preempt it, so it
/// need not sleep until they reply.
inline constexpr TimeNs kWorkerTimeSliceNs = kMillisecond;

/// An unscripted change of a node's process.
enum class ProcessChange : std::uint8_t { kKilled, kStopped, kContinued, kHostFailed };

/// Receives exactly one call for each request, in any order, on the thread that called run_steps().
class StepSink {
 public:
  virtual ~StepSink() = default;
  /// `cpu_time_ns` is the measured duration of Node::step(), or 0 if this step was not timed.
  virtual void handle_output(const StepRequest& request, const StepOutput& output, TimeNs cpu_time_ns) = 0;
  /// The process was killed or stopped from outside, and the step counts as not run.
  virtual void handle_failure(const StepRequest& request, ProcessChange change) = 0;
};

/// Runs nodes for the simulator: in its own process, in one process each, or on other machines.
///
/// Different workers call run_steps() concurrently. The simulator calls the other functions, and moves a node to
/// another worker, only while no run_steps() call is in progress. Destruction ends every node.
class NodeExecutor {
 public:
  virtual ~NodeExecutor() = default;

  /// Boots the node from its data directory.
  virtual void start_node(NodeId node, std::uint64_t incarnation) = 0;
  /// Returns whether several threads may call start_node(), for different units, before the first step.
  [[nodiscard]] virtual bool can_start_concurrently() const { return false; }
  /// Cuts the power of a running, paused or already dead node: undoes the storage requests that complete after
  /// time_ns, and then applies `disk`.
  virtual void crash_node(NodeId node, TimeNs time_ns, DiskState disk) = 0;
  virtual void set_paused(NodeId node, bool is_paused) = 0;

  /// Runs the requested steps. A node has one request, or two adjacent ones that together have no more frames than one
  /// step can; `sink` gets those in order, and the second fails if the first does.
  virtual void run_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) = 0;

  // Checkpoints. Several threads may save or load nodes, if one thread has all nodes of a unit's role.

  /// Returns the node's memory and pending storage requests, which are empty after crash_node(). Returns nullopt if the
  /// node's process has died otherwise, or if this executor cannot save it.
  [[nodiscard]] virtual std::optional<StateBytes> save_node(NodeId /*node*/) { return std::nullopt; }
  /// Follows save_node() for every node, and sets checkpoint.disks. Returns false if a failure of the host's disk is
  /// not yet an event.
  [[nodiscard]] virtual bool save_disks(Checkpoint& /*checkpoint*/) { return false; }
  /// Follows save_node(). Ends the node and leaves the files that belong to the saved state, so that load_node() of
  /// another executor can continue it in the same directory.
  virtual void release_node(NodeId /*node*/) { throw StateError("these nodes cannot be moved"); }
  /// These two take the place of each node's first start_node(), and may run concurrently. They throw StateError.
  virtual void load_disks(const Checkpoint& /*checkpoint*/) { throw StateError("these nodes cannot be restored"); }
  virtual void load_node(NodeId /*node*/, ByteView /*state*/) { throw StateError("these nodes cannot be restored"); }

  /// Returns null unless some nodes are on other hosts. run_steps() does not take their steps.
  [[nodiscard]] virtual RemoteSteps* get_remote_steps() { return nullptr; }

  /// Called after the last step. Returns true if the disks and the statistics are now final, so that the destruction
  /// may overlap with the check of the run.
  [[nodiscard]] virtual bool finish_run() { return false; }

  /// Returns the present state of a node whose step failed: kContinued once a stopped process runs again, or once a
  /// killed node may be restarted. kHostFailed is kKilled for a node that cannot restart before its host returns.
  [[nodiscard]] virtual ProcessChange poll_failed_node(NodeId node) = 0;

  /// Returns the CPU time of the node's process on this machine, or 0 if it has none.
  [[nodiscard]] virtual TimeNs get_cpu_time_ns(NodeId /*node*/) const { return 0; }
  /// Returns when SIGTERM last ended the node's process on this machine, or the clock's epoch.
  [[nodiscard]] virtual std::chrono::steady_clock::time_point get_sigterm_time(NodeId /*node*/) const { return {}; }
};

/// How the simulator divides nodes among its worker threads.
struct WorkerAssignment {
  /// For each worker, the CPU to which its thread is pinned, or -1.
  std::vector<int> worker_cpus;
  /// For each node, the index of its first worker.
  std::vector<int> node_workers;
};

/// The simulator calls it before it starts any thread, so it may fork.
using ExecutorFactory = std::function<std::unique_ptr<NodeExecutor>(const HostEnvironment&, const WorkerAssignment&)>;

}  // namespace peerex
