#include "operator/service/simulator_service.h"

#include <fmt/format.h>

#include "config/names.h"
#include "config/schedule.h"
#include "core/error.h"
#include "operator/plant/exit_report.h"
#include "operator/plant/fault_request.h"
#include "operator/service/fault_reports.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxConnectionCount = 128;
constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::chrono::milliseconds kTelemetryInterval{500};
/// The period of status messages and heartbeats; a shorter sample would misstate their load.
constexpr TimeNs kMinTelemetryIntervalNs = 50 * kMillisecond;
/// An archive accepts the trigger of a lone sensor or controller well within this time.
constexpr Cycle kTriggerTimeoutCycleCount = 300;

struct RequestExpired : InputError {
  RequestExpired() : InputError("the request expired before the simulator read it; nothing was changed") {}
};

void send_error(int socket, std::string_view message) {
  send_control_packet(socket, format_json({{"error", message}}));
}

}  // namespace

SimulatorService::SimulatorService(const Scenario& scenario, const ConnectionSource& accept_connection,
                                   TriggerJournal& triggers, AuditService& audit, CascadeMember* cascade)
    : plant_(scenario.plant),
      accept_connection_(accept_connection),
      triggers_(triggers),
      audit_(audit),
      faults_(scenario, cascade),
      telemetry_time_ns_(scenario.start == StartMode::kCold ? 0
                                                            : -kWarmUpCycleCount * from_us(plant_.timing.cycle_us)) {}

void SimulatorService::observe_attempts(SimulationOptions& options) {
  options.on_client_request = [this](NodeId gateway, const ClientRequest& request) {
    attempts_.add_request(gateway, request);
    pending_writes_.add_request(gateway, request);
  };
  options.on_client_reply = [this](const ClientReply& reply) {
    attempts_.add_reply(reply);
    pending_writes_.add_reply(reply);
  };
  options.on_finish = [this, on_finish = options.on_finish](SimulationControl& control) {
    log_acknowledged_attempts();
    on_finish(control);
  };
}

void SimulatorService::log_acknowledged_attempts() {
  for (const auto& [unit, setpoint] : attempts_.take_station_setpoints()) audit_.add_station_setpoint(unit, setpoint);
  for (json& report : attempts_.take_acknowledged_reports()) audit_.add_report(std::move(report));
}

void SimulatorService::serve_requests(SimulationControl& control) {
  if (telemetry_.empty() || (Clock::now() >= telemetry_wall_time_ + kTelemetryInterval &&
                             control.get_time_ns() >= telemetry_time_ns_ + kMinTelemetryIntervalNs)) {
    update_telemetry(control);
  }
  faults_.advance(control);
  audit_.advance(control.get_time_ns());
  log_acknowledged_attempts();
  for (TriggerRequest& request : std::exchange(trigger_requests_, {})) {
    if (!confirm_triggers(request, control.get_time_ns())) trigger_requests_.push_back(std::move(request));
  }
  echo_server_.send_frames(control);
  while (connections_.size() + trigger_requests_.size() < kMaxConnectionCount) {
    FileDescriptor socket = accept_connection_();
    if (socket.get() < 0) break;
    connections_.push_back({std::move(socket), Clock::now() + kRequestTimeout});
  }
  std::vector<std::pair<Connection, json>> requests;
  for (Connection& connection : std::exchange(connections_, {})) {
    if (const std::optional<std::string> packet = receive_control_packet(connection.socket.get())) {
      expiry_.record_write(requests.emplace_back(std::move(connection), json::parse(*packet, nullptr, false)).second);
    } else if (Clock::now() <= connection.deadline) {
      connections_.push_back(std::move(connection));
    }
  }
  for (auto& [connection, request] : requests) {
    expiry_.mark_request(request);
    execute_request(control, request, std::move(connection.socket));
  }
}

