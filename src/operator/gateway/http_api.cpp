#include "operator/gateway/http_api.h"

#include <fmt/format.h>

#include <charconv>

#include "control/regulator.h"
#include "core/error.h"
#include "operator/console/assets.h"
#include "operator/gateway/alarm_api.h"
#include "operator/gateway/audit_api.h"
#include "operator/gateway/audit_reports.h"
#include "operator/gateway/http_forwarding.h"
#include "operator/gateway/station_setpoint.h"
#include "operator/gateway/worker_thread.h"
#include "operator/plant/fault_request.h"
#include "operator/plant/trend_packet.h"
#include "operator/plant/trend_window.h"
#include "operator/view/plant_json.h"
#include "operator/view/record_index.h"

namespace peerex {
namespace {

namespace http = boost::beast::http;
using nlohmann::json;

constexpr std::size_t kMaxRecordPageSize = 1000;

/// An event loop runs one worker thread for the records at a time, which bounds their memory and CPU use.
thread_local CoroutineMutex record_index_mutex;

json list_http_ports(const GatewayEndpoints& endpoints) {
  json ports;
  for (int index = 0; index < endpoints.gateway_count; ++index) ports.push_back(endpoints.http_port + index);
  return ports;
}

/// Returns the members of the status that do not come from the model.
json describe_simulator(const FrontEnd& front_end) {
  json status;
  status["plant_ms"] = to_ms(front_end.get_model_time_ns());
  status["speed"] = front_end.get_telemetry("speed");
  status["history_error"] = front_end.get_telemetry("history_error");
  status["audit_error"] = front_end.get_telemetry("audit_error");
  const FrontEndOptions& options = front_end.get_options();
  const GatewayEndpoints& endpoints = options.endpoints;
  if (options.log_timeout) {
    status["run"] = front_end.get_run();
    status["http_addresses"] = endpoints.gateway_addresses;
  } else if (!options.snapshot_name.empty()) {
    status["run"] = {{"number", options.run_number},
                     {"snapshot", options.snapshot_name},
                     {"first_cycle", front_end.get_model().get_plant().timing.first_cycle}};
  }
  status["http_ports"] = list_http_ports(endpoints);
  for (int station = 0; const GatewayEndpoints& other : options.cascade_endpoints) {
    status["cascade"]["station"] = get_station_name(options.station);
    status["cascade"]["stations"].push_back(
        {{"name", get_station_name(station++)}, {"http_ports", list_http_ports(other)}});
  }
  return status;
}

Awaitable<HttpResponse> get_status(const HttpCall& call) {
  const std::string simulator_text = format_json(describe_simulator(call.front_end)) + '\n';
  co_return make_response(join_json_objects(call.front_end.format_plant_status(), simulator_text), "application/json");
}

json get_unit_status(const FrontEnd& front_end, std::string_view unit_name) {
  json status = describe_unit_status(front_end.get_model(), find_unit(front_end, unit_name));
  status["plant_ms"] = to_ms(front_end.get_model_time_ns());
  return status;
}

json require_telemetry(const FrontEnd& front_end, const char* key) {
  json value = front_end.get_telemetry(key);
  if (value.is_null()) throw HttpError(HttpStatus::service_unavailable, "the simulator has sent no current telemetry");
  return value;
}

/// Reads the indices and calls `visit`, both in a worker thread. All requests that wait when a read starts share its
/// result, so that a backlog costs one read. Later ones use it too, until a file changes.
Awaitable<void> visit_record_index(const HttpCall& call, std::function<void(const RecordIndex&)> visit) {
  const FrontEnd& front_end = call.front_end;
  using IndexPointer = std::shared_ptr<const RecordIndex>;
  thread_local std::shared_ptr<IndexPointer> next_index;
  thread_local IndexPointer own_latest_index;
  IndexPointer& latest_index = own_latest_index;
  if (!next_index) next_index = std::make_shared<IndexPointer>();
  const auto shared_index = next_index;
  const std::shared_ptr<void> lock = co_await acquire_request_lock(call, record_index_mutex);
  if (shared_index == next_index) next_index.reset();
  const std::function<void()> task = [&] {
    IndexPointer& index = *shared_index;
    if (!index && !(latest_index && latest_index->is_current())) {
      latest_index.reset();
      latest_index =
          std::make_shared<RecordIndex>(front_end.get_options().directory, front_end.get_model().get_plant());
    }
    if (!index) index = latest_index;
    visit(*index);
  };
  co_await run_in_worker_thread(task);
}

/// The stations of a cascade store their records under the same names. Returns nothing outside a cascade.
std::optional<std::string> find_station_name(const FrontEnd& front_end) {
  const FrontEndOptions& options = front_end.get_options();
  return options.cascade_endpoints.empty() ? std::nullopt : std::optional(get_station_name(options.station));
}

Awaitable<HttpResponse> list_records(const HttpCall& call) {
  FrontEnd& front_end = call.front_end;
  const auto query = call.target.parse_query({"unit", "offset", "limit"});
  const auto unit = query.contains("unit") ? std::optional(find_unit(front_end, query.at("unit"))) : std::nullopt;
  const std::size_t offset = query.contains("offset") ? parse_count("offset", query.at("offset")) : 0;
  const std::size_t limit = query.contains("limit") ? parse_count("limit", query.at("limit")) : kMaxRecordPageSize;
  if (limit > kMaxRecordPageSize) throw InputError("limit: expected at most {}, got {}", kMaxRecordPageSize, limit);
  json page;
  const auto read_page = [&](const RecordIndex& index) { page = index.list_records(unit, offset, limit); };
  co_await visit_record_index(call, read_page);
  if (const std::optional<std::string> station = find_station_name(front_end)) {
    for (json& record : page["records"]) record["name"] = *station + '_' + record["name"].get<std::string>();
  }
  co_return make_json_response(page);
}

Awaitable<HttpResponse> download_record(const HttpCall& call) {
  const std::string& file_name = call.argument;
  const std::optional<std::string> station = find_station_name(call.front_end);
  const bool has_prefix = station && file_name.starts_with(*station + '_');
  const std::string stored_name = file_name.substr(has_prefix ? station->size() + 1 : 0);
  std::optional<std::string> content;
  bool has_timed_out = false;
  const auto read_content = [&](const RecordIndex& index) {
    content = index.read_record_file(stored_name, &has_timed_out);
  };
  co_await visit_record_index(call, read_content);
  if (!content && has_timed_out) {
    throw HttpError(
        HttpStatus::service_unavailable,
        fmt::format("the read of \"{}\" has timed out, and no other archive has an intact copy", file_name));
  }
  if (!content)
    throw HttpError(HttpStatus::not_found, fmt::format("no archive has a complete, intact copy of \"{}\"", file_name));
  // The first field of a .cfg file is the station's name.
  if (has_prefix && file_name.ends_with(".cfg")) content->insert(content->find(','), ' ' + *station);
  HttpResponse response = make_response(std::move(*content), "application/octet-stream");
  response.set(http::field::content_disposition, fmt::format("attachment; filename=\"{}\"", file_name));
  co_return response;
}

std::string parse_request_id(const json& value) {
  std::string text = value.is_string() ? value.get<std::string>() : "";
  const bool is_printable = std::ranges::all_of(text, [](unsigned char character) { return std::isprint(character); });
  if (text.empty() || text.size() > kMaxRequestIdBytes || !is_printable)
    throw InputError("request_id: expected 1 to {} printable ASCII characters", kMaxRequestIdBytes);
  return text;
}

SetpointSubmission parse_submission(UnitId unit, const json& body, const HttpCall& call) {
  SetpointSubmission submission{.unit = unit,
                                .arrival_time = call.arrival_time,
                                .returns_request_id = true,
                                .actor = call.actor,
                                .is_overloaded = !call.connection.has_active_request,
                                .generated_request_id = call.generated_request_id};
  for (const auto& [key, value] : body.items()) {
    if (key == "value_pu") {
      // JSON encoders write null for NaN and the infinities.
      if (!value.is_number() && !value.is_null()) throw InputError("value_pu: expected a number, got {}", value.dump());
      submission.value_pu = value.is_null() ? NAN : value.get<double>();
    } else if (key == "mode") {
      const auto mode = parse_enum<ControlMode>(value.is_string() ? value.get<std::string>() : "");
      if (!mode) throw InputError("mode: expected one of {}", fmt::join(get_enum_names(ControlMode{}), ", "));
      submission.mode = *mode;
    } else if (key == "request_id") {
      submission.request_id = parse_request_id(value);
    } else if (key == "attempt") {
      if (value != "first" && value != "retry" && value != "abandoned")
        throw InputError("attempt: expected first, retry or abandoned, got {}", value.dump());
      if (!body.contains("request_id")) throw InputError("attempt requires a request_id");
      submission.declared_kind = value == "first"   ? AttemptKind::kFirst
                                 : value == "retry" ? AttemptKind::kRetry
                                                    : AttemptKind::kAbandoned;
    } else {
      throw InputError("unknown key \"{}\"; expected value_pu, mode, request_id or attempt", key);
    }
  }
  if (!body.contains("value_pu")) throw InputError("value_pu is required");
  return submission;
}

HttpResponse make_setpoint_response(const PlantConfig& plant, const SetpointSubmission& submission,
                                    const SetpointOutcome& outcome) {
  const ClientReply& reply = outcome.reply;
  if (outcome.is_host_unavailable) return make_unavailable_host_response(submission.request_id);
  json body{{"result", get_name(reply.result)},
            {"request_id", outcome.request_id},
            {"version", reply.version},
            {"plant_ms", to_ms(outcome.reply_time_ns)},
            {"latency_ms", to_ms(outcome.latency_ns)}};
  if (reply.result == SetpointResult::kAcknowledged) return make_json_response(body);

  body["reason"] = get_name(reply.reason);
  const RegulatorConfig& regulator = plant.units[submission.unit].regulator;
  if (!is_valid_setpoint(regulator, submission.mode, submission.value_pu)) {
    const bool is_refused = reply.result == SetpointResult::kRefused;
    body["error"] = describe_invalid_value(regulator, submission.mode, submission.value_pu) +
                    (is_refused ? "" : "; an earlier run with other limits may have applied this request_id");
    return make_json_response(body, is_refused ? HttpStatus::unprocessable_entity : HttpStatus::gateway_timeout);
  }
  if (reply.reason == ReplyReason::kNotParticipating) {
    body["error"] =
        fmt::format("the unit's present mode excludes mode {}; this attempt wrote nothing", get_name(submission.mode));
    return make_json_response(body, HttpStatus::conflict);
  }
  if (reply.result == SetpointResult::kUnknown) {
    body["error"] = reply.reason == ReplyReason::kRequestIdExpired
                        ? "the request can no longer be repeated safely; check the unit, and use a new request_id"
                        : "the setpoint may or may not take effect; repeat the request with the same request_id and "
                          "\"attempt\": \"retry\"";
    return make_json_response(body, HttpStatus::gateway_timeout);
  }
  if (reply.reason == ReplyReason::kRequestIdConflict) {
    body["error"] = "request_id was already used with another value_pu or mode";
    return make_json_response(body, HttpStatus::conflict);
  }
  body["error"] = "the unit cannot accept a setpoint now; nothing was written";
  return make_json_response(body, HttpStatus::service_unavailable);
}

Awaitable<HttpResponse> write_setpoint(const HttpCall& call) {
  const UnitId unit = find_unit(call.front_end, call.argument);
  const SetpointSubmission submission = parse_submission(unit, parse_body(call.request), call);
  std::optional<HttpResponse> response = co_await forward_setpoint(call, submission);
  if (response) co_return std::move(*response);
  const SetpointOutcome outcome = co_await call.front_end.submit_setpoint(submission);
  co_return make_setpoint_response(call.front_end.get_model().get_plant(), submission, outcome);
}

Awaitable<HttpResponse> write_station_setpoint(const HttpCall& call) {
  json body = parse_body(call.request);
  const auto mode = parse_enum<StationMode>(body["mode"].is_string() ? body["mode"].get<std::string>() : "");
  if (!mode) throw InputError("mode: expected one of {}", fmt::join(get_enum_names(StationMode{}), ", "));
  body["mode"] = get_name(get_unit_mode(*mode));
  if (mode == StationMode::kOff) body.emplace("value_pu", 0);
  return submit_station_setpoint(call.front_end, parse_submission(kNoUnit, body, call));
}

Awaitable<HttpResponse> read_setpoint(const HttpCall& call) {
  const UnitId unit = find_unit(call.front_end, call.argument);
  const std::optional<Setpoint> setpoint = co_await call.front_end.read_setpoint(unit, call.arrival_time);
  if (!setpoint) throw HttpError(HttpStatus::service_unavailable, "no three driving controllers confirmed a setpoint");
  co_return make_json_response({{"unit", get_unit_name(unit)},
                                {"mode", get_name(setpoint->mode)},
                                {"value_pu", setpoint->value_pu},
                                {"version", setpoint->version},
                                {"plant_ms", to_ms(call.front_end.get_step_time_ns())}});
}

Awaitable<HttpResponse> forward_to_simulator(FrontEnd& front_end, SimulatorCommand command, json arguments) {
  const json reply = co_await front_end.call_simulator(command, std::move(arguments));
  co_return make_json_response(reply);
}

Awaitable<HttpResponse> list_faults(const HttpCall& call) {
  try {
    co_return co_await forward_to_simulator(call.front_end, SimulatorCommand::kListFaults, nullptr);
  } catch (const std::runtime_error& error) {
    throw HttpError(HttpStatus::service_unavailable, error.what());
  }
}

Awaitable<HttpResponse> inject_fault(const HttpCall& call) {
  const json event = parse_body(call.request);
  // Validating here keeps invalid requests away from the simulator's thread.
  std::ignore = parse_fault_request(event, call.front_end.get_model().get_plant());
  check_request_age(call);
  return forward_to_simulator(call.front_end, SimulatorCommand::kFault,
                              {{"event", event}, {"audit", make_audit_report(call.front_end.get_model(), call.actor)}});
}

Awaitable<HttpResponse> cancel_fault(const HttpCall& call) {
  check_request_age(call);
  json arguments{{"id", parse_count("id", call.argument)},
                 {"audit", make_audit_report(call.front_end.get_model(), call.actor)}};
  const json body = call.request.body().empty() ? json::object() : parse_body(call.request);
  for (const auto& [key, value] : body.items()) {
    if (key != "first_cycle") throw InputError("unknown key \"{}\"; expected first_cycle", key);
    if (!value.is_number_integer())
      throw InputError("first_cycle: expected the whole number that GET /api/v1/faults returned");
    arguments[key] = value;
  }
  return forward_to_simulator(call.front_end, SimulatorCommand::kClear, std::move(arguments));
}

Awaitable<HttpResponse> get_trend(const HttpCall& call, json arguments) {
  auto query = call.target.parse_query({"window"});
  const std::string& name = query.emplace("window", get_name(TrendWindow::kRun)).first->second;
  const std::optional<TrendWindow> window = parse_enum<TrendWindow>(name);
  if (!window)
    throw InputError("window: expected one of {}, got \"{}\"", fmt::join(get_enum_names(TrendWindow{}), ", "), name);
  arguments["window"] = *window;
  std::string packet = co_await call.front_end.exchange_packets(SimulatorCommand::kTrend, arguments);
  // By the arguments: the last packet and its text. A trend changes twice a second.
  thread_local std::map<json, std::pair<std::string, std::string>> trends;
  auto& [last_packet, text] = trends[arguments];
  if (packet != last_packet || text.empty()) {
    text = arguments.contains("unit") ? format_trend(packet, kUnitTrendColumns)
                                      : format_trend(packet, kNetworkTrendColumns);
    last_packet = std::move(packet);
  }
  co_return make_response(text, "application/json");
}

Awaitable<HttpResponse> get_unit_trend(const HttpCall& call) {
  return get_trend(call, {{"unit", find_unit(call.front_end, call.argument)}});
}

Awaitable<HttpResponse> get_network_trend(const HttpCall& call) { return get_trend(call, json::object()); }

Awaitable<HttpResponse> get_metrics(const HttpCall& call) {
  const FrontEnd& front_end = call.front_end;
  json status = describe_plant_status(front_end.get_model());
  status.update(describe_simulator(front_end));
  co_return make_response(
      format_prometheus_metrics(status, front_end.get_telemetry("network"), front_end.get_statistics()),
      "text/plain; version=0.0.4; charset=utf-8");
}

Awaitable<HttpResponse> get_asset(const HttpCall& call) {
  const ConsoleAsset asset = find_console_asset("/" + call.argument).value();
  co_return make_response(std::string(asset.content), asset.content_type);
}

/// Makes the handler of a route whose document is available at once.
template <auto DescribeResource>
Awaitable<HttpResponse> serve_json(const HttpCall& call) {
  co_return make_json_response(DescribeResource(call));
}

json get_unit_document(const HttpCall& call) { return get_unit_status(call.front_end, call.argument); }
json get_session_document(const HttpCall& call) {
  return {{"user", call.user.name}, {"role", get_name(call.user.role)}};
}
json get_network_document(const HttpCall& call) { return require_telemetry(call.front_end, "network"); }

constexpr auto kRoutes = std::to_array<HttpRoute>({
    {http::verb::get, "/api/v1/status", get_status},
    {http::verb::get, "/api/v1/units/*", serve_json<get_unit_document>},
    {http::verb::get, "/api/v1/units/*/trend", get_unit_trend},
    {http::verb::get, "/api/v1/units/*/setpoint", read_setpoint},
    {http::verb::post, "/api/v1/units/*/setpoint", write_setpoint, Role::kOperator, "setpoint"},
    {http::verb::post, "/api/v1/station/setpoint", write_station_setpoint, Role::kOperator, "setpoint"},
    {http::verb::get, "/api/v1/alarms", get_alarms},
    {http::verb::get, "/api/v1/alarms/events", get_alarm_events},
    {http::verb::post, "/api/v1/alarms/acknowledge", acknowledge_alarms, Role::kOperator, "acknowledge"},
    {http::verb::get, "/api/v1/network", serve_json<get_network_document>},
    {http::verb::get, "/api/v1/network/trend", get_network_trend},
    {http::verb::get, "/api/v1/records", list_records},
    {http::verb::get, "/api/v1/records/*", download_record},
    {http::verb::get, "/api/v1/faults", list_faults},
    {http::verb::post, "/api/v1/faults", inject_fault, Role::kEngineer, "fault"},
    {http::verb::post, "/api/v1/faults/*/cancel", cancel_fault, Role::kEngineer, "clear"},
    {http::verb::get, "/api/v1/audit", get_audit_log, Role::kViewer},
    {http::verb::get, "/api/v1/session", serve_json<get_session_document>, Role::kViewer},
    {http::verb::get, "/metrics", get_metrics},
});
constexpr HttpRoute kAssetRoute{http::verb::get, "/*", get_asset};

}  // namespace

HttpResponse make_json_response(const json& body, HttpStatus status) {
  return make_response(format_json(body) + '\n', "application/json", status);
}

HttpResponse make_response(std::string body, std::string_view content_type, HttpStatus status) {
  HttpResponse response(status, 11, std::move(body));
  response.set(http::field::content_type, content_type);
  return response;
}

HttpResponse make_unavailable_host_response(const std::string& request_id) {
  // The client never learns a generated id, so only its own can take effect through another host.
  const SetpointResult result = request_id.empty() ? SetpointResult::kRefused : SetpointResult::kUnknown;
  return make_json_response(
      {{"result", get_name(result)},
       {"reason", get_name(ReplyReason::kTimeout)},
       {"request_id", request_id},
       {"version", 0},
       {"error",
        "this host is not current with a majority of the hosts, so this attempt wrote nothing; use another host"}},
      result == SetpointResult::kRefused ? HttpStatus::service_unavailable : HttpStatus::gateway_timeout);
}

std::size_t parse_count(std::string_view key, std::string_view text) {
  std::size_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end()) throw InputError("{}: expected a whole number, got \"{}\"", key, text);
  return count;
}

