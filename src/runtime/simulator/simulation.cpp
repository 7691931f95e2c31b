#include "runtime/simulator/simulation.h"

#include <deque>

#include "runtime/simulator/event_injector.h"
#include "runtime/simulator/node_worker.h"
#include "runtime/simulator/pacer.h"
#include "runtime/simulator/worker_pool.h"

namespace peerex {
namespace {

/// Finding the oldest low-priority packet searches every queue, and only memory reuse depends on it.
constexpr std::int64_t kWindowsPerBackgroundSearch = 8;

template <typename Value>
void move_elements(std::vector<Value>& source, std::vector<Value>& destination) {
  destination.insert(destination.end(), std::move_iterator(source.begin()), std::move_iterator(source.end()));
  source.clear();
}

/// Advances plant time in windows. In each, the workers run every step whose inputs are certain, and then the LANs and
/// the physics advance to the first instant at which a remaining step or an event could affect them.
class Simulation : SimulationControl {
 public:
  Simulation(const Scenario& scenario, const HostEnvironment& environment, const SimulationOptions& options,
             HistoryWriter& history)
      : options_(options),
        executor_(options.create_executor(environment, options.assignment)),
        replay_log_(environment.run_directory, scenario),
        plant_(scenario, environment.flows, history, options.initial_setpoints),
        scheduler_(scenario.plant, scenario.seed),
        injector_(plant_, scheduler_, *executor_, deferred_, replay_log_),
        activations_(options.assignment.worker_cpus.size()),
        pool_(options.assignment.worker_cpus) {
    for (int index = 0; index < std::ssize(activations_); ++index)
      workers_.emplace_back(plant_, *executor_, options.assignment, index);
  }

  SimulationResult run() {
    Progress& progress = plant_.progress;
    options_.on_start(*this);
    Pacer pacer(options_.speed);
    for (TimeNs next_cycle_ns = progress.network_ns; get_completed_time_ns() < plant_.end_ns;) {
      if (progress.network_ns >= next_cycle_ns) {
        next_cycle_ns += plant_.cycle_ns;
        pacer.wait_until(progress.network_ns);
        injector_.poll_process_faults();
        options_.on_cycle(*this);
      }
      injector_.apply_events(get_completed_time_ns());
      run_nodes();
      advance_network(std::clamp(std::min(scheduler_.get_outlook().release_ns, progress.event_limit_ns),
                                 progress.network_ns, progress.network_ns + plant_.cycle_ns));
    }
    // Messages that are in flight at the end are followed until they arrive or are lost.
    for (run_nodes(); progress.control_resolved_ns < plant_.end_ns + plant_.cycle_ns; run_nodes()) {
      advance_network(progress.network_ns + plant_.cycle_ns);
    }
    options_.on_finish(*this);
    replay_log_.finish(plant_.end_ns);
    return {plant_.end_ns, window_count_, merge_step_times(), pacer.get_lags()};
  }

 private:
  [[nodiscard]] TimeNs get_time_ns() const override { return plant_.progress.network_ns; }
  [[nodiscard]] Lan& get_lan(LanId lan) override { return plant_.lans[lan]; }
  [[nodiscard]] StationPhysics& get_physics() override { return plant_.physics.get_physics(); }
  [[nodiscard]] std::span<const Event> get_past_faults() const override { return injector_.get_past_faults(); }
  TimeNs inject_event(Event event) override { return injector_.inject_event(std::move(event)); }

  void request_stop() override {
    plant_.end_ns =
        std::min(plant_.end_ns, (ceil_div(injector_.find_injection_time_ns(), plant_.cycle_ns) + 1) * plant_.cycle_ns);
  }

  /// Everything before the result has been simulated.
  [[nodiscard]] TimeNs get_completed_time_ns() const {
    return std::min(plant_.progress.network_ns, scheduler_.get_outlook().latch_ns);
  }

