#include "simulator/engine/event_injector.h"

#include "plugin/failure_log.h"
#include "simulator/timeline/incarnation.h"

namespace peerex {
namespace {

/// The backlog of a paused gateway's sockets. Further requests get no reply.
constexpr std::size_t kMaxQueuedClientRequests = 4096;

/// Returns whether the event voids the premises of the scheduled delay bound.
bool disturbs_schedule(const Event& event, NodeId first_service_node) {
  const bool is_mistiming = event.type == EventType::kClockError || event.type == EventType::kSlow;
  return (is_mistiming && event.target < first_service_node) || event.type == EventType::kBabble ||
         event.type == EventType::kGrandmasterLoss ||
         (event.type == EventType::kLinkNoise && event.duplicate_ratio > 0);
}

bool affects_lans(EventType type) {
  using enum EventType;
  return type == kCrash || type == kIsolate || type == kBabble || type == kLinkDown || type == kLinkNoise ||
         type == kSwitchReboot;
}

}  // namespace

EventInjector::EventInjector(SimulatedPlant& plant, NodeExecutor& executor, DeferredOutputs& deferred,
                             ReplayLog& replay_log, const std::vector<bool>& is_event_postponed)
    : plant_(plant),
      executor_(executor),
      deferred_(deferred),
      replay_log_(replay_log),
      operators_(plant.scenario),
      clients_(plant.scenario, plant.history),
      boot_counts_(plant.nodes.size(), 1) {
  add_scenario_events(is_event_postponed);
  for (SimulatedNode& node : plant.nodes) node.timer.start(plant.start_ns);
}

void EventInjector::add_scenario_events(const std::vector<bool>& is_event_postponed) {
  while (timeline_.get_event_count() < std::max(plant_.scenario.events.size(), is_event_postponed.size())) {
    const std::uint32_t index = timeline_.reserve_index();
    if (index >= is_event_postponed.size() || !is_event_postponed[index]) schedule_event(index);
  }
}

bool EventInjector::has_observed_pause(NodeId node) const {
  return std::ranges::any_of(observed_pauses_,
                             [&](std::uint32_t index) { return timeline_.get_events().at(index).target == node; });
}

void EventInjector::schedule_event(std::uint32_t event_index) {
  const Event& event = plant_.scenario.events[event_index];
  timeline_.set_event(event_index, event);
  if (event.after_acknowledgement.empty()) plant_.physics.get_physics().schedule_event(event);
}

TimeNs EventInjector::get_event_limit_ns() const {
  return std::min({timeline_.get_next_time_ns(), plant_.end_ns, get_acknowledgement_limit_ns()});
}

TimeNs EventInjector::get_delayed_output_limit_ns() const {
  TimeNs limit_ns = kNever;
  for (const DeferredFrames& frames : deferred_.frames) {
    if (frames.is_delayed && frames.publish_ns > plant_.nodes[frames.node].timer.get_latch_ns())
      limit_ns = std::min(limit_ns, frames.publish_ns);
  }
  for (const Event* event : timeline_.get_active_events()) {
    if (event->type != EventType::kSlow) continue;
    const SimulatedNode& node = plant_.nodes[event->target];
    const TimeNs delay_ns = node.condition.output_delay_ns;
    const bool precedes_next_latch =
        node.timer.is_periodic() && node.timer.get_execution_ns() + delay_ns < plant_.cycle_ns;
    if (!node.timer.is_stopped() && delay_ns > 0 && !precedes_next_latch)
      limit_ns = std::min(limit_ns, node.timer.get_release_ns() + delay_ns);
  }
  return limit_ns;
}

TimeNs EventInjector::get_next_event_time_ns() const {
  return std::min({timeline_.get_next_time_ns(), operators_.get_next_time_ns(), plant_.end_ns});
}

TimeNs EventInjector::get_acknowledgement_limit_ns() const {
  const Layout& layout = plant_.scenario.plant.layout;
  TimeNs limit_ns = kNever;
  const bool is_waiting =
      timeline_.is_waiting_for_acknowledgement() || operators_.is_awaiting_reply(plant_.segment_end_ns);
  for (int index = 0; is_waiting && index < layout.gateway_count; ++index) {
    limit_ns =
        std::min(limit_ns, plant_.nodes[layout.get_node(NodeRole::kGateway, kNoUnit, index)].timer.get_release_ns());
  }
  return limit_ns;
}

TimeNs EventInjector::send_operator_requests(TimeNs time_ns) {
  while (operators_.get_next_time_ns() <= time_ns) {
    if (const auto request = operators_.generate_request()) send_request(request->event, request->client_index);
  }
  return operators_.get_next_time_ns();
}

void EventInjector::apply_events(TimeNs time_ns) {
  while (get_next_event_time_ns() <= std::min(time_ns, plant_.end_ns - 1)) {
    apply_next_event(timeline_, operators_, std::bind_front(&EventInjector::apply_transition, this),
                     std::bind_front(&EventInjector::send_request, this));
  }
}

void EventInjector::apply_transition(const EventTimeline::Transition& transition, const Event& event) {
  plant_.history.append(0, std::max<TimeNs>(transition.time_ns, 0),
                        EventRow{transition.event_index, transition.is_start});

  if (is_grid_event(event.type)) plant_.physics.add_switching(transition.time_ns);
  if (affects_node_condition(event.type)) update_node(transition, event);
  if (affects_lans(event.type)) {
    for (Lan& lan : plant_.lans) lan.set_active_events(timeline_.get_active_events());
    for (ControlForecast& forecast : plant_.forecasts) forecast.set_active_events(timeline_.get_active_events());
  }
  const auto disconnects_target = [&](const Event* active) {
    return active->target == event.target && (active->type == EventType::kCrash || active->type == EventType::kIsolate);
  };
  if (disconnects_target(&event) && plant_.nodes[event.target].unit != kNoUnit) {
    plant_.trackers[plant_.nodes[event.target].unit].set_disconnected(
        event.target, std::ranges::any_of(timeline_.get_active_events(), disconnects_target), transition.time_ns);
  }
  if (event.type == EventType::kGrandmasterLoss) update_time_source(transition.time_ns, event);
  if (disturbs_schedule(event, plant_.first_service_node)) update_irregular_time(event, transition);
  if (event.type == EventType::kSetpoint) {
    const auto client_index = static_cast<int>(transition.event_index % plant_.scenario.plant.layout.gateway_count);
    operators_.add_foreign_request(event, send_request(event, client_index));
  }
  if (event.type == EventType::kTriggerRecord) {
    trigger_contacts_[event.target].close_contact(transition.time_ns, plant_.cycle_ns);
    for (SimulatedNode& node : plant_.nodes)
      node.manual_trigger |= node.unit == event.target && node.condition.is_running();
  }
}

void EventInjector::update_node(const EventTimeline::Transition& transition, const Event& event) {
  const NodeId id = event.target;
  const TimeNs now_ns = transition.time_ns;
  SimulatedNode& node = plant_.nodes[id];
  const NodeCondition previous = std::exchange(node.condition, get_node_condition(id, timeline_.get_active_events()));
  const NodeCondition& condition = node.condition;
  const auto is_own = [id](const auto& output) { return output.node == id; };
  const bool is_observed_pause = transition.is_start ? observed_pauses_.contains(transition.event_index)
                                                     : observed_pauses_.erase(transition.event_index) > 0;

  if (event.type == EventType::kCrash && transition.is_start) {
    if (event.disk != DiskState::kKept && plant_.on_disk_loss) plant_.on_disk_loss(id);
    executor_.crash_node(id, now_ns, event.disk);
    std::erase_if(deferred_.evidence, is_own);
    std::erase_if(deferred_.frames, is_own);
    node.client_requests.clear();
    node.manual_trigger = false;
  } else if (previous.is_crashed && !condition.is_crashed) {
    node.inbox.discard_before(now_ns);
    boot_node(id);
    if (condition.is_paused && !process_faults_.contains(id) && !has_observed_pause(id)) executor_.set_paused(id, true);
  } else if (previous.is_paused != condition.is_paused && !condition.is_crashed && !is_observed_pause) {
    executor_.set_paused(id, condition.is_paused);
  }
  if (event.type == EventType::kClockError) node.timer.set_clock_fault(condition.clock_error, now_ns);
  if (event.type == EventType::kSensorFault) node.transducer.set_fault(condition.sensor_fault, now_ns);

  if (node.unit != kNoUnit) plant_.trackers[node.unit].set_babbling(id, condition.is_babbling);

  // The frames before and after the change can be closer than a period.
  const auto is_mistimed = [](const NodeCondition& state) {
    return state.output_delay_ns > 0 || state.clock_error != nullptr;
  };
  if (is_mistimed(previous) || is_mistimed(condition) || now_ns < node.regular_start_ns)
    node.suspend_predictions(now_ns + previous.output_delay_ns, plant_.cycle_ns);

  node.has_fault = condition.has_fault;
  node.inbox.copy_payloads();
  if (!condition.is_running()) {
    node.timer.stop();
    for (DeferredFrames& frames : deferred_.frames)
      frames.precedes_pause |=
          is_own(frames) && previous.is_running() && frames.is_delayed && frames.publish_ns == now_ns;
    // A bridge that is paused between choosing and firing has not armed its gate timer.
    for (StepEvidence& evidence : deferred_.evidence) {
      if (is_own(evidence) && std::exchange(evidence.firing, std::nullopt)) node.is_firing_cancelled = true;
    }
  } else if (!previous.is_running()) {
    node.manual_trigger |= !previous.is_crashed && trigger_contacts_[node.unit].is_closed(now_ns);
    resume_node(id, now_ns);
  }
}

void EventInjector::update_time_source(TimeNs now_ns, const Event& event) {
  const Event* const active_loss = find_grandmaster_loss(timeline_.get_active_events());
  holdover_end_ns_ = active_loss == nullptr ? now_ns : kNever;
  for (SimulatedNode& node : plant_.nodes) {
    const TimeNs synchronised_ns = node.timer.change_time_source(now_ns, event, active_loss);
    holdover_end_ns_ = std::max(holdover_end_ns_, synchronised_ns + 2 * plant_.cycle_ns);
    node.inbox.copy_payloads();
  }
  if (active_loss == nullptr) ended_irregular_until_ns_ = std::max(ended_irregular_until_ns_, holdover_end_ns_);
}

void EventInjector::resume_node(NodeId node, TimeNs now_ns) {
  NodeTimer& timer = plant_.nodes[node].timer;
  timer.start(now_ns);
  // Outputs are time-triggered. A step that has overrun its release instant takes the next one, in place of a new step.
  bool has_overrun = false;
  for (DeferredFrames& frames : deferred_.frames) {
    if (frames.node != node || frames.publish_ns >= now_ns) continue;
    frames.publish_ns = timer.get_release_ns();
    // One step's frames are on the schedule again, unless they have a slot that is not in every cycle.
    frames.is_regular = !has_overrun && plant_.nodes[node].timer.is_control_slot();
    if (!frames.is_regular) {
      ended_irregular_until_ns_ = std::max(ended_irregular_until_ns_, frames.publish_ns);
      plant_.nodes[node].suspend_predictions(frames.publish_ns, plant_.cycle_ns);
    }
    has_overrun = true;
  }
  irregular_until_ns_ = std::max(irregular_until_ns_, ended_irregular_until_ns_);
  if (has_overrun) timer.advance();
}

void EventInjector::update_irregular_time(const Event& event, const EventTimeline::Transition& transition) {
  // Delayed frames leave within their delay, and a timer returns to its schedule within two cycles. From then on the
  // LANs know of the disturbance.
  const TimeNs end_ns = transition.time_ns + from_us(event.delay_us) + 2 * plant_.cycle_ns;
  irregular_until_ns_ = ended_irregular_until_ns_ = std::max(ended_irregular_until_ns_, end_ns);
  has_control_babble_ = false;
  for (const Event* active : timeline_.get_active_events()) {
    if (disturbs_schedule(*active, plant_.first_service_node)) irregular_until_ns_ = kNever;
    has_control_babble_ |= active->type == EventType::kBabble && active->traffic_class == TrafficClass::kControl;
  }
}

void EventInjector::follow_setpoints(std::span<const Setpoint> setpoints) {
  for (UnitId unit = 0; const Setpoint& setpoint : setpoints) operators_.follow_setpoint(unit++, setpoint);
  std::ranges::fill(boot_counts_, get_first_boot_count(setpoints) + 1);
}

void EventInjector::boot_node(NodeId node) {
  executor_.start_node(node, make_incarnation(plant_.scenario, node, boot_counts_[node]++));
}

ClientRequest EventInjector::send_request(const Event& event, int client_index) {
  const RequestRow row = clients_.send_request(event, client_index,
                                               [&](NodeId node) { return plant_.nodes[node].condition.is_running(); });
  SimulatedNode& gateway = plant_.nodes[row.gateway];
  if (!gateway.condition.is_crashed && gateway.client_requests.size() < kMaxQueuedClientRequests) {
    if (gateway.client_requests.empty()) gateway.first_request_ns = event.start_ns;
    gateway.client_requests.push_back(row.request);
  }
  return row.request;
}

void EventInjector::release_evidence() {
  // At one instant gateways come first, because their acknowledgements can start events at that instant.
  std::ranges::sort(deferred_.evidence, {},
                    [](const StepEvidence& step) { return std::pair(-step.release_ns, step.node); });
  for (; !deferred_.evidence.empty(); deferred_.evidence.pop_back()) {
    const StepEvidence& evidence = deferred_.evidence.back();
    if (evidence.release_ns >= get_event_limit_ns()) return;
    plant_.apply_rows(evidence.get_rows());
    for (const StepEvidence::Notification& notification : evidence.notifications) {
      const auto* reply = std::get_if<ClientReply>(&notification);
      if (reply != nullptr) operators_.add_reply(*reply, evidence.release_ns);
      const std::optional<std::string> request_id = reply ? clients_.handle_reply(*reply) : std::nullopt;
      if (!request_id) continue;
      const TimeNs min_grid_time_ns = plant_.physics.get_earliest_event_time_ns(evidence.release_ns);
      timeline_.handle_acknowledgement(*request_id, evidence.release_ns, min_grid_time_ns, [&](const Event& event) {
        if (is_grid_event(event.type)) plant_.physics.get_physics().schedule_event(event);
      });
    }
  }
}

TimeNs EventInjector::find_injection_time_ns() const {
  // A step that latched before the end of the segment releases its outputs within a cycle.
  const TimeNs time_ns =
      std::max({plant_.segment_end_ns + plant_.cycle_ns, plant_.physics.get_next_step_time_ns(), TimeNs{0}});
  return ceil_div(time_ns, kMicrosecond) * kMicrosecond;
}

TimeNs EventInjector::inject_event(Event event) {
  event.after_acknowledgement.clear();
  // A request affects only steps that latch after it, so it need not wait for outstanding outputs or the physics.
  const bool is_request = event.type == EventType::kSetpoint;
  event.start_ns = std::max(event.start_ns, is_request ? plant_.segment_end_ns : find_injection_time_ns());
  plant_.physics.get_physics().schedule_event(event);
  timeline_.add_event(event);
  replay_log_.append_event(event);
  return event.start_ns;
}

std::vector<Event> EventInjector::end_events(TimeNs end_ns, const std::function<bool(const Event&)>& is_selected) {
  std::vector<Event> ended_events;
  std::map<std::uint32_t, TimeNs> durations_ns;
  const auto waits_for_host = [this](std::uint32_t event_index, NodeId node) {
    const auto fault = process_faults_.find(node);
    return fault != process_faults_.end() && fault->second.event_index == event_index &&
           poll_failed_node_(node) == ProcessChange::kHostFailed;
  };
  for (const auto& [event_index, event] : timeline_.get_events()) {
    const bool has_started = event.after_acknowledgement.empty() && event.start_ns < plant_.segment_end_ns;
    const bool ends_later = event.duration_ns > end_ns - event.start_ns;
    if (!has_started || !ends_later || observed_pauses_.contains(event_index)) continue;
    if (waits_for_host(event_index, event.target) || !is_selected(event)) continue;
    plant_.physics.get_physics().end_event(event, end_ns);
    timeline_.end_event(event_index, end_ns);
    durations_ns[event_index] = event.duration_ns;
    ended_events.push_back(event);
  }
  std::erase_if(process_faults_, [&](const auto& entry) { return durations_ns.contains(entry.second.event_index); });
  replay_log_.set_durations(durations_ns);
  return ended_events;
}

std::optional<StepFailure> EventInjector::add_process_fault(NodeId node, ProcessChange change) {
  // A pause must precede the latch to prevent the step. A crash at the release instant discards the step, and the LANs,
  // in which it discards the frames in the node's ports, have not passed that instant.
  NodeTimer& timer = plant_.nodes[node].timer;
  const TimeNs start_ns = change == ProcessChange::kKilled ? timer.get_release_ns() : timer.get_latch_ns();
  timer.stop();
  plant_.nodes[node].inbox.copy_payloads();
  // A replay runs the step in which a plug-in failed, and already has the crash that follows it.
  const auto is_this_crash = [&](const auto& entry) {
    const Event& event = entry.second;
    return event.type == EventType::kCrash && event.target == node && event.start_ns == start_ns &&
           !event.cause.empty();
  };
  StepFailure failure{node, change, start_ns,
                      take_plugin_failure(plant_.scenario.plant.layout.get_node_name(node)).cause};
  if (change == ProcessChange::kKilled && std::ranges::any_of(timeline_.get_events(), is_this_crash))
    return std::nullopt;
  add_step_failure(failure);
  return failure;
}

void EventInjector::add_step_failure(const StepFailure& failure) {
  process_faults_.insert_or_assign(failure.node, open_process_fault(failure));
}

void EventInjector::poll_process_faults() {
  for (auto& [node, fault] : process_faults_) {
    // A crash event has ended the stopped process, and with it the pause.
    const bool is_replaced = fault.change == ProcessChange::kStopped && plant_.nodes[node].condition.is_crashed;
    ProcessChange change = is_replaced ? ProcessChange::kContinued : poll_failed_node_(node);
    if (change == ProcessChange::kHostFailed) change = ProcessChange::kKilled;
    const TimeNs start_ns = timeline_.get_events().at(fault.event_index).start_ns;
    if (change == fault.change || start_ns >= plant_.segment_end_ns) continue;
    const TimeNs end_ns = find_injection_time_ns();
    timeline_.end_event(fault.event_index, end_ns);
    replay_log_.set_durations({{fault.event_index, end_ns - start_ns}});
    fault = change == ProcessChange::kContinued ? ProcessFault{change} : open_process_fault({node, change, end_ns});
  }
  std::erase_if(process_faults_, [](const auto& entry) { return entry.second.change == ProcessChange::kContinued; });
}

EventInjector::ProcessFault EventInjector::open_process_fault(const StepFailure& failure) {
  const Event event{.type = failure.change == ProcessChange::kKilled ? EventType::kCrash : EventType::kPause,
                    .start_ns = failure.start_ns,
                    .target = failure.node,
                    .cause = failure.cause};
  const std::uint32_t event_index = timeline_.add_event(event);
  if (event.type == EventType::kPause) observed_pauses_.insert(event_index);
  replay_log_.append_event(event);
  return {failure.change, event_index};
}

}  // namespace peerex
