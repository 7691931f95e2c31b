#pragma once

#include "core/stop_signal.h"
#include "operator/gateway/serving_gateway.h"
#include "operator/plant/plant_directory.h"
#include "operator/service/simulator_service.h"
#include "simulator/runner/history_checker.h"

// One run of a plant that keeps running, on one host or on several.

namespace peerex {

/// The section of a checkpoint with the state of the audit log.
inline constexpr const char* kAuditSection = "audit";

/// Runs and reports one scenario, and returns the result of its check.
using RunFunction = std::function<CheckResult(const Scenario&, const RunOptions&)>;

/// Connects a run to the state that outlives it.
struct PlantRunHooks {
  ConnectionSource accept_connection;
  /// Optional; called in each callback, with the number of its cycle. Returns false to end the run.
  std::function<bool(Cycle)> on_cycle;
  /// Optional; called once, when the warm-up has ended.
  std::function<void()> on_ready;
  /// Optional; called with a cycle that the run has not reached.
  std::function<void(Cycle)> on_finish;
  /// Optional; takes a request to return to a snapshot, and its connection. Throws InputError to refuse it.
  std::function<void(const nlohmann::json& request, FileDescriptor& socket)> on_return_request;
  /// The run's further faults get at least this id.
  std::int64_t min_fault_id = 0;
  /// Optional; called at the start, and last in each callback up to the one that stops the run. Returns the
  /// SegmentLength.
  std::function<Cycle(SimulationControl&, SimulatorService&)> exchange_inputs;
  /// Set for a station of a cascade. A stop then ends all stations, a little later.
  CascadeLink* cascade_link = nullptr;
  /// Set on one machine, where lines that wait for the disk outlast a run. A replica opens its own.
  AuditLog* audit_log = nullptr;
};

/// Throws InputError unless `scenario` can keep running.
void validate_running_plant(const Scenario& scenario);
/// Returns the state of a locked directory, and syncs what a killed run has left. Throws InputError if its nodes have
/// run with another timing.cycle_us or number of stations.
[[nodiscard]] PlantState resume_directory(const PlantDirectory& directory, const Scenario& scenario);
/// Stores the scenario without its events, for the next `up`.
void store_scenario(const PlantDirectory& directory, Scenario scenario);
/// Returns the first cycle of a run that starts now, above `cycle_limit`.
[[nodiscard]] Cycle choose_first_cycle(const TimingConfig& timing, Cycle cycle_limit);
/// Adapts `scenario` to the directory's next run: it starts above `cycle_limit`, and on the nodes' present disks. A
/// station of a cascade keeps its first cycle, which is common to all.
void prepare_scenario(const PlantDirectory& directory, Cycle cycle_limit, Scenario& scenario,
                      const RunOptions& options);

/// Returns a text that is equal for two scenarios unless they give different runs.
[[nodiscard]] std::string format_comparable_scenario(Scenario scenario);

/// Returns whether the two differ only in their events and operators, and in what prepare_scenario() sets.
[[nodiscard]] bool has_same_plant(const Scenario& first, const Scenario& second);

/// Returns the verdict of two runs. Missing evidence in one does not hide a breach in the other.
[[nodiscard]] Verdict combine_verdicts(Verdict first, Verdict second);

/// Sets the options that every running plant has. `front_end` outlives the run.
void set_running_plant_options(const FrontEndOptions& front_end, const TimingConfig& timing, RunOptions& options);

/// Calls `write`, and warns of the first failure in this process. A full or failing disk must not stop the plant.
void try_write(const RunOptions& options, const std::function<void()>& write);

/// Returns the run's result after `peerex down`, or once `hooks` has ended it. Checkpoints, if `options`
/// enables them, include the faults, trends, triggers and findings, and on several hosts the audit log.
/// options.restore_points continues from one.
[[nodiscard]] CheckResult execute_plant_run(const Scenario& scenario, RunOptions options, std::size_t max_event_count,
                                            const RunFunction& run, PlantRunHooks hooks);

}  // namespace peerex
