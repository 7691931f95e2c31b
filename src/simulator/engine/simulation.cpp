#include "simulator/engine/simulation.h"

#include <deque>
#include <future>
#include <set>

#include "config/schedule.h"
#include "core/parallel_tasks.h"
#include "core/trace.h"
#include "simulator/engine/event_injector.h"
#include "simulator/engine/lan_task.h"
#include "simulator/engine/load_balancer.h"
#include "simulator/engine/pacer.h"
#include "simulator/engine/physics_task.h"
#include "simulator/engine/simulation_state.h"
#include "simulator/timeline/incarnation.h"

namespace peerex {
namespace {

template <typename Value>
void move_elements(std::vector<Value>& source, std::vector<Value>& destination) {
  destination.insert(destination.end(), std::move_iterator(source.begin()), std::move_iterator(source.end()));
  source.clear();
}

HostEnvironment add_launcher_memory(HostEnvironment environment, const SimulationOptions& options) {
  if (options.checkpoint) {
    for (const auto& [name, section] : options.checkpoint->sections) environment.launcher_memory.emplace_back(section);
  }
  return environment;
}

/// With several workers, the nodes boot while the rest of the simulation is constructed. Nothing else may call
/// `executor` until the future is ready.
std::future<void> start_nodes(NodeExecutor& executor, const Scenario& scenario, const SimulationOptions& options) {
  const std::size_t worker_count = options.assignment.worker_cpus.size();
  const std::uint64_t boot_count = get_first_boot_count(options.stored_setpoints);
  // A boot is mostly page faults, which contend for the locks of the address space.
  constexpr std::size_t kMaxJobCount = 4;
  const auto job_count = static_cast<int>(executor.can_start_concurrently() ? std::min(worker_count, kMaxJobCount) : 1);
  return std::async(worker_count > 1 ? std::launch::async : std::launch::deferred, [=, &executor, &scenario] {
    const Layout& layout = scenario.plant.layout;
    const int chunk_size = layout.get_nodes_per_unit();
    run_parallel_tasks(ceil_div(layout.get_node_count(), chunk_size), job_count, [&](int chunk) {
      for (int node = chunk * chunk_size; node < std::min((chunk + 1) * chunk_size, layout.get_node_count()); ++node)
        executor.start_node(node, make_incarnation(scenario, node, boot_count));
    });
  });
}

/// Returns the time from the first release to the last latch of the units' steps with one cycle number. With a shorter
/// background poll, each unit's pairs would wait for those of the preceding unit.
TimeNs get_round_duration_ns(const PlantConfig& plant) {
  const Layout& layout = plant.layout;
  const NodeSchedule first = get_node_schedule(plant, layout.get_node(NodeRole::kSensor, 0, 0));
  const NodeSchedule last = get_node_schedule(plant, layout.get_node(NodeRole::kBridge, layout.unit_count - 1, 0));
  // With more units the last one's phase approaches a cycle, and a few of them wait a little.
  return std::max(first.cycle_ns, last.latch_offset_ns - first.execution_ns - first.cycle_ns / 40);
}

/// Divides plant time into segments that end at events. Within a segment the nodes, the LANs and the physics advance
/// concurrently, each as far as the others' watermarks allow; see journal/unit-scheduling.md.
class Simulation : SimulationControl {
 public:
  Simulation(const Scenario& scenario, const HostEnvironment& environment, const SimulationOptions& options,
             HistoryWriter& history)
      : options_(options),
        environment_(add_launcher_memory(environment, options)),
        executor_(options.create_executor(environment_, options.assignment)),
        nodes_started_(options.checkpoint ? std::future<void>() : start_nodes(*executor_, scenario, options)),
        replay_log_(environment.run_directory, scenario, history.is_recoverable()),
        plant_(scenario, environment.flows, history, options.initial_setpoints),
        injector_(plant_, *executor_, deferred_, replay_log_, options.is_event_postponed),
        pacer_(options.speed, plant_.cycle_ns),
        physics_task_(plant_),
        pool_(options.assignment.worker_cpus, std::chrono::nanoseconds(options.policy.max_spin_ns)) {
    injector_.follow_setpoints(options.stored_setpoints);
    if (options.poll_failed_node) injector_.set_poll_function(options.poll_failed_node);
    plant_.on_record_observation = options.on_record_observation;
    plant_.on_client_request = options.on_client_request;
    plant_.on_client_reply = options.on_client_reply;
    plant_.on_disk_loss = options.on_disk_loss;
    plant_.physics.set_observer(options.on_physics_step);
    for (DeliveryTracker& tracker : plant_.trackers) tracker.set_observer(options.on_deliveries);
    if (nodes_started_.valid()) nodes_started_.get();
    const auto worker_count = static_cast<int>(options.assignment.worker_cpus.size());
    pool_.add_task(get_physics_worker(worker_count), physics_task_, true);
    for (int index = 0; index < worker_count; ++index) {
      NodeTask& task = node_tasks_.emplace_back(plant_, *executor_, pool_, index, worker_count, options.policy);
      pool_.add_task(index, task, false);
      physics_task_.add_input(task.get_packet_channel(0));
    }
    for (int unit = 0; unit < scenario.plant.layout.unit_count; ++unit) units_.emplace_back(plant_, unit);
    placement_.emplace(plant_, units_, node_tasks_, std::bind_front(&EventInjector::send_operator_requests, &injector_),
                       options.assignment.node_workers, options.policy.divides_units);
    for (const LanId lan : {0, 1}) {
      if (!options.policy.replays_schedule) plant_.lans[lan].disable_replay();
      // No node can get far without LAN A, so pacing it paces the plant.
      const auto pace_window = [this, lan](TimeNs time_ns) {
        if (lan == 0) pacer_.wait_until(time_ns);
      };
      lan_tasks_.emplace_back(plant_, lan, node_tasks_, placement_->get_node_workers(), options.policy.max_window_ns,
                              pace_window);
      pool_.add_task(get_lan_worker(lan, worker_count), lan_tasks_.back(), true);
    }
    if (options.checkpoint) {
      state_.load_checkpoint(*options.checkpoint, worker_count);
      injector_.resume_events(options.is_event_postponed);
      segment_start_ns_ = plant_.segment_end_ns;
    }
    balancer_.emplace(plant_, *placement_, pool_, *executor_, options.assignment.worker_cpus, options.speed > 0);
  }

