#include "operator/service/simulator_service.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/socket.h>

#include "config/names.h"
#include "config/schedule.h"
#include "core/error.h"
#include "operator/plant/fault_request.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxConnectionCount = 128;
constexpr std::chrono::seconds kRequestTimeout{5};
constexpr std::chrono::milliseconds kTelemetryInterval{500};
/// The period of status messages and heartbeats; a shorter sample would misstate their load.
constexpr TimeNs kMinTelemetryIntervalNs = 50 * kMillisecond;
constexpr std::size_t kMaxOpenEventCount = 16'384;
constexpr std::size_t kMaxListedFaultCount = 100;

TimeNs get_end_time_ns(const Event& event) {
  if (!has_duration(event.type)) return event.start_ns;
  return event.duration_ns == kNever ? kNever : event.start_ns + event.duration_ns;
}

/// The other attempts of an event that is added to a run, or carried into the next, are not in that run's scenario.
void allow_unlisted_retries(Event& event) {
  if (!event.request_id.empty() && event.retry_policy == RetryPolicy::kListed)
    event.retry_policy = RetryPolicy::kPossible;
}

bool has_ended(const Event& event, TimeNs time_ns) {
  return event.start_ns < time_ns && get_end_time_ns(event) <= time_ns;
}

}  // namespace

SimulatorService::SimulatorService(const Scenario& scenario, const FileDescriptor& listener)
    : plant_(scenario.plant),
      listener_(listener),
      open_events_(scenario.events),
      event_count_(count_expanded_events(scenario.events)),
      telemetry_time_ns_(scenario.start == StartMode::kCold ? 0
                                                            : -kWarmUpCycleCount * from_us(plant_.timing.cycle_us)) {
  std::erase_if(open_events_, [](const Event& event) { return !event.after_acknowledgement.empty(); });
}

void SimulatorService::serve_requests(SimulationControl& control) {
  if (telemetry_.empty() || (Clock::now() >= telemetry_wall_time_ + kTelemetryInterval &&
                             control.get_time_ns() >= telemetry_time_ns_ + kMinTelemetryIntervalNs)) {
    update_telemetry(control);
  }
  echo_server_.send_frames(control);
  while (connections_.size() < kMaxConnectionCount) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() < 0) break;
    connections_.push_back({std::move(socket), Clock::now() + kRequestTimeout});
  }
  for (Connection& connection : std::exchange(connections_, {})) {
    if (!serve_connection(control, connection)) connections_.push_back(std::move(connection));
  }
}

std::vector<Event> SimulatorService::list_remaining_events(TimeNs time_ns) const {
  std::vector<Event> events;
  for (Event event : open_events_) {
    if (has_ended(event, time_ns)) continue;
    const TimeNs elapsed_ns = std::max<TimeNs>(time_ns - event.start_ns, 0);
    event.start_ns += elapsed_ns - time_ns;
    if (event.duration_ns != kNever) event.duration_ns -= elapsed_ns;
    allow_unlisted_retries(event);
    events.push_back(std::move(event));
  }
  return events;
}

bool SimulatorService::serve_connection(SimulationControl& control, Connection& connection) {
  const int socket = connection.socket.get();
  const std::optional<std::string> packet = receive_control_packet(socket);
  if (!packet) return Clock::now() > connection.deadline;
  const auto refuse = [socket](const std::exception& error) {
    send_control_packet(socket, format_json({{"error", error.what()}}));
  };
  try {
    send_control_packet(socket, handle_request(control, json::parse(*packet), connection.socket));
  } catch (const InputError& error) {
    refuse(error);
  } catch (const json::exception& error) {
    refuse(error);
  }
  return true;
}

