#include "operator/gateway/http_api.h"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "core/error.h"
#include "operator/console/assets.h"
#include "operator/plant/fault_request.h"
#include "operator/view/plant_json.h"
#include "operator/view/record_index.h"

namespace peerex {
namespace {

namespace http = boost::beast::http;
using nlohmann::json;

constexpr std::string_view kUnitsPrefix = "/api/v1/units/";
constexpr std::size_t kMaxRecordPageSize = 1000;

struct RequestTarget {
  explicit RequestTarget(std::string_view target)
      : path(target.substr(0, target.find('?'))), query(target.substr(std::min(path.size() + 1, target.size()))) {}

  /// Returns the path segment between `prefix` and `suffix`, if the path has that form.
  [[nodiscard]] std::optional<std::string_view> match_segment(std::string_view prefix,
                                                              std::string_view suffix = "") const {
    if (!path.starts_with(prefix) || !path.substr(prefix.size()).ends_with(suffix)) return std::nullopt;
    const std::string_view segment = path.substr(prefix.size(), path.size() - prefix.size() - suffix.size());
    return segment.find('/') == std::string_view::npos ? std::optional(segment) : std::nullopt;
  }

  std::string_view path;
  std::string_view query;
};

HttpResponse make_response(std::string body, std::string_view content_type, HttpStatus status = HttpStatus::ok) {
  HttpResponse response(status, 11, std::move(body));
  response.set(http::field::content_type, content_type);
  return response;
}

[[noreturn]] void throw_unknown_route(const HttpRequest& request) {
  throw HttpError(HttpStatus::not_found, fmt::format("no route for {} {}", std::string_view(request.method_string()),
                                                     std::string_view(request.target())));
}

UnitId find_unit(const FrontEnd& front_end, std::string_view name) {
  const Layout& layout = front_end.get_model().get_plant().layout;
  if (const std::optional<UnitId> unit = layout.find_unit(name)) return *unit;
  throw HttpError(HttpStatus::not_found, fmt::format("unknown unit \"{}\"; the units are {} to {}", name,
                                                     get_unit_name(0), get_unit_name(layout.unit_count - 1)));
}

json get_status(const FrontEnd& front_end) {
  json status = describe_plant_status(front_end.get_model());
  status["plant_ms"] = to_ms(front_end.get_step_time_ns());
  status["speed"] = front_end.get_telemetry("speed");
  const GatewayEndpoints& endpoints = front_end.get_options().endpoints;
  for (int index = 0; index < endpoints.gateway_count; ++index)
    status["http_ports"].push_back(endpoints.http_port + index);
  return status;
}

json get_unit_status(const FrontEnd& front_end, std::string_view unit_name) {
  json status = describe_unit_status(front_end.get_model(), find_unit(front_end, unit_name));
  status["plant_ms"] = to_ms(front_end.get_step_time_ns());
  return status;
}

json require_telemetry(const FrontEnd& front_end, const char* key) {
  json value = front_end.get_telemetry(key);
  if (value.is_null()) throw HttpError(HttpStatus::service_unavailable, "the simulator has sent no current telemetry");
  return value;
}

std::size_t parse_count(std::string_view key, std::string_view text) {
  std::size_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end()) throw InputError("{}: expected a count, got \"{}\"", key, text);
  return count;
}

json list_records(const FrontEnd& front_end, std::string_view query) {
  std::optional<UnitId> unit;
  std::size_t offset = 0;
  std::size_t limit = kMaxRecordPageSize;
  for (const auto& part : std::views::split(query, '&')) {
    const std::string_view parameter(part.begin(), part.end());
    const std::string_view key = parameter.substr(0, parameter.find('='));
    const std::string_view value = parameter.substr(std::min(key.size() + 1, parameter.size()));
    if (key == "unit") {
      unit = find_unit(front_end, value);
    } else if (key == "offset" || key == "limit") {
      (key == "offset" ? offset : limit) = parse_count(key, value);
    } else {
      throw InputError("unknown parameter \"{}\"; expected unit, offset or limit", key);
    }
  }
  if (limit > kMaxRecordPageSize) throw InputError("limit: expected at most {}, got {}", kMaxRecordPageSize, limit);
  const RecordIndex index(front_end.get_options().directory, front_end.get_model().get_plant());
  return index.list_records(unit, offset, limit);
}

HttpResponse download_record(const FrontEnd& front_end, std::string_view file_name) {
  const RecordIndex index(front_end.get_options().directory, front_end.get_model().get_plant());
  std::optional<std::string> content = index.read_record_file(file_name);
  if (!content)
    throw HttpError(HttpStatus::not_found, fmt::format("no archive has a complete, intact copy of \"{}\"", file_name));
  HttpResponse response = make_response(std::move(*content), "application/octet-stream");
  response.set(http::field::content_disposition, fmt::format("attachment; filename=\"{}\"", file_name));
  return response;
}

json parse_body(const HttpRequest& request) try {
  json body = json::parse(request.body());
  if (!body.is_object()) throw InputError("expected a JSON object as the body, got {}", body.type_name());
  return body;
} catch (const json::exception& error) {
  throw InputError("the body is not valid JSON: {}", error.what());
}

std::string parse_request_id(const json& value) {
  std::string text = value.is_string() ? value.get<std::string>() : "";
  const bool is_printable = std::ranges::all_of(text, [](unsigned char character) { return std::isprint(character); });
  if (text.empty() || text.size() > kMaxRequestIdBytes || !is_printable)
    throw InputError("request_id: expected 1 to {} printable ASCII characters", kMaxRequestIdBytes);
  return text;
}

SetpointSubmission parse_submission(UnitId unit, const json& body, WallTime arrival_time) {
  SetpointSubmission submission{.unit = unit, .arrival_time = arrival_time};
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
    } else {
      throw InputError("unknown key \"{}\"; expected value_pu, mode or request_id", key);
    }
  }
  if (!body.contains("value_pu")) throw InputError("value_pu is required");
  return submission;
}

