#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "checkpoint/checkpoint.h"
#include "config/scenario.h"
#include "core/histogram.h"
#include "executor/interface/node_executor.h"
#include "history/writer.h"
#include "network/lan.h"
#include "physics/station.h"
#include "simulator/engine/physics_coupling.h"
#include "simulator/engine/scheduling_policy.h"
#include "simulator/engine/step_failure.h"
#include "simulator/timeline/delivery_totals.h"

namespace peerex {

class ReplayLog;

/// Access to a running simulation. Valid only inside the callbacks of SimulationOptions, while no worker runs.
class SimulationControl {
 public:
  virtual ~SimulationControl() = default;
  [[nodiscard]] virtual TimeNs get_time_ns() const = 0;
  [[nodiscard]] virtual Lan& get_lan(LanId lan) = 0;
  [[nodiscard]] virtual StationPhysics& get_physics() = 0;
  [[nodiscard]] virtual HistoryWriter& get_history() = 0;
  [[nodiscard]] virtual ReplayLog& get_replay_log() = 0;
  /// Declares the scheduled bound of the delay analysis on both LANs. Without one, steps wait for the LANs.
  virtual void set_control_latency_bound(TimeNs bound_ns) = 0;
  /// Adds an event at the earliest instant that keeps the run reproducible, or at its start_ns if that is later.
  /// Writes it to replay.toml and returns its start time.
  virtual TimeNs inject_event(Event event) = 0;
  /// Returns the earliest instant at which a new event affects nothing that has been computed.
  [[nodiscard]] virtual TimeNs find_injection_time_ns() const = 0;
  /// Schedules the scenario's present event with this index, which was postponed. It must not start before
  /// find_injection_time_ns().
  virtual void schedule_postponed_event(std::uint32_t event_index) = 0;
  /// Ends the selected events among the active ones, and returns them with their new durations.
  /// A kill from outside counts as a crash; a stop from outside ends only with SIGCONT.
  std::vector<Event> end_events(const std::function<bool(const Event&)>& is_selected) {
    return end_events_at(find_injection_time_ns(), is_selected);
  }
  /// Likewise, at a time that is not before find_injection_time_ns().
  virtual std::vector<Event> end_events_at(TimeNs end_ns, const std::function<bool(const Event&)>& is_selected) = 0;
  /// Repeats a call of SimulationOptions::on_step_failure that another execution had in the segment that begins now.
  virtual void add_step_failure(const StepFailure& failure) = 0;
  /// Replaces SimulationOptions::speed. The lag so far is not made up.
  virtual void set_speed(double speed) = 0;
  /// Returns how far a paced run is behind the wall clock, in plant time, and otherwise 0.
  [[nodiscard]] virtual TimeNs get_lag_ns() const = 0;
  /// Omits the next `count` calls of on_cycle at the callback interval.
  virtual void skip_callbacks(std::int64_t count) = 0;
  /// Ends the run at the earliest reproducible instant, as if that had been its duration.
  virtual void request_stop() = 0;
  /// Likewise, at the start of a cycle that is not before that instant.
  virtual void request_stop_at(TimeNs end_ns) = 0;
  /// Adds one call of on_cycle at `time_ns`, unless that is not later than get_time_ns().
  virtual void schedule_callback(TimeNs time_ns) = 0;
  /// Returns the whole state, except the history. Only in on_start and on_cycle. It changes no result of the run.
  /// Large files go to `contents`, in the background. Returns nullopt if a process or the host's disk has just
  /// failed; a later call can then succeed.
  [[nodiscard]] virtual std::optional<Checkpoint> save_checkpoint(std::shared_ptr<ContentStore> contents) = 0;
};

struct SimulationOptions {
  ExecutorFactory create_executor;
  WorkerAssignment assignment;
  SchedulingPolicy policy;
  /// Plant seconds per wall second; 0 runs unpaced.
  double speed = 0;
  /// See StationPhysics.
  std::vector<Setpoint> initial_setpoints;
  /// What the units' disks hold, even if it has no equilibrium; empty for a new plant.
  std::vector<Setpoint> stored_setpoints;
  /// By index, the scenario's events that wait for schedule_postponed_event(). Until then the caller may replace, add
  /// or remove them, except for their request ids, awaited ids and failed requests, which are read at the start.
  std::vector<bool> is_event_postponed;
  /// If set, the run continues from it, with a history that has exactly the rows of that instant. The nodes' disks are
  /// put back, on_start sees the restored state, and on_cycle is next called at a later time. Throws StateError.
  /// The scenario must be that of the saved run, but may have another duration, further events, and earlier ends.
  std::shared_ptr<const Checkpoint> checkpoint;
  /// All threads stop this often, so that on_cycle can run and stopped processes can be polled.
  int callback_interval_cycles = 64;
  /// The callbacks come this long before the start of a cycle.
  TimeNs callback_lead_ns = 0;
  /// Called before the first step, at each callback interval, and after the last delivery.
  std::function<void(SimulationControl&)> on_start = [](SimulationControl&) {};
  std::function<void(SimulationControl&)> on_cycle = [](SimulationControl&) {};
  std::function<void(SimulationControl&)> on_finish = [](SimulationControl&) {};
  /// If set, called from any worker for each RecordObservation that enters the history, with its reporter.
  std::function<void(NodeId, const RecordObservation&)> on_record_observation;
  /// If set, called from any worker for each request that a gateway's step reads, and each reply that enters the
  /// history.
  std::function<void(NodeId, const ClientRequest&)> on_client_request;
  std::function<void(const ClientReply&)> on_client_reply;
  /// If set, called between segments, in the order in which the failures become events.
  std::function<void(const StepFailure&)> on_step_failure;
  /// If set, it replaces NodeExecutor::poll_failed_node().
  std::function<ProcessChange(NodeId)> poll_failed_node;
  /// If set, called before each crash that does not keep the node's disk.
  std::function<void(NodeId)> on_disk_loss;
  /// If set, called for each unit and cycle from time 0, by the worker of the physics and by that of the unit's
  /// tracker.
  PhysicsObserver on_physics_step;
  DeliveryObserver on_deliveries;
};

struct SimulationResult {
  TimeNs duration_ns = 0;
  std::int64_t window_count = 0;
  /// The control packets that their subscribers got ahead of the LANs, and the others.
  std::int64_t predicted_packet_count = 0;
  std::int64_t emulated_packet_count = 0;
  /// For each worker, the percentage of the run in which it had work.
  std::vector<int> worker_busy_pct;
  /// Measured durations of Node::step(), indexed by NodeRole.
  std::vector<DurationHistogram> step_times;
  /// Lag behind the wall clock in each cycle of a paced run.
  DurationHistogram lags;
  /// Set if NodeExecutor::finish_run() returned true. Destroying it frees the nodes, which takes up to 0.2 s.
  std::unique_ptr<NodeExecutor> finished_executor;
};

/// Runs the scenario in plant time, writes replay.toml and appends to `history`.
/// Without a checkpoint, the nodes' data directories must exist.
[[nodiscard]] SimulationResult simulate(const Scenario& scenario, const HostEnvironment& environment,
                                        const SimulationOptions& options, HistoryWriter& history);

}  // namespace peerex
