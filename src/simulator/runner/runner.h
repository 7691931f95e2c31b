#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stop_token>

#include "checker/result.h"
#include "executor/process/process_executor.h"
#include "simulator/engine/simulation.h"
#include "simulator/runner/run_directory.h"

namespace peerex {

enum class Runtime : std::uint8_t { kLockstep, kInprocess, kRealtime };
constexpr auto get_enum_names(Runtime) { return make_names("lockstep", "inprocess", "realtime"); }

struct RestorePoint;

struct CheckpointOptions {
  /// The result of format_run_inputs(). If it is empty, the run saves no checkpoint.
  std::string inputs;
  /// In plant time. By default the interval follows from the wall time that a checkpoint takes.
  std::optional<TimeNs> interval_ns;
  /// Bounds the default interval, because the measured time includes any freeze of the process.
  std::chrono::seconds max_wall_interval{600};
  /// See CheckpointDirectoryOptions.
  std::uint64_t max_bytes = 0;
  std::size_t max_count = 128;
  /// Each checkpoint reads all of the nodes' files, and repairs their stored copies.
  bool verifies_contents = false;
  /// Optional; called in each callback with whether the interval has passed. A checkpoint is saved if it returns true.
  std::function<bool(bool is_due)> should_save;
  /// Optional; called while the plant stands still.
  std::function<void(Checkpoint&)> add_sections;
  /// Optional; called on a background thread once a checkpoint is durable, and before the next one is saved. `paths`
  /// are relative to the output directory, and name all files that a run needs to continue from it.
  std::function<void(const Checkpoint&, const std::vector<std::string>& paths)> on_written;
  /// Optional; called instead of or after on_written if the checkpoint has failed.
  std::function<void()> on_failure;
};

struct ReplayRequest {
  std::filesystem::path source_directory;
  TimeInterval window;
};

struct RunOptions {
  std::filesystem::path output_directory;
  ExistingRun existing_run = ExistingRun::kRefuse;
  Runtime runtime = Runtime::kInprocess;
  Transport transport = Transport::kUnix;
  /// The most threads to use. With 1, the simulation stays on the calling thread, and several can run in parallel.
  int job_count = 1;
  /// Of the allowed CPUs, this many get no worker, because traffic between hosts needs them.
  int idle_cpu_count = 0;
  /// If false, a node's write completes without a real sync. That is only for a replica, whose durable state is its
  /// checkpoint and log, and which restores the nodes' files from them (journal/replicated-speed.md).
  bool syncs_node_files = true;
  HistoryOptions history;
  CheckpointOptions checkpoints;
  /// Empty, or the state from which each station starts. Without `replay`, `existing_run` is kResume or kClaimed.
  std::vector<std::shared_ptr<const RestorePoint>> restore_points;
  /// If set, the history has only this window, and the result is that of the original run.
  std::optional<ReplayRequest> replay;
  /// Links whose frames are written to captures/NAME.pcap.
  std::vector<std::string> captured_links;
  /// The plant time that the captures cover; by default the whole run.
  std::optional<double> capture_from_ms;
  std::optional<double> capture_to_ms;
  /// Receives whole lines: a delay bound above the deadline, or a measurement above its bound.
  std::function<void(const std::string&)> on_warning = [](const std::string&) {};
  /// Replaces the product's nodes, if set.
  NodeFactory create_node;
  /// Optional; called once the output directory is claimed, before any node boots.
  std::function<void()> prepare_directory;
  /// Optional; adapts a copy of a cascade's options to one of its stations, after `output_directory` is that station's.
  std::function<void(const Scenario& station_scenario, RunOptions&)> edit_station_options;
  /// Optional; receives each failure of the host's disk before it becomes an event, and may throw.
  std::function<void(const Event&)> on_disk_fault;
  /// Optional; called with a periodic check's result if that has failed or found a new defect of a record's file,
  /// before the result counts. It may throw.
  std::function<void(const CheckResult&)> on_suspected_damage;
  /// Optional; called before the history is finished.
  std::function<void(RunInfo&)> edit_run_info;
  /// Optional; receives the result while the nodes and the replaced run are still being removed.
  std::function<void(const CheckResult&)> on_result;
  /// Ends a run that waits for other hosts.
  std::stop_token stop;
  /// Polled with the plant time. Once it returns true, the run ends early, and its verdict is never `pass`.
  std::function<bool(TimeNs)> is_interrupted = [](TimeNs) { return false; };

  /// Optional; changes the number of workers or their first nodes.
  std::function<void(WorkerAssignment&)> edit_assignment;
  /// Replaces the policy that suits the runtime and the number of workers.
  std::optional<SchedulingPolicy> policy;
  /// The runner sets `assignment`, `policy` and, unless it is given, `create_executor`.
  SimulationOptions simulation;
};

/// Returns the policy that suits the runtime and the number of workers.
[[nodiscard]] SchedulingPolicy choose_policy(const RunOptions& options, std::size_t worker_count);

/// Returns the `step_cpu` rows of report.json. `step_times` is indexed by NodeRole.
[[nodiscard]] nlohmann::json describe_step_times(const PlantConfig& plant,
                                                 std::span<const DurationHistogram> step_times);

/// Throws InputError if the plant has no operating point or validate_captures() fails.
void validate_run(const Scenario& scenario, const RunOptions& options);

/// Runs the scenario in plant time and checks the result. It writes no report.
/// Throws InputError, before it changes anything, if the plant has no operating point or the directory is unusable.
[[nodiscard]] CheckResult run_scenario(const Scenario& scenario, const RunOptions& options);

}  // namespace peerex
