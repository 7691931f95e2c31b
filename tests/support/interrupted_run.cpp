#include "tests/support/interrupted_run.h"

#include "checker/checker.h"
#include "checkpoint/checkpoint_format.h"
#include "executor/inprocess/inprocess_executor.h"
#include "history/run_info.h"
#include "nodes/factory/factory.h"
#include "simulator/engine/interruption.h"
#include "simulator/engine/task_placement.h"
#include "simulator/runner/network_monitor.h"
#include "storage/data_directory.h"
#include "storage/disk_error_log.h"

namespace peerex {

void simulate_in_directory(const Scenario& scenario, const std::filesystem::path& run_directory,
                           const RunOptions& options, HistoryWriter& history) {
  SimulationOptions simulation = options.simulation;
  const PlantConfig& plant = scenario.plant;
  const FlowTable flows = build_flow_table(plant);
  DiskErrorLog disk_errors(scenario.events);
  const HostEnvironment environment{plant, flows, run_directory, create_node, get_initial_files, &disk_errors};
  if (!simulation.checkpoint) create_node_directories(environment);
  const bool is_lockstep = options.runtime == Runtime::kLockstep;
  simulation.create_executor = is_lockstep ? make_process_executor(options.transport) : make_inprocess_executor;
  simulation.assignment = is_lockstep ? assign_processes(plant.layout, options.job_count, true)
                                      : assign_threads(plant.layout, options.job_count);
  simulation.policy = options.policy.value_or(choose_policy(options, simulation.assignment.worker_cpus.size()));
  if (options.edit_assignment) options.edit_assignment(simulation.assignment);
  NetworkMonitor network_monitor(plant, flows, options);
  simulation.on_start = [&](SimulationControl& control) {
    network_monitor.start_analysis();
    network_monitor.apply_bound(control);
    options.simulation.on_start(control);
  };
  std::ignore = simulate(scenario, environment, simulation, history);
}

InterruptedRun::InterruptedRun(Scenario scenario)
    : scenario_(std::move(scenario)), history_(directory_.get_path(), scenario_.plant.layout) {}

void InterruptedRun::run_until(TimeNs end_ns, RunOptions options) {
  std::optional<Checkpoint> saved;
  options.simulation = interrupt_at_checkpoint(options.simulation, end_ns, contents_, saved);
  options.simulation.checkpoint = checkpoint_;
  try {
    simulate_in_directory(scenario_, get_directory(), options, history_);
  } catch (const SimulationInterrupted&) {
    checkpoint_ = std::make_shared<Checkpoint>(decode_checkpoint(encode_checkpoint(*saved)));
    checkpoint_->contents = contents_;
    return;
  }
  throw std::logic_error("the run ended before end_ns");
}

CheckResult InterruptedRun::finish_run(RunOptions options) {
  options.simulation.checkpoint = checkpoint_;
  simulate_in_directory(scenario_, get_directory(), options, history_);
  RunInfo info{std::string(get_name(options.runtime)), "plant"};
  info.duration_ns = scenario_.duration_ns;
  history_.finish(std::move(info));
  return check_run(get_directory(), options.job_count);
}

}  // namespace peerex