std::string SimulatorService::handle_request(SimulationControl& control, const json& request, FileDescriptor& socket) {
  const auto command = parse_enum<SimulatorCommand>(request.at("command").get<std::string>());
  if (!command || request.at("version") != kControlProtocolVersion)
    throw InputError("the plant was started by another version of peerex");
  switch (*command) {
    case SimulatorCommand::kSetpoint:
      return format_json(inject_setpoint(control, request));
    case SimulatorCommand::kFault:
      return format_json(inject_fault(control, request));
    case SimulatorCommand::kClear:
      return format_json(clear_faults(control, request));
    case SimulatorCommand::kTelemetry:
      return telemetry_;
    case SimulatorCommand::kTrend:
      return trends_.format_trend(request.contains("unit") ? std::optional<UnitId>(request["unit"]) : std::nullopt,
                                  request.at("window"));
    case SimulatorCommand::kEcho: {
      if (echo_server_.is_full())
        throw InputError("{} echo clients are already connected", EchoServer::kMaxClientCount);
      EchoServer::Filter filter = parse_echo_filter(request);
      echo_server_.add_client(control, std::move(socket), std::move(filter));
      break;
    }
    case SimulatorCommand::kStop:
      is_stop_requested_ = true;
      break;
  }
  return "{}";
}

json SimulatorService::inject_setpoint(SimulationControl& control, const json& request) {
  const bool is_expired = Clock::now().time_since_epoch().count() > request.at("expiry_time").get<Clock::rep>();
  if (!is_expired) {
    request_ids_->append_request(request.at("request_id").get<std::string>(), control.get_time_ns());
    control.inject_event({.type = EventType::kSetpoint,
                          .target = request.at("unit"),
                          .value_pu = request.at("value_pu"),
                          .control_mode = request.at("mode"),
                          .retry_policy = request.at("retry_policy"),
                          .gateway = request.at("gateway"),
                          .request_id = request.at("request_id")});
    ++event_count_;
  }
  return {{"is_expired", is_expired}};
}

json SimulatorService::inject_fault(SimulationControl& control, const json& request) {
  std::vector<Event> events = parse_fault_request(request.at("event"), plant_);
  if (open_events_.size() + events.size() > kMaxOpenEventCount)
    throw InputError("more than {} events would be active or scheduled", kMaxOpenEventCount);
  for (Event& event : events) {
    allow_unlisted_retries(event);
    event.start_ns += control.get_time_ns();
    event.start_ns = control.inject_event(event);
    open_events_.push_back(event);
  }
  event_count_ += count_expanded_events(events);
  return describe_faults(events);
}

json SimulatorService::clear_faults(SimulationControl& control, const json& request) {
  const std::vector<std::string> patterns = request.at("targets");
  const std::string type = request.at("type");
  const auto is_selected = [&](const Event& event) {
    const std::string target = get_target_name(event, plant_);
    return (type.empty() || type == get_name(event.type)) &&
           std::ranges::any_of(patterns, [&](const std::string& pattern) {
             return fnmatch(pattern.c_str(), target.empty() ? "grid" : target.c_str(), 0) == 0;
           });
  };
  const std::vector<Event> events =
      control.end_events([&](const Event& event) { return event.duration_ns == kNever && is_selected(event); });
  if (events.empty()) {
    throw InputError("no active {} without a duration has a target that matches {}", type.empty() ? "fault" : type,
                     fmt::join(patterns, " or "));
  }
  for (Event& event : open_events_) {
    if (event.start_ns < control.get_time_ns() && event.duration_ns == kNever && is_selected(event))
      event.duration_ns = get_end_time_ns(events.front()) - event.start_ns;
  }
  return describe_faults(events);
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

json SimulatorService::describe_faults(std::span<const Event> events) const {
  json faults = json::array();
  std::size_t count = 0;
  for (const Event& event : events) {
    if (event.type == EventType::kSetpoint || ++count > kMaxListedFaultCount) continue;
    const TimeNs end_ns = get_end_time_ns(event);
    faults.push_back({{"type", get_name(event.type)},
                      {"target", get_target_name(event, plant_)},
                      {"start_ms", to_ms(event.start_ns)},
                      {"end_ms", end_ns == kNever ? json() : json(to_ms(end_ns))}});
  }
  return {{"faults", std::move(faults)}, {"total_count", count}};
}

void SimulatorService::update_telemetry(SimulationControl& control) {
  const TimeNs time_ns = control.get_time_ns();
  const TimeNs interval_ns = std::max<TimeNs>(time_ns - std::exchange(telemetry_time_ns_, time_ns), 1);
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> wall_interval = now - std::exchange(telemetry_wall_time_, now);
  std::erase_if(open_events_, [&](const Event& event) { return has_ended(event, time_ns); });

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
                            {"network", std::move(network)},
                            {"faults", describe_faults(open_events_)}});
}

}  // namespace peerex
