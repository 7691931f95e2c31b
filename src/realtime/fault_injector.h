#pragma once

#include "realtime/realtime_hosts.h"
#include "realtime/run_recorder.h"
#include "simulator/timeline/node_condition.h"
#include "simulator/timeline/operator_traffic.h"
#include "simulator/timeline/setpoint_clients.h"

namespace peerex {

/// Sends the scenario's signals and client requests, and logs every event, the unscripted ones too.
class FaultInjector final : public HostObserver {
 public:
  /// Starts the nodes, the LANs and the physics. The arguments outlive the injector.
  FaultInjector(const RealtimeContext& context, RealtimeHosts& hosts, HistoryWriter& history, EventLog& log,
                RunRecorder& recorder);

  /// kNever if nothing more is due within the run.
  [[nodiscard]] TimeNs get_next_time_ns() const;
  void apply_events(TimeNs time_ns);

  /// False while a crash, a pause or the loss of its host keeps the process from reporting.
  [[nodiscard]] bool is_running(ProcessIndex process) const;

  void handle_report(HostId host, const ProcessReport& report) override;
  void handle_host_loss(NodeId node, TimeNs silence_ns) override;
  void handle_host_return(NodeId node, bool has_restarted) override;

 private:
  struct Process {
    bool is_crashed = false;
    bool is_paused = false;
    std::uint64_t boot_count = 0;
    ChildState state = ChildState::kRunning;
    /// The events that represent a signal from outside, and when it was noticed.
    std::vector<std::size_t> unscripted_events;
    TimeNs noticed_ns = 0;
    /// The isolate event that represents the silence of its host.
    std::optional<std::size_t> host_loss_event;
    TimeNs host_loss_ns = 0;
  };

  /// Before the clock runs, the start of the run.
  [[nodiscard]] TimeNs get_time_ns() const;
  void apply_transition(const EventTimeline::Transition& transition, const Event& event);
  void update_node(const EventTimeline::Transition& transition, const Event& event);
  void start_process(ProcessIndex process);
  ClientRequest send_request(Event event, int client_index);
  void handle_reply(const ClientReply& reply);
  void start_unscripted_fault(ProcessIndex process, EventType node_event_type, TimeNs start_ns,
                              std::string_view cause = {});
  void end_unscripted_fault(ProcessIndex process, TimeNs end_ns);

  const RealtimeContext& context_;
  RealtimeHosts& hosts_;
  EventLog& log_;
  RunRecorder& recorder_;
  EventTimeline timeline_;
  OperatorTraffic operators_;
  SetpointClients clients_;
  PlantSocket socket_;
  std::vector<Process> processes_;
  std::multimap<std::string, std::size_t> waiting_events_;
};

}  // namespace peerex