bool SimulatorService::confirm_triggers(TriggerRequest& request, TimeNs time_ns) {
  const TimingConfig& timing = plant_.timing;
  const Cycle cycle = request.start_ns / from_us(timing.cycle_us);
  const auto add_trigger = [&](UnitId unit) { return triggers_.add_trigger(unit, timing.first_cycle + cycle); };
  request.has_accepted_unit |= std::erase_if(request.units, add_trigger) > 0;
  if (!request.units.empty() && time_ns < (cycle + kTriggerTimeoutCycleCount) * from_us(timing.cycle_us)) return false;
  json report = json::parse(request.audit_report);
  report["result"] = request.has_accepted_unit ? "applied" : "refused";
  if (!request.units.empty()) {
    std::vector<std::string> unit_names;
    std::ranges::transform(request.units, std::back_inserter(unit_names), get_unit_name);
    const std::string message = fmt::format("no node of {} accepted the trigger within {} cycles",
                                            fmt::join(unit_names, ", "), kTriggerTimeoutCycleCount);
    report["reason"] = message;
    request.reply = request.has_accepted_unit
                        ? format_unavailable_reply(message + "; it is confirmed for the other units")
                        : format_json({{"error", message}});
  }
  audit_.add_report(std::move(report));
  if (request.socket.get() < 0) return true;
  try {
    if (request.has_accepted_unit) triggers_.write_changes();
  } catch (const std::system_error& error) {
    request.reply =
        format_unavailable_reply(fmt::format("the trigger was accepted but is not durable: {}", error.what()));
  }
  audit_.send_reply(std::move(request.socket), std::move(request.reply));
  return true;
}

void SimulatorService::execute_request(SimulationControl& control, const json& request, FileDescriptor socket) {
  const int descriptor = socket.get();
  try {
    const std::string reply = handle_request(control, request, socket);
    if (!reply.empty()) send_control_packet(descriptor, reply);
  } catch (const RequestExpired& error) {
    send_control_packet(descriptor, format_refusal_reply(error.what()));
  } catch (const RefusedRequest& error) {
    send_control_packet(descriptor, format_refusal_reply(error.what()));
  } catch (const InputError& error) {
    send_error(descriptor, error.what());
  } catch (const json::exception& error) {
    send_error(descriptor, error.what());
  }
}

std::string SimulatorService::handle_request(SimulationControl& control, const json& request, FileDescriptor& socket) {
  const auto command = parse_enum<SimulatorCommand>(request.at("command").get<std::string>());
  if (!command || request.at("version") != kControlProtocolVersion)
    throw InputError("the plant was started by another version of peerex");
  switch (*command) {
    case SimulatorCommand::kSetpoint:
      return format_json(inject_setpoint(control, request));
    case SimulatorCommand::kFault:
      inject_fault(control, request, socket);
      return {};
    case SimulatorCommand::kClear:
      clear_faults(control, request, socket);
      return {};
    case SimulatorCommand::kAudit:
      add_audit_report(request, socket);
      return {};
    case SimulatorCommand::kChangeUser:
      if (request.value("is_expired", false)) throw RequestExpired();
      audit_.change_user(request);
      audit_.send_reply(std::move(socket), "{}", "the change is not durable, and may or may not take effect: ");
      return {};
    case SimulatorCommand::kListFaults:
      return format_json(faults_.list_faults(control));
    case SimulatorCommand::kTelemetry:
      return telemetry_;
    case SimulatorCommand::kTrend:
      return trends_.encode_trend(request.contains("unit") ? std::optional<UnitId>(request["unit"]) : std::nullopt,
                                  request.at("window"));
    case SimulatorCommand::kEcho: {
      if (echo_server_.is_full())
        throw InputError("{} echo clients are already connected", EchoServer::kMaxClientCount);
      EchoServer::Filter filter = parse_echo_filter(request);
      echo_server_.add_client(control, std::move(socket), std::move(filter));
      break;
    }
    case SimulatorCommand::kBackup:
    case SimulatorCommand::kSaveSnapshot:
      handle_snapshot_request_(*command, request, socket);
      return {};
    case SimulatorCommand::kRestoreSnapshot:
      restore_snapshot(request, socket);
      return {};
    case SimulatorCommand::kStop:
      is_stop_requested_ = true;
      add_exit_listener(socket.get());
      break;
    case SimulatorCommand::kSynchronize:
    case SimulatorCommand::kDrain:
    case SimulatorCommand::kAddHost:
    case SimulatorCommand::kRemoveHost:
    case SimulatorCommand::kDeclareLost:
      break;
  }
  return "{}";
}