  SimulationResult run() {
    if (options_.checkpoint)
      skip_callbacks(floor_div(plant_.segment_end_ns - callback_time_ns_, callback_interval_ns_) + 1);
    options_.on_start(*this);
    trace_event("simulation_started");
    while (plant_.segment_end_ns < plant_.end_ns) {
      if (extra_callback_times_ns_.erase(plant_.segment_end_ns) > 0 || plant_.segment_end_ns == callback_time_ns_) {
        if (plant_.segment_end_ns == callback_time_ns_) skip_callbacks(1);
        // Input that arrives during the wait must not be left for the next callback.
        pacer_.wait_until(plant_.segment_end_ns + options_.callback_lead_ns);
        injector_.poll_process_faults();
        options_.on_cycle(*this);
      }
      injector_.apply_events(plant_.segment_end_ns);
      do {
        injector_.release_evidence();
      } while (!run_segment(std::min({injector_.get_event_limit_ns(), injector_.get_delayed_output_limit_ns(),
                                      callback_time_ns_, *extra_callback_times_ns_.begin()})));
      balancer_->update_placement();
    }
    injector_.apply_events(plant_.end_ns);
    drain_network();
    trace_event("simulation_finished");
    options_.on_finish(*this);
    replay_log_.finish(plant_.end_ns);
    SimulationResult result = collect_result();
    if (executor_->finish_run()) result.finished_executor = std::move(executor_);
    return result;
  }

 private:
  [[nodiscard]] TimeNs get_time_ns() const override { return plant_.segment_end_ns; }
  [[nodiscard]] Lan& get_lan(LanId lan) override { return plant_.lans[lan]; }
  [[nodiscard]] StationPhysics& get_physics() override { return plant_.physics.get_physics(); }
  [[nodiscard]] HistoryWriter& get_history() override { return plant_.history; }
  [[nodiscard]] ReplayLog& get_replay_log() override { return replay_log_; }
  void set_control_latency_bound(TimeNs bound_ns) override { control_latency_bound_ns_ = bound_ns; }
  TimeNs inject_event(Event event) override { return injector_.inject_event(std::move(event)); }
  [[nodiscard]] TimeNs find_injection_time_ns() const override { return injector_.find_injection_time_ns(); }
  void schedule_postponed_event(std::uint32_t event_index) override { injector_.schedule_event(event_index); }
  std::vector<Event> end_events_at(TimeNs end_ns, const std::function<bool(const Event&)>& is_selected) override {
    return injector_.end_events(end_ns, is_selected);
  }

  void add_step_failure(const StepFailure& failure) override { injector_.add_step_failure(failure); }
  void set_speed(double speed) override { pacer_.set_speed(speed); }
  [[nodiscard]] TimeNs get_lag_ns() const override { return pacer_.get_lag_ns(); }
  void skip_callbacks(std::int64_t count) override { callback_time_ns_ += count * callback_interval_ns_; }

