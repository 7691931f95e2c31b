#include "realtime/fault_injector.h"

#include "simulator/timeline/incarnation.h"

namespace peerex {
namespace {

using enum ProcessCommand::Action;

/// Processes apply events up to a cycle ahead, so one that follows an acknowledgement starts no sooner than this.
constexpr Cycle kReleaseLeadCycleCount = 2;

bool is_sent_as_signal(EventType type) { return type == EventType::kCrash || type == EventType::kPause; }

}  // namespace

FaultInjector::FaultInjector(const RealtimeContext& context, RealtimeHosts& hosts, HistoryWriter& history,
                             EventLog& log, RunRecorder& recorder)
    : context_(context),
      hosts_(hosts),
      log_(log),
      recorder_(recorder),
      operators_(context.scenario),
      clients_(context.scenario, history),
      socket_(context.ports),
      processes_(context.processes.get_child_count()) {
  for (const Event& event : context.scenario.events) {
    const std::size_t event_index = timeline_.add_event(event);
    if (!event.after_acknowledgement.empty()) waiting_events_.emplace(event.after_acknowledgement, event_index);
  }
  for (ProcessIndex process = 0; process <= context.processes.get_physics_process(); ++process) start_process(process);
}

TimeNs FaultInjector::get_time_ns() const {
  return context_.clock.is_started() ? context_.clock.get_time_ns() : context_.start_ns;
}

TimeNs FaultInjector::get_next_time_ns() const {
  const TimeNs time_ns = std::min(timeline_.get_next_time_ns(), operators_.get_next_time_ns());
  return time_ns < context_.scenario.duration_ns ? time_ns : kNever;
}

bool FaultInjector::is_running(ProcessIndex process) const {
  const Process& entry = processes_[process];
  return !entry.is_crashed && !entry.is_paused && entry.unscripted_events.empty() && !entry.host_loss_event;
}

void FaultInjector::apply_events(TimeNs time_ns) {
  while (get_next_time_ns() <= time_ns) {
    apply_next_event(timeline_, operators_, std::bind_front(&FaultInjector::apply_transition, this),
                     std::bind_front(&FaultInjector::send_request, this));
  }
}

void FaultInjector::apply_transition(const EventTimeline::Transition& transition, const Event& event) {
  const TimeNs time_ns = is_sent_as_signal(event.type) ? get_time_ns() : transition.time_ns;
  if (transition.is_start) {
    log_.start_event(transition.event_index, event, time_ns);
  } else {
    log_.end_event(transition.event_index, time_ns);
  }
  if (is_sent_as_signal(event.type)) update_node(transition, event);
  if (event.type == EventType::kSetpoint) {
    const auto client_index = static_cast<int>(transition.event_index % context_.scenario.plant.layout.gateway_count);
    operators_.add_foreign_request(event, send_request(event, client_index));
  }
}

void FaultInjector::update_node(const EventTimeline::Transition& transition, const Event& event) {
  const NodeId node = event.target;
  const NodeCondition condition = get_node_condition(node, timeline_.get_active_events());
  const bool was_crashed = std::exchange(processes_[node].is_crashed, condition.is_crashed);
  const bool was_paused = std::exchange(processes_[node].is_paused, condition.is_paused);
  if (event.type == EventType::kCrash && transition.is_start) {
    // A fault that is late enough to be outside the history must not change the files that the checker reads.
    hosts_.execute_command(
        {kKill, node, get_time_ns() < context_.scenario.duration_ns ? event.disk : DiskState::kKept});
  } else if (was_crashed && !condition.is_crashed) {
    start_process(node);
  } else if (was_paused != condition.is_paused) {
    hosts_.execute_command({condition.is_paused ? kPause : kResume, node});
  }
}

void FaultInjector::start_process(ProcessIndex process) {
  Process& entry = processes_[process];
  hosts_.execute_command({.action = kStart,
                          .process = process,
                          .incarnation = make_incarnation(context_.scenario, process, entry.boot_count++)});
  if (entry.is_paused) hosts_.execute_command({kPause, process});
}

ClientRequest FaultInjector::send_request(Event event, int client_index) {
  event.start_ns = std::max(get_time_ns(), event.start_ns);
  const RequestRow row = clients_.send_request(event, client_index, std::bind_front(&FaultInjector::is_running, this));
  const Timed<ClientRequest> request{event.start_ns, row.request};
  ByteStreamWriter(socket_.add_item({context_.processes.get_launcher_process(), row.gateway}, sizeof request))
      .write_value(request);
  socket_.send_datagrams();
  return row.request;
}

void FaultInjector::handle_reply(const ClientReply& reply) {
  operators_.add_reply(reply, get_time_ns());
  const std::optional<std::string> request_id = clients_.handle_reply(reply);
  if (!request_id) return;
  const TimeNs now_ns = get_time_ns();
  // The timeline releases the events in the order in which they were added.
  const TimeNs min_time_ns = now_ns + kReleaseLeadCycleCount * context_.cycle_ns;
  timeline_.handle_acknowledgement(*request_id, now_ns, min_time_ns, [&](Event& event) {
    const std::size_t event_index = waiting_events_.extract(waiting_events_.lower_bound(*request_id)).mapped();
    if (!is_sent_as_signal(event.type) && event.type != EventType::kSetpoint) {
      event.start_ns = std::max(event.start_ns, min_time_ns);
    }
    hosts_.release_event({event_index, event.start_ns});
  });
}

void FaultInjector::handle_report(HostId host, const ProcessReport& report) {
  const ProcessIndex process = report.process;
  Process& entry = processes_.at(process);
  visit_evidence_records(report.records, [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, StepRecord>) {
      if (record.wake_ns > entry.noticed_ns) end_unscripted_fault(process, record.wake_ns);
    } else if constexpr (std::is_same_v<Record, StepEvidence::Notification>) {
      if (const auto* const reply = std::get_if<ClientReply>(&record)) handle_reply(*reply);
    }
  });
  recorder_.add_report(host, report);