void SimulatorService::apply_audited_change(const json& request, json report,
                                            const std::function<void(json&)>& apply_change) {
  report.update(request.at("audit"));
  if (!audit_.has_room(report))
    throw RefusedRequest("the audit log's buffer is full, so nothing was changed: " + audit_.get_error());
  try {
    if (request.value("is_expired", false)) throw RequestExpired();
    if (audit_.is_revoked(report)) throw InputError("the token has been revoked; nothing was changed");
    apply_change(report);
  } catch (const InputError& error) {
    report.update({{"result", "refused"}, {"reason", error.what()}});
    audit_.add_report(std::move(report));
    throw;
  }
}

json SimulatorService::inject_setpoint(SimulationControl& control, const json& request) {
  bool is_expired = request.value("is_expired", false);
  if (const auto report = request.find("audit"); report != request.end()) {
    if (!audit_.has_room(*report)) return {{"is_expired", true}, {"is_log_full", true}};
    is_expired |= audit_.is_revoked(*report);
    audit_.add_report(*report);
    json attempt = *report;
    // The client learns the id that the gateway has generated for this attempt.
    if (request.at("retry_policy") == RetryPolicy::kNone) attempt["request_id"] = request.at("request_id");
    if (!is_expired)
      attempts_.add_attempt(attempt, request.at("gateway"), request.at("unit"), request.at("request_id"));
  }
  if (!is_expired) {
    const Event event{.type = EventType::kSetpoint,
                      .target = request.at("unit"),
                      .value_pu = request.at("value_pu"),
                      .control_mode = request.at("mode"),
                      .retry_policy = request.at("retry_policy"),
                      .is_read = request.at("is_read"),
                      .gateway = request.at("gateway"),
                      .request_id = request.at("request_id")};
    if (RequestExpiry::is_write(request)) {
      const WriteArrival arrival{request.value("epoch", std::uint64_t{0}), request["expiry_time"]};
      for (Event& notice : pending_writes_.add_write(event, arrival, request.value("sheds_queue", false)))
        control.inject_event(std::move(notice));
    }
    control.inject_event(event);
  }
  return {{"is_expired", is_expired}, {"execution_time", Clock::now().time_since_epoch().count()}};
}

void SimulatorService::inject_fault(SimulationControl& control, const json& request, FileDescriptor& socket) {
  apply_audited_change(request, make_fault_report(request.at("event")), [&](json& report) {
    std::vector<Event> events = parse_fault_request(request["event"], plant_);
    TriggerRequest triggers;
    for (const Event& event : events) {
      if (event.type == EventType::kTriggerRecord && event.start_ns == 0) triggers.units.push_back(event.target);
    }
    const bool stops_own_gateway = std::ranges::any_of(events, [&](const Event& event) {
      return (event.type == EventType::kCrash || event.type == EventType::kPause) &&
             plant_.layout.get_node_name(event.target) == report.value("gateway", "");
    });
    const json reply = faults_.add_faults(control, std::move(events));
    report["request_id"] = reply["id"].dump();
    if (triggers.units.empty()) report["result"] = "applied";
    audit_.add_report(report);
    if (stops_own_gateway) {
      // If the plant ran on during the entry's sync, the gateway could no longer pass the reply on.
      audit_.wait_until_durable();
      send_control_packet(socket.get(), format_json(reply));
      return;
    }
    if (triggers.units.empty()) return audit_.send_reply(std::move(socket), format_json(reply));
    triggers.socket = std::move(socket);
    triggers.reply = format_json(reply);
    triggers.audit_report = format_json(report);
    triggers.start_ns = from_ms(reply["faults"][0]["start_ms"].get<double>());
    trigger_requests_.push_back(std::move(triggers));
  });
}

