#include "simulator/runner/runner.h"

#include <malloc.h>

#include <future>
#include <set>

#include "checker/checker.h"
#include "config/schedule.h"
#include "core/cpus.h"
#include "core/error.h"
#include "core/trace.h"
#include "executor/inprocess/inprocess_executor.h"
#include "history/run_info.h"
#include "history/run_origin.h"
#include "nodes/factory/factory.h"
#include "simulator/engine/task_placement.h"
#include "simulator/runner/replay_result.h"
#include "simulator/runner/run_persistence.h"
#include "simulator/timeline/replay_log.h"
#include "storage/data_directory.h"
#include "storage/disk_error_log.h"

namespace peerex {
namespace {

constexpr std::size_t kMinPipelinedWorkerCount = 5;
constexpr Cycle kMaxInjectionDelayCycleCount = 4;
/// Slurm's SIGKILL follows its SIGTERM after 30 s, and systemd's after 90 s.
constexpr std::chrono::seconds kSigtermCheckpointDelay{100};

/// A batch system ends a job with SIGTERM to each of its processes, in any order. The resumed run must not have the
/// crashes of the nodes, so no checkpoint follows them until it is clear that the launcher was not meant too.
void suspend_checkpoints_after_sigterm(const Layout& layout, const NodeExecutor* const& executor,
                                       CheckpointOptions& checkpoints) {
  checkpoints.should_save = [&layout, &executor, should_save = checkpoints.should_save](bool is_due) {
    for (int node = 0; is_due && node < layout.get_node_count(); ++node) {
      const auto time = executor->get_sigterm_time(node);
      is_due = time == decltype(time)() || std::chrono::steady_clock::now() > time + kSigtermCheckpointDelay;
    }
    return should_save ? should_save(is_due) : is_due;
  };
}

nlohmann::json describe_pacing(double speed, const DurationHistogram& lags) {
  return {{"speed", speed},
          {"lag_p50_us", to_us(lags.get_quantile(0.5))},
          {"lag_p99_us", to_us(lags.get_quantile(0.99))},
          {"lag_max_us", to_us(lags.get_maximum())}};
}

/// Returns the events for the new failures of the host's disk, and warns of each node's first.
std::vector<Event> take_disk_faults(DiskErrorLog& errors, const Scenario& scenario, const RunOptions& options,
                                    std::set<NodeId>& reported_nodes) {
  std::vector<Event> events = errors.take_events();
  // A scenario's result must not depend on this limit. A running plant keeps regulating, and reports the error.
  if (errors.has_reached_open_file_limit() && !options.history.is_recoverable)
    throw std::runtime_error(
        "the limit of open files (ulimit -n) is too low for the nodes' files; raise it, or use --transport udp");
  for (Event& event : events) {
    if (options.on_disk_fault) options.on_disk_fault(event);
    if (scenario.station) event.stations = StationSet().set(scenario.station->index);
    if (!reported_nodes.insert(event.target).second) continue;
    options.on_warning(
        fmt::format("the host's disk failed for {}: {}\n", get_target_name(event, scenario.plant), event.cause));
  }
  return events;
}

void add_run_statistics(const PlantConfig& plant, const RunOptions& options, const SimulationResult& result,
                        const ProcessStatistics& processes, RunInfo& info) {
  const bool is_lockstep = options.runtime == Runtime::kLockstep;
  info.duration_ns = result.duration_ns;
  info.process_count = is_lockstep ? processes.process_count : 1;
  info.details["step_cpu"] = describe_step_times(plant, result.step_times);
  info.details["simulator"] = {{"worker_busy_pct", result.worker_busy_pct},
                               {"window_count", result.window_count},
                               {"predicted_packet_count", result.predicted_packet_count},
                               {"emulated_packet_count", result.emulated_packet_count}};
  if (options.simulation.speed > 0) info.details["pacing"] = describe_pacing(options.simulation.speed, result.lags);
  if (is_lockstep) {
    info.details["transport"] = {{"name", get_name(options.transport)},
                                 {"foreign_datagram_count", processes.foreign_datagram_count},
                                 {"retransmission_count", processes.retransmission_count}};
  }
}

/// Returns the clean-up that is still in progress: the deletion of the replaced run and the destruction of the nodes.
std::future<void> record_run(const Scenario& scenario, const FlowTable& flows, RunOptions options,
                             const RestorePoint* start) {
  const PlantConfig& plant = scenario.plant;
  if (start != nullptr) options.simulation.checkpoint = start->checkpoint;
  const bool is_lockstep = options.runtime == Runtime::kLockstep;
  DiskErrorLog disk_errors(scenario.events);
  HostEnvironment environment{plant,
                              flows,
                              options.output_directory,
                              options.create_node ? options.create_node : create_node,
                              get_initial_files,
                              &disk_errors};
  std::optional<NewNodeDirectories> node_directories;
  if (start == nullptr) node_directories.emplace(environment);
  std::future<void> deletion;
  std::future<void> directories_finished;

  RunInfo info{std::string(get_name(options.runtime)), "plant"};
  info.details["origin"] = make_run_origin(scenario.source_path);
  ProcessStatistics processes;
  SimulationOptions simulation = options.simulation;
  const int job_count =
      std::min(options.job_count, static_cast<int>(get_allowed_cpus().size()) - options.idle_cpu_count);
  const bool divides_units = options.policy.value_or(choose_policy(options, job_count)).divides_units;
  simulation.assignment =
      is_lockstep ? assign_processes(plant.layout, job_count, divides_units) : assign_threads(plant.layout, job_count);
  simulation.policy = options.policy.value_or(choose_policy(options, simulation.assignment.worker_cpus.size()));
  if (options.edit_assignment) options.edit_assignment(simulation.assignment);
  environment.syncs_node_files = options.syncs_node_files;
  environment.populates_record_queues = simulation.speed > 0;
  if (!simulation.create_executor) {
    simulation.create_executor =
        is_lockstep ? make_process_executor(options.transport, &processes) : make_inprocess_executor;
  }
  const NodeExecutor* node_executor = nullptr;
  if (!options.history.is_recoverable)
    suspend_checkpoints_after_sigterm(plant.layout, node_executor, options.checkpoints);
  std::set<NodeId> reported_nodes;
  NetworkMonitor network_monitor(plant, flows, options);
  RunPersistence persistence(scenario, options, network_monitor, start);
  simulation.on_start = [&](SimulationControl& control) {
    network_monitor.attach_lans(control);
    directories_finished.get();
    options.simulation.on_start(control);
  };
  simulation.on_cycle = [&](SimulationControl& control) {
    // The start of an injected event must lie within the run.
    const TimeNs cycle_ns = from_us(plant.timing.cycle_us);
    if (control.get_time_ns() < scenario.duration_ns - kMaxInjectionDelayCycleCount * cycle_ns) {
      for (const Event& event : take_disk_faults(disk_errors, scenario, options, reported_nodes))
        control.inject_event(event);
    }
    network_monitor.collect_events();
    options.simulation.on_cycle(control);
    persistence.advance(control);
  };
  simulation.on_finish = [&](SimulationControl& control) {
    for (Event& event : take_disk_faults(disk_errors, scenario, options, reported_nodes)) {
      event.start_ns = std::min(control.get_time_ns(), scenario.duration_ns);
      control.get_replay_log().append_event(event);
    }
    persistence.finish_checks(control);
    network_monitor.finish(control, info.details);
    options.simulation.on_finish(control);
  };

  HistoryWriter& history = persistence.get_history();
  simulation.create_executor = [&, create_executor = simulation.create_executor](const auto&... arguments) {
    // The executor may fork, so it precedes every thread. They work while the simulation is constructed.
    std::unique_ptr<NodeExecutor> executor = create_executor(arguments...);
    node_executor = executor.get();
    directories_finished = std::async(std::launch::async, [&] {
      if (node_directories) node_directories->finish();
      deletion = std::async(std::launch::async, delete_replaced_run, options.output_directory);
    });
    network_monitor.start_analysis();
    // Without the flush thread, all workers would wait for one's block.
    if (simulation.assignment.worker_cpus.size() >= kMinPipelinedWorkerCount) history.start_flush_thread();
    if (simulation.speed > 0) history.populate_buffers();
    return executor;
  };
  SimulationResult result = simulate(scenario, environment, simulation, history);
  std::future<void> cleanup = std::async(
      std::launch::async, [executor = std::move(result.finished_executor), deletion = std::move(deletion)]() mutable {
        executor.reset();
        // Releasing the nodes' memory during the check makes the exit shorter.
        malloc_trim(0);
        deletion.get();
      });
  add_run_statistics(plant, options, result, processes, info);
  if (options.edit_run_info) options.edit_run_info(info);
  persistence.finish_history(std::move(info));
  trace_event("history_finished");
  return cleanup;
}

}  // namespace

// journal/unit-scheduling.md has the measurements.
SchedulingPolicy choose_policy(const RunOptions& options, std::size_t worker_count) {
  // In one process a pair saves no wake-up, and several workers need the slack that it gives up.
  if (options.runtime == Runtime::kInprocess) return {.pairs_steps = false};
  SchedulingPolicy policy{.interleaves_units = worker_count > 1, .divides_units = true};
  // With few workers every core is busy anyway, and long windows cost the least.
  if (worker_count >= kMinPipelinedWorkerCount) policy.max_window_ns = 250 * kMicrosecond;
  // A paced run would never sleep.
  if (options.simulation.speed == 0) policy.max_spin_ns = 2 * kMillisecond;
  return policy;
}

nlohmann::json describe_step_times(const PlantConfig& plant, std::span<const DurationHistogram> step_times) {
  nlohmann::json rows = nlohmann::json::array();
  for (std::size_t index = 0; index < step_times.size(); ++index) {
    const auto role = static_cast<NodeRole>(index);
    const DurationHistogram& times = step_times[index];
    rows.push_back({{"role", get_name(role)},
                    {"budget_us", to_us(get_node_schedule(plant, plant.layout.get_node(role, 0, 0)).execution_ns)},
                    {"sample_count", times.get_count()},
                    {"p50_us", to_us(times.get_quantile(0.5))},
                    {"p99_us", to_us(times.get_quantile(0.99))},
                    {"p999_us", to_us(times.get_quantile(0.999))},
                    {"max_us", to_us(times.get_maximum())}});
  }
  return rows;
}

void validate_run(const Scenario& scenario, const RunOptions& options) {
  if (options.runtime == Runtime::kRealtime) throw InputError("this command does not support --runtime realtime");
  const StationPhysics validated_operating_point(scenario, 0, options.simulation.initial_setpoints);
  validate_captures(scenario, options);
}

CheckResult run_scenario(const Scenario& scenario, const RunOptions& options) {
  validate_run(scenario, options);
  const FileDescriptor lock = lock_run_directory(options.output_directory, options.existing_run);
  move_run_aside(options.output_directory, options.existing_run);
  const RestorePoint* const start =
      options.restore_points.empty() ? nullptr
                                     : options.restore_points.at(scenario.station ? scenario.station->index : 0).get();
  if (options.existing_run == ExistingRun::kResume) {
    check_invariant(start != nullptr, "a resumed run has a restore point");
    rewind_run_directory(options.output_directory, *start);
  } else if (options.prepare_directory) {
    options.prepare_directory();
  }
  const FlowTable flows = build_flow_table(scenario.plant);
  std::future<void> cleanup = record_run(scenario, flows, options, start);
  CheckResult result =
      options.replay ? quote_original_result(options) : check_run(options.output_directory, options.job_count);
  trace_event("check_finished");
  if (options.on_result) options.on_result(result);
  trace_event("reports_written");
  if (!options.checkpoints.inputs.empty() &&
      (options.history.is_recoverable || result.duration_ns == scenario.duration_ns))
    remove_unlisted_segments(options.output_directory);
  cleanup.get();
  return result;
}

}  // namespace peerex