  if (process >= context_.processes.get_physics_process()) return;
  if (std::exchange(entry.state, report.state) == report.state) return;
  const bool is_node = context_.processes.is_node(process);
  if (report.state == ChildState::kKilled || report.state == ChildState::kStopped) {
    start_unscripted_fault(process, report.state == ChildState::kKilled ? EventType::kCrash : EventType::kPause,
                           is_node && is_running(process) ? log_.get_last_release_ns(process) : get_time_ns(),
                           report.cause);
  } else if (!is_node) {
    end_unscripted_fault(process, get_time_ns());
  }
}

void FaultInjector::start_unscripted_fault(ProcessIndex process, EventType node_event_type, TimeNs start_ns,
                                           std::string_view cause) {
  end_unscripted_fault(process, start_ns);
  Process& entry = processes_[process];
  entry.noticed_ns = get_time_ns();
  const auto start_event = [&](EventType type, std::uint16_t target, LanId lan) {
    entry.unscripted_events.push_back(log_.start_unscripted_event(
        {.type = type, .start_ns = start_ns, .target = target, .lan = lan, .cause = std::string(cause)}));
  };
  if (context_.processes.is_node(process)) return start_event(node_event_type, process, 0);
  const PlantConfig& plant = context_.scenario.plant;
  const LanId lan = context_.processes.get_lan(process);
  for (std::size_t device = plant.layout.get_node_count(); device < plant.topology[lan].devices.size(); ++device) {
    start_event(EventType::kSwitchReboot, device, lan);
  }
}

void FaultInjector::end_unscripted_fault(ProcessIndex process, TimeNs end_ns) {
  for (const std::size_t event_index : processes_[process].unscripted_events) log_.end_event(event_index, end_ns);
  processes_[process].unscripted_events.clear();
}

void FaultInjector::handle_host_loss(NodeId node, TimeNs silence_ns) {
  Process& entry = processes_[node];
  entry.host_loss_ns = is_running(node) ? log_.get_last_release_ns(node) - context_.cycle_ns
                                        : get_time_ns() - context_.clock.to_plant_duration(silence_ns);
  entry.host_loss_event =
      log_.start_unscripted_event({.type = EventType::kIsolate, .start_ns = entry.host_loss_ns, .target = node});
}

void FaultInjector::handle_host_return(NodeId node, bool has_restarted) {
  Process& entry = processes_[node];
  if (const auto event_index = std::exchange(entry.host_loss_event, {})) log_.end_event(*event_index, get_time_ns());
  if (!has_restarted) return;
  if (context_.clock.is_started()) start_unscripted_fault(node, EventType::kCrash, entry.host_loss_ns);
  if (!entry.is_crashed) start_process(node);
}

}  // namespace peerex