HttpResponse make_setpoint_response(const PlantConfig& plant, const SetpointSubmission& submission,
                                    const SetpointOutcome& outcome) {
  const ClientReply& reply = outcome.reply;
  json body{{"result", get_name(reply.result)},
            {"request_id", outcome.request_id},
            {"version", reply.version},
            {"plant_ms", to_ms(outcome.reply_time_ns)},
            {"latency_ms", to_ms(outcome.latency_ns)}};
  if (reply.result == SetpointResult::kAcknowledged) return make_json_response(body);

  body["reason"] = get_name(reply.reason);
  if (reply.result == SetpointResult::kUnknown) {
    body["error"] = reply.reason == ReplyReason::kRequestIdConflict
                        ? "request_id was also used with another value_pu or mode; check the unit, and use a new id"
                        : "the setpoint may or may not take effect; repeat the request with the same request_id";
    return make_json_response(body, HttpStatus::gateway_timeout);
  }
  if (reply.reason == ReplyReason::kInvalidValue) {
    body["error"] = fmt::format("value_pu = {}: mode {} accepts {}", submission.value_pu, get_name(submission.mode),
                                describe_setpoint_limits(plant.units[submission.unit].regulator, submission.mode));
    return make_json_response(body, HttpStatus::unprocessable_entity);
  }
  if (reply.reason == ReplyReason::kRequestIdConflict) {
    body["error"] = "request_id was already used with another value_pu or mode";
    return make_json_response(body, HttpStatus::conflict);
  }
  body["error"] = "the unit cannot accept a setpoint now; nothing was written";
  return make_json_response(body, HttpStatus::service_unavailable);
}

}  // namespace

HttpResponse make_json_response(const json& body, HttpStatus status) {
  return make_response(format_json(body) + '\n', "application/json", status);
}

HttpResponse handle_http_read(const FrontEnd& front_end, const HttpRequest& request) {
  const RequestTarget target(request.target());
  const PlantModel& model = front_end.get_model();
  if (target.path == "/api/v1/status") return make_json_response(get_status(front_end));
  if (target.path == "/api/v1/alarms") return make_json_response(describe_alarms(model));
  if (target.path == "/api/v1/network") return make_json_response(require_telemetry(front_end, "network"));
  if (target.path == "/api/v1/faults") return make_json_response(require_telemetry(front_end, "faults"));
  if (target.path == "/api/v1/records") return make_json_response(list_records(front_end, target.query));
  if (const auto file_name = target.match_segment("/api/v1/records/")) return download_record(front_end, *file_name);
  if (const auto unit = target.match_segment(kUnitsPrefix))
    return make_json_response(get_unit_status(front_end, *unit));
  if (target.path == "/metrics") {
    return make_response(format_prometheus_metrics(get_status(front_end), front_end.get_telemetry("network"),
                                                   front_end.get_statistics()),
                         "text/plain; version=0.0.4; charset=utf-8");
  }
  if (const std::optional<ConsoleAsset> asset = find_console_asset(target.path))
    return make_response(std::string(asset->content), asset->content_type);
  throw_unknown_route(request);
}

Awaitable<HttpResponse> handle_http_write(FrontEnd& front_end, const HttpRequest& request, WallTime arrival_time) {
  const RequestTarget target(request.target());
  const PlantConfig& plant = front_end.get_model().get_plant();
  if (const auto unit_name = target.match_segment(kUnitsPrefix, "/setpoint")) {
    const UnitId unit = find_unit(front_end, *unit_name);
    const SetpointSubmission submission = parse_submission(unit, parse_body(request), arrival_time);
    const SetpointOutcome outcome = co_await front_end.submit_setpoint(submission);
    co_return make_setpoint_response(plant, submission, outcome);
  }
  if (target.path != "/api/v1/faults") throw_unknown_route(request);
  json arguments;
  arguments["event"] = parse_body(request);
  // Validating here keeps invalid requests away from the simulator's thread.
  std::ignore = parse_fault_request(arguments["event"], plant);
  const json reply = co_await front_end.call_simulator(SimulatorCommand::kFault, arguments);
  co_return make_json_response(reply);
}

}  // namespace peerex