  void request_stop() override {
    request_stop_at((ceil_div(injector_.find_injection_time_ns(), plant_.cycle_ns) + 1) * plant_.cycle_ns);
  }
  void request_stop_at(TimeNs end_ns) override { plant_.end_ns = std::min(plant_.end_ns, end_ns); }

  void schedule_callback(TimeNs time_ns) override {
    if (time_ns > plant_.segment_end_ns) extra_callback_times_ns_.insert(time_ns);
  }

  std::optional<Checkpoint> save_checkpoint(std::shared_ptr<ContentStore> contents) override {
    return state_.save_checkpoint(std::move(contents), pool_);
  }

  [[nodiscard]] TimeNs get_control_resolved_ns() const {
    return std::min(lan_tasks_[0].get_control_resolved_ns(), lan_tasks_[1].get_control_resolved_ns());
  }

  /// Returns whether a delay bound within the control window holds in the segment that ends at end_ns.
  bool choose_delay_bound(TimeNs end_ns, bool is_bound_used) {
    plant_.disturbed_bound_ns = kNever;
    is_bound_used = is_bound_used && control_latency_bound_ns_ <= plant_.control_window_ns;
    if (!injector_.is_schedule_disturbed(segment_start_ns_) &&
        std::ranges::all_of(lan_tasks_, &LanTask::is_undisturbed)) {
      disturbances_.clear_faults();
      return is_bound_used;
    }
    disturbances_.add_segment(end_ns, get_control_resolved_ns(), injector_.get_active_events(), deferred_);
    if (is_bound_used && !injector_.is_in_holdover(segment_start_ns_))
      plant_.disturbed_bound_ns = disturbances_.find_latency_bound();
    return plant_.disturbed_bound_ns != kNever;
  }

  /// Returns whether a step can need the LANs, or a later step of the physics, although its frames are predicted.
  [[nodiscard]] bool has_disturbed_unit() const {
    if (plant_.disturbed_bound_ns == kNever) return false;
    return disturbances_.has_clock_fault() || std::ranges::any_of(units_, [this](const UnitContext& unit) {
             return unit.predictor.receives_copies() ||
                    std::max(unit.predictor.get_last_emulated_ns(NodeRole::kController),
                             unit.predictor.get_last_emulated_ns(NodeRole::kBridge)) >= get_control_resolved_ns();
           });
  }

  /// Decides which shortcuts the segment from segment_start_ns_ to end_ns may take.
  void choose_shortcuts(TimeNs end_ns) {
    const SchedulingPolicy& policy = options_.policy;
    const bool predicts_control = choose_delay_bound(end_ns, policy.runs_steps_early && policy.predicts_control);
    for (UnitId unit = 0; unit < static_cast<UnitId>(units_.size()); ++unit)
      units_[unit].predictor.read_faults(disturbances_.get_unit_state(unit));
    const bool has_emulated_packets =
        plant_.prediction_end_ns <= segment_start_ns_ + plant_.control_window_ns || plant_.pairing_start_ns == kNever;
    // They can be in transit for up to a cycle, which can span several segments.
    if (has_emulated_packets) unpaired_until_ns_ = std::max(unpaired_until_ns_, segment_start_ns_ + plant_.cycle_ns);
    // An unscripted event starts at least a cycle after the end of a segment.
    plant_.prediction_end_ns =
        predicts_control ? std::min(injector_.get_event_limit_ns(), end_ns + plant_.cycle_ns) : -kNever;
    if (injector_.has_control_babble()) plant_.last_babble_ns = segment_start_ns_;
    // A step that waits holds the LANs back, so its successor must not need them, and no unit may still need them to
    // deliver a control frame.
    // A bridge that latches after its nominal firing instant reads a step of the physics that needs its previous
    // firing.
    const TimingConfig& timing = plant_.scenario.plant.timing;
    const bool pairs_steps = predicts_control && policy.pairs_steps && !has_disturbed_unit() &&
                             timing.clock_error_us < timing.bridge_execution_us &&
                             plant_.background_poll_ns >= get_round_duration_ns(plant_.scenario.plant);
    // The last packets before an event are not predicted, and the physics lets their publishers run two cycles ahead.
    const bool ends_predictions = plant_.prediction_end_ns < end_ns + plant_.control_window_ns;
    plant_.pairing_end_ns = ends_predictions ? end_ns - 2 * plant_.cycle_ns : end_ns;
    plant_.pairing_start_ns = pairs_steps ? std::max(unpaired_until_ns_, segment_start_ns_) : kNever;
  }

