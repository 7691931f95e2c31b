#pragma once

#include <map>

#include "simulator/engine/deferred_outputs.h"
#include "simulator/engine/simulated_plant.h"
#include "simulator/engine/step_failure.h"
#include "simulator/timeline/event_timeline.h"
#include "simulator/timeline/operator_traffic.h"
#include "simulator/timeline/replay_log.h"
#include "simulator/timeline/setpoint_clients.h"
#include "simulator/timeline/trigger_contact.h"

namespace peerex {

/// Applies scripted, generated and unscripted events to the simulated plant. It runs between segments.
class EventInjector {
 public:
  /// Requires that `executor` has started every node once. The references outlive the injector.
  EventInjector(SimulatedPlant& plant, NodeExecutor& executor, DeferredOutputs& deferred, ReplayLog& replay_log,
                const std::vector<bool>& is_event_postponed);

  /// Makes the operators' traffic and the boot counts continue from the units' stored `setpoints`, which may be empty.
  void follow_setpoints(std::span<const Setpoint> setpoints);

  /// See SimulationOptions::poll_failed_node.
  void set_poll_function(std::function<ProcessChange(NodeId)> poll) { poll_failed_node_ = std::move(poll); }
  /// Adds the scenario's event with this index to the timeline and the physics.
  void schedule_event(std::uint32_t event_index);

  /// No event starts or ends before the result, which is at most the end of the run.
  [[nodiscard]] TimeNs get_event_limit_ns() const;
  [[nodiscard]] TimeNs get_next_event_time_ns() const;
  [[nodiscard]] TimeNs find_next_switching_ns(TimeNs limit_ns) const {
    return timeline_.find_next_switching_ns(limit_ns);
  }

  /// Returns the first instant at which a node publishes frames after the latch of a later step that has not run. That
  /// step may fail because of an outside signal, which holds or drops the frames, so a segment must end there.
  [[nodiscard]] TimeNs get_delayed_output_limit_ns() const;

  /// Returns whether a fault can make a node publish control frames off its schedule, from now_ns until the next event.
  [[nodiscard]] bool is_schedule_disturbed(TimeNs now_ns) const { return now_ns <= irregular_until_ns_; }
  /// Returns whether a loss of the time source can have left any clock outside its error.
  [[nodiscard]] bool is_in_holdover(TimeNs now_ns) const { return now_ns <= holdover_end_ns_; }
  [[nodiscard]] bool has_control_babble() const { return has_control_babble_; }

  /// Passes the operators' requests up to time_ns to the gateways, and returns the time of the next one. The gateways'
  /// worker calls it during a segment, so that a request need not stop the plant.
  TimeNs send_operator_requests(TimeNs time_ns);

  /// Applies each event up to time_ns. Requires that the network and every earlier step have reached that time.
  void apply_events(TimeNs time_ns);

  /// Applies the deferred evidence that no event can affect any more.
  void release_evidence();

  /// The earliest time at which a new event affects nothing that has already been computed.
  [[nodiscard]] TimeNs find_injection_time_ns() const;
  TimeNs inject_event(Event event);
  std::vector<Event> end_events(TimeNs end_ns, const std::function<bool(const Event&)>& is_selected);

  /// Turns a step that failed because of an outside signal into a crash or pause event that has the same effect.
  /// Returns nullopt if that event exists already.
  std::optional<StepFailure> add_process_fault(NodeId node, ProcessChange change);
  void add_step_failure(const StepFailure& failure);
  /// Ends the events of processes that have been continued or may be restarted.
  void poll_process_faults();

  [[nodiscard]] std::span<const Event* const> get_active_events() const { return timeline_.get_active_events(); }

  /// Loading also sets the conditions of the nodes and the forecasts.
  template <typename Archive>
  void serialize(Archive& archive);
  /// Follows the loading of the injector, the physics and the nodes. Pauses the nodes that were paused. Adopts the
  /// scenario's events beyond the saved ones, and its earlier ends; throws StateError if one lies in the past.
  void resume_events(const std::vector<bool>& is_event_postponed);

 private:
  struct ProcessFault {
    ProcessChange change;
    std::uint32_t event_index;
  };

  /// Reserves the indices that the scenario and `is_event_postponed` have beyond the timeline's, and schedules them.
  void add_scenario_events(const std::vector<bool>& is_event_postponed);
  /// Returns whether a stop from outside accounts for the node's pause.
  [[nodiscard]] bool has_observed_pause(NodeId node) const;
  void apply_transition(const EventTimeline::Transition& transition, const Event& event);
  void update_node(const EventTimeline::Transition& transition, const Event& event);
  void update_time_source(TimeNs now_ns, const Event& event);
  void resume_node(NodeId node, TimeNs now_ns);
  void update_irregular_time(const Event& event, const EventTimeline::Transition& transition);
  void boot_node(NodeId node);
  ClientRequest send_request(const Event& event, int client_index);
  [[nodiscard]] ProcessFault open_process_fault(const StepFailure& failure);
  /// While events wait for an acknowledgement, the release instant of the next gateway step; otherwise kNever.
  [[nodiscard]] TimeNs get_acknowledgement_limit_ns() const;

  SimulatedPlant& plant_;
  NodeExecutor& executor_;
  std::function<ProcessChange(NodeId)> poll_failed_node_ = [this](NodeId node) {
    return executor_.poll_failed_node(node);
  };
  DeferredOutputs& deferred_;
  ReplayLog& replay_log_;
  EventTimeline timeline_;
  OperatorTraffic operators_;
  SetpointClients clients_;
  /// For the faults that have ended, and for all.
  TimeNs ended_irregular_until_ns_ = -kNever;
  TimeNs irregular_until_ns_ = -kNever;
  TimeNs holdover_end_ns_ = -kNever;
  bool has_control_babble_ = false;
  std::vector<std::uint64_t> boot_counts_;
  std::map<NodeId, ProcessFault> process_faults_;
  std::map<UnitId, TriggerContact> trigger_contacts_;
  /// The pause events that mirror an outside SIGSTOP; the executor must not signal their processes.
  std::set<std::uint32_t> observed_pauses_;
};

}  // namespace peerex