Awaitable<std::shared_ptr<void>> acquire_request_lock(const HttpCall& call, CoroutineMutex& mutex) {
  call.connection.is_queued = true;
  std::shared_ptr<void> lock = co_await mutex.acquire_lock();
  call.connection.is_queued = false;
  if (!call.connection.stream.socket().is_open())
    throw HttpError(HttpStatus::service_unavailable, "the client has closed the connection");
  co_return lock;
}

json parse_body(const HttpRequest& request) try {
  json body = json::parse(request.body());
  if (!body.is_object()) throw InputError("expected a JSON object as the body, got {}", body.type_name());
  return body;
} catch (const json::exception& error) {
  throw InputError("the body is not valid JSON: {}", error.what());
}

void check_request_age(const HttpCall& call) {
  if (std::chrono::steady_clock::now() <= call.arrival_time + kMaxRequestAge) return;
  throw HttpError(
      HttpStatus::service_unavailable,
      fmt::format("the request waited over {} s in the gateway; nothing was changed", kMaxRequestAge.count()));
}

UnitId find_unit(const FrontEnd& front_end, std::string_view name) {
  const Layout& layout = front_end.get_model().get_plant().layout;
  if (const std::optional<UnitId> unit = layout.find_unit(name)) return *unit;
  throw HttpError(HttpStatus::not_found, fmt::format("unknown unit \"{}\"; the units are {} to {}", name,
                                                     get_unit_name(0), get_unit_name(layout.unit_count - 1)));
}

Awaitable<void> require_current_view(FrontEnd& front_end) {
  const bool is_current = co_await front_end.synchronize_view();
  if (!is_current)
    throw HttpError(HttpStatus::service_unavailable, "this host is not current with a majority of the hosts");
}

std::vector<HttpRoute> find_http_routes(const HttpTarget& target) {
  const std::optional<std::string> file_name = target.match_path(kAssetRoute.pattern);
  if (file_name && find_console_asset("/" + *file_name)) return {kAssetRoute};
  std::vector<HttpRoute> routes;
  std::ranges::copy_if(kRoutes, std::back_inserter(routes),
                       [&](const HttpRoute& route) { return target.match_path(route.pattern).has_value(); });
  return routes;
}

}  // namespace peerex
