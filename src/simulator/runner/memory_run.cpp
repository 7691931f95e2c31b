#include "simulator/runner/memory_run.h"

#include "checker/checker.h"
#include "core/error.h"
#include "executor/inprocess/inprocess_executor.h"
#include "history/checksum.h"
#include "nodes/factory/factory.h"
#include "simulator/engine/task_placement.h"
#include "simulator/runner/network_monitor.h"

namespace peerex {
namespace {

void reject_unsupported_scenario(const Scenario& scenario) {
  if (scenario.plant.station_count > 1) {
    throw InputError("plant.station_count = {}: sweeps and campaigns run one station; add --set plant.station_count=1",
                     scenario.plant.station_count);
  }
  if (!scenario.initial_state.empty()) {
    throw InputError("initial_state = \"{}\": sweeps and campaigns start from new disks; remove the key",
                     scenario.initial_state.string());
  }
  if (scenario.duration_ns == kNever) throw InputError("duration_ms = inf: a run needs a finite duration");
}

/// Returns the run's duration.
TimeNs simulate_plant(const Scenario& scenario, const HostEnvironment& environment, const RunOptions& options,
                      HistoryWriter& history) {
  SimulationOptions simulation = options.simulation;
  simulation.assignment = assign_threads(scenario.plant.layout, options.job_count);
  simulation.policy = choose_policy(options, simulation.assignment.worker_cpus.size());
  simulation.create_executor = make_inprocess_executor;
  NetworkMonitor network_monitor(scenario.plant, environment.flows, options);
  network_monitor.start_analysis();
  simulation.on_start = [&](SimulationControl& control) {
    network_monitor.apply_bound(control);
    options.simulation.on_start(control);
  };
  simulation.on_finish = [&](SimulationControl& control) {
    for (const LanId lan : {0, 1}) std::ignore = network_monitor.check_lan(control, lan);
    options.simulation.on_finish(control);
  };
  return simulate(scenario, environment, simulation, history).duration_ns;
}

}  // namespace

MemoryRun::MemoryRun(const Scenario& scenario, const RunOptions& options)
    : disk_errors_(scenario.events), history_(scenario.plant.layout) {
  reject_unsupported_scenario(scenario);
  const PlantConfig& plant = scenario.plant;
  const FlowTable flows = build_flow_table(plant);
  HostEnvironment environment{plant, flows, {}, options.create_node ? options.create_node : create_node};
  for (int node = 0; node < plant.layout.get_node_count(); ++node) {
    MemoryDisk& disk = disks_.emplace_back(plant.layout.get_role(node), get_initial_files(plant, node));
    disk.replay_errors(disk_errors_, node);
    environment.memory_disks.push_back(&disk);
    disks_by_directory_["nodes/" + plant.layout.get_node_name(node)] = &disk;
  }

  HistoryWriter writer({}, plant.layout, {.memory = &history_});
  const TimeNs duration_ns = simulate_plant(scenario, environment, options, writer);
  stored_run_ = std::make_unique<StoredRun>(scenario, duration_ns, history_, writer.finish_in_memory(options.job_count),
                                            std::bind_front(&MemoryRun::find_node_file, this));
  try {
    result_ = check_stored_run(*stored_run_, options.job_count);
  } catch (const EvidenceError& error) {
    result_ = make_no_verdict_result(error.what());
  }
}

MemoryRun::~MemoryRun() = default;

std::optional<ByteView> MemoryRun::find_node_file(std::string_view path) const {
  const std::size_t directory_size = path.find('/', path.find('/') + 1);
  const auto disk = disks_by_directory_.find(path.substr(0, directory_size));
  return disk == disks_by_directory_.end() ? std::nullopt : disk->second->find_file(path.substr(directory_size + 1));
}

int count_run_threads(const Layout& layout, int job_count) {
  return static_cast<int>(assign_threads(layout, job_count).worker_cpus.size());
}

void validate_memory_run(const Scenario& scenario) {
  reject_unsupported_scenario(scenario);
  validate_run(scenario, {});
}

}  // namespace peerex