  /// Returns false if a failed step interrupted the segment, whose end its event may then precede.
  bool run_segment(TimeNs end_ns) {
    choose_shortcuts(end_ns);
    plant_.segment_end_ns = end_ns;
    plant_.physics.set_next_switching(injector_.find_next_switching_ns(end_ns + plant_.cycle_ns));
    std::erase_if(deferred_.frames, [&](const DeferredFrames& frames) {
      const bool is_held = plant_.nodes[frames.node].condition.is_paused && !frames.precedes_pause;
      if (frames.publish_ns >= end_ns || is_held) return false;
      StepRunner& runner = node_tasks_[placement_->get_node_workers()[frames.node]].get_runner();
      runner.publish_frames(frames.node, frames.publish_ns, frames.is_regular, frames.envelopes, frames.payloads);
      return true;
    });
    for (NodeTask& task : node_tasks_) task.begin_segment();
    pool_.run_segment();

    bool is_complete = true;
    for (NodeTask& task : node_tasks_) {
      // An interruption can leave steps outstanding on other hosts.
      while (task.wait_for_outside_input()) continue;
      StepRunner& runner = task.get_runner();
      move_elements(runner.get_deferred_outputs().frames, deferred_.frames);
      move_elements(runner.get_deferred_outputs().evidence, deferred_.evidence);
      for (const auto& [node, change] : std::exchange(runner.get_failures(), {})) {
        const std::optional<StepFailure> failure = injector_.add_process_fault(node, change);
        if (failure && options_.on_step_failure) options_.on_step_failure(*failure);
        is_complete = false;
      }
    }
    if (is_complete) segment_start_ns_ = end_ns;
    // Other units may be past the failed step, and the LANs must catch up with them.
    if (!is_complete) unpaired_until_ns_ = std::max(unpaired_until_ns_, end_ns);
    return is_complete;
  }

  /// Follows the messages that are in flight at the end until they arrive or are lost.
  void drain_network() {
    deferred_ = {};
    for (SimulatedNode& node : plant_.nodes) node.timer.stop();
    while (get_control_resolved_ns() < plant_.end_ns + plant_.cycle_ns)
      run_segment(plant_.segment_end_ns + plant_.cycle_ns);
  }

  [[nodiscard]] SimulationResult collect_result() {
    SimulationResult result{
        .duration_ns = plant_.end_ns, .window_count = lan_tasks_.front().get_window_count(), .lags = pacer_.get_lags()};
    result.step_times.resize(get_enum_names(NodeRole{}).size());
    for (const UnitContext& unit : units_) {
      result.predicted_packet_count += unit.predictor.get_predicted_count();
      result.emulated_packet_count += unit.predictor.get_emulated_count();
    }
    const std::chrono::nanoseconds wall_time = std::chrono::steady_clock::now() - start_time_;
    for (int index = 0; index < std::ssize(node_tasks_); ++index) {
      result.worker_busy_pct.push_back(static_cast<int>(100 - 100 * pool_.get_idle_time(index) / wall_time));
      for (std::size_t role = 0; role < result.step_times.size(); ++role) {
        result.step_times[role].merge(node_tasks_[index].get_runner().get_step_times(static_cast<NodeRole>(role)));
      }
    }
    return result;
  }

  const SimulationOptions& options_;
  HostEnvironment environment_;
  std::unique_ptr<NodeExecutor> executor_;
  std::future<void> nodes_started_;
  ReplayLog replay_log_;
  SimulatedPlant plant_;
  DeferredOutputs deferred_;
  EventInjector injector_;
  Pacer pacer_;
  TimeNs control_latency_bound_ns_ = kNever;
  TimeNs callback_interval_ns_ = options_.callback_interval_cycles * plant_.cycle_ns;
  TimeNs callback_time_ns_ = plant_.start_ns + floor_mod(-options_.callback_lead_ns, plant_.cycle_ns);
  TimeNs segment_start_ns_ = plant_.start_ns;
  TimeNs unpaired_until_ns_ = -kNever;
  DisturbanceTracker disturbances_{plant_};
  std::deque<UnitContext> units_;
  std::deque<NodeTask> node_tasks_;
  std::optional<GroupPlacement> placement_;
  std::optional<LoadBalancer> balancer_;
  std::deque<LanTask> lan_tasks_;
  PhysicsTask physics_task_;
  SimulationState state_{
      {plant_, *executor_, injector_, deferred_, replay_log_, unpaired_until_ns_, disturbances_, units_, lan_tasks_}};
  std::set<TimeNs> extra_callback_times_ns_{kNever};
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  WorkerPool pool_;
};

}  // namespace

SimulationResult simulate(const Scenario& scenario, const HostEnvironment& environment,
                          const SimulationOptions& options, HistoryWriter& history) {
  return Simulation(scenario, environment, options, history).run();
}

}  // namespace peerex