  void run_nodes() {
    plant_.progress.event_limit_ns = injector_.get_event_limit_ns();
    for (std::vector<Activation>& activations : activations_) activations.clear();
    scheduler_.select_steps(plant_.progress, plant_.physics, options_.assignment.node_workers, activations_);
    pool_.run_task([this](int index) {
      workers_[index].receive_window(window_);
      workers_[index].run_steps(activations_[index]);
    });
    for (NodeWorker& worker : workers_) {
      NodeWorker::Outputs& outputs = worker.get_outputs();
      for (const DeferredFrames& frames : outputs.deferred_frames) {
        if (plant_.nodes[frames.node].condition.output_delay_ns > 0)
          scheduler_.add_late_publication(frames.node, frames.publish_ns);
      }
      move_elements(outputs.deferred_frames, deferred_.frames);
      move_elements(outputs.deferred_evidence, deferred_.evidence);
      for (const auto& [activation, change] : outputs.failures) injector_.add_process_fault(activation, change);
      outputs.failures.clear();
    }
    injector_.release_evidence();
    plant_.progress.event_limit_ns = injector_.get_event_limit_ns();
  }

  void advance_network(TimeNs limit_ns) {
    Progress& progress = plant_.progress;
    std::erase_if(deferred_.frames, [&](const DeferredFrames& frames) {
      if (frames.publish_ns >= std::min(limit_ns, progress.event_limit_ns) ||
          plant_.nodes[frames.node].condition.is_paused)
        return false;
      workers_[options_.assignment.node_workers[frames.node]].publish_frames(frames.node, frames.publish_ns,
                                                                             frames.envelopes, frames.payloads);
      return true;
    });
    window_.publications.clear();
    for (NodeWorker& worker : workers_) move_elements(worker.get_outputs().publications, window_.publications);

    progress.network_ns = limit_ns;
    pool_.run_task([this](int index) {
      for (std::size_t task = index; task <= kLanCount; task += workers_.size()) {
        task < kLanCount ? advance_lan(task) : advance_physics();
      }
    });
    progress.control_resolved_ns = std::min(window_.lans[0].oldest_control_ns, window_.lans[1].oldest_control_ns);
    ++window_count_;
  }

  void advance_lan(LanId id) {
    Lan& lan = plant_.lans[id];
    LanOutput& output = window_.lans[id];
    const TimeNs limit_ns = plant_.progress.network_ns;
    for (const Publication& publication : window_.publications) {
      if (publication.lans >> id & 1) lan.send(*publication.packet);
    }
    output.deliveries.clear();
    lan.advance(limit_ns, output.deliveries);
    output.oldest_control_ns = std::min(limit_ns, lan.find_oldest_publish_time(TrafficClass::kControl));
    if (window_count_ % kWindowsPerBackgroundSearch != 0) return;
    output.oldest_background_ns = limit_ns;
    for (std::size_t index = 1; index < kTrafficClassCount; ++index) {
      output.oldest_background_ns =
          std::min(output.oldest_background_ns, lan.find_oldest_publish_time(static_cast<TrafficClass>(index)));
    }
  }

  void advance_physics() {
    const Progress& progress = plant_.progress;
    const TimeNs fired_ns = std::min(scheduler_.get_outlook().firing_ns, progress.event_limit_ns);
    while (plant_.physics.can_step(progress.network_ns, fired_ns)) plant_.physics.step(plant_.end_ns);
  }

  [[nodiscard]] std::vector<DurationHistogram> merge_step_times() const {
    std::vector<DurationHistogram> step_times(get_enum_names(NodeRole{}).size());
    for (const NodeWorker& worker : workers_) {
      for (std::size_t role = 0; role < step_times.size(); ++role)
        step_times[role].merge(worker.get_step_times(static_cast<NodeRole>(role)));
    }
    return step_times;
  }

  const SimulationOptions& options_;
  std::unique_ptr<NodeExecutor> executor_;
  ReplayLog replay_log_;
  SimulatedPlant plant_;
  StepScheduler scheduler_;
  DeferredOutputs deferred_;
  EventInjector injector_;
  NetworkWindow window_;
  std::int64_t window_count_ = 0;
  std::vector<std::vector<Activation>> activations_;
  std::deque<NodeWorker> workers_;
  WorkerPool pool_;
};

}  // namespace

SimulationResult simulate(const Scenario& scenario, const HostEnvironment& environment,
                          const SimulationOptions& options, HistoryWriter& history) {
  return Simulation(scenario, environment, options, history).run();
}

}  // namespace peerex