void SimulatorService::clear_faults(SimulationControl& control, const json& request, FileDescriptor& socket) {
  apply_audited_change(request, make_clear_report(request), [&](json& report) {
    const json reply = faults_.clear_faults(control, request);
    complete_clear_report(reply, report);
    audit_.add_report(report);
    audit_.send_reply(std::move(socket), format_json(reply));
  });
}

void SimulatorService::restore_snapshot(json request, FileDescriptor& socket) {
  apply_audited_change(request, {{"action", "snapshot_restore"}, {"target", request.at("name")}}, [&](json& report) {
    request["audit"] = audit_.add_report(report);
    handle_snapshot_request_(SimulatorCommand::kRestoreSnapshot, request, socket);
  });
}

void SimulatorService::add_audit_report(const json& request, FileDescriptor& socket) {
  if (!request.contains("acknowledgements")) {
    audit_.add_gateway_result(request.at("audit"), attempts_.finish_attempt(request.at("audit")));
    return audit_.send_reply(std::move(socket), "{}");
  }
  apply_audited_change(request, json::object(), [&](json& report) {
    audit_.acknowledge_alarms(report, request["acknowledgements"]);
    audit_.send_reply(std::move(socket), "{}", "the acknowledgement takes effect once the disk accepts it: ");
  });
}

EchoServer::Filter SimulatorService::parse_echo_filter(const json& request) const {
  EchoServer::Filter filter{request.at("topic"), request.at("lan")};
  const std::string pattern = request.at("node");
  const auto nodes = NameTable::list_nodes(plant_.layout).match_pattern(pattern);
  if (!nodes) throw InputError("--node {}: {}", pattern, nodes.error());
  for (const Flow& flow : build_flow_table(plant_)) {
    if (flow.topic == filter.topic && std::ranges::count(*nodes, flow.source, &Target::index) > 0)
      filter.sources.insert(flow.source);
  }
  if (filter.sources.empty()) throw InputError("no node that matches {} publishes {}", pattern, get_name(filter.topic));
  return filter;
}

void SimulatorService::update_telemetry(SimulationControl& control) {
  const TimeNs time_ns = control.get_time_ns();
  const TimeNs interval_ns = std::max<TimeNs>(time_ns - std::exchange(telemetry_time_ns_, time_ns), 1);
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> wall_interval = now - std::exchange(telemetry_wall_time_, now);

  json network{
      {"plant_ms", to_ms(time_ns)}, {"interval_ms", to_ms(interval_ns)}, {"deadline_us", plant_.timing.deadline_us}};
  const DeliveryTotals deliveries = trends_.commit_values();
  network["first_copy"] = describe_deliveries(deliveries, trends_.get_run_totals(), DeliveryTotals::kFirstCopyIndex);
  for (std::size_t lan = 0; lan < kLanCount; ++lan) {
    json& sample = network["lans"][lan] = samplers_[lan].take_sample(control.get_lan(lan).get_counters(), interval_ns);
    sample.update(describe_deliveries(deliveries, trends_.get_run_totals(), lan));
    sample["name"] = lan == 0 ? "a" : "b";
  }
  telemetry_ = format_json({{"speed", to_seconds(interval_ns) / wall_interval.count()},
                            {"history_error", control.get_history().get_write_error()},
                            {"audit_error", audit_.get_error()},
                            {"network", std::move(network)}});
}

}  // namespace peerex
