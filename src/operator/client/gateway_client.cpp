#include "operator/client/gateway_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "core/error.h"
#include "core/request_id.h"
#include "core/setpoint.h"
#include "operator/plant/control_socket.h"
#include "operator/plant/token.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using nlohmann::json;

/// A paused gateway accepts connections and never answers.
constexpr std::chrono::seconds kProbeTimeout{2};
constexpr std::chrono::seconds kRequestTimeout{10};
constexpr int kSetpointAttemptCount = 3;
constexpr std::size_t kMaxResponseBytes = 128 << 20;

[[noreturn]] void throw_unreachable() { throw std::runtime_error("the plant is running, but no gateway answers"); }

[[noreturn]] void throw_rejection(unsigned status, const std::string& body) {
  const std::string message = json::parse(body).at("error");
  if (status >= 500) throw std::runtime_error(message);
  throw InputError("{}", message);
}

/// Returns whether `body` is the error of a gateway of release 0.2.0 about the key "attempt".
bool is_attempt_key_unknown(const std::string& body) {
  return json::parse(body).value("error", "").starts_with(R"(unknown key "attempt")");
}

/// Returns 0 if `status` has no setpoint of the unit.
std::uint64_t find_version(const json& status, const std::string& unit_name) {
  for (const json& unit : status.at("units")) {
    if (unit.at("name") == unit_name && !unit.at("setpoint").is_null()) return unit["setpoint"].at("version");
  }
  return 0;
}

bool is_unit_stale(const json& status, const std::string& unit_name) {
  return std::ranges::any_of(status.at("units"),
                             [&](const json& unit) { return unit.at("name") == unit_name && unit.at("stale"); });
}

}  // namespace

std::string encode_url_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    const bool is_unreserved = std::isalnum(character) || character == '_' || character == '.' || character == '-';
    encoded += is_unreserved ? fmt::format("{:c}", character) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

GatewayClient::GatewayClient(const PlantDirectory& directory, const std::string& unit_name) : directory_(directory) {
  directory.require_running();
  endpoints_ = directory.read_state().endpoints;
  gateways_ = list_gateways();
  int selected_index = 0;
  std::optional<std::tuple<int, bool, int>> max_rank;
  for (; gateway_index_ < std::ssize(gateways_); ++gateway_index_) {
    const std::optional<Response> response = send_request("status", kProbeTimeout);
    if (!response || response->status != 200) continue;
    json status = json::parse(response->body);
    int stale_unit_count = 0;
    int node_count = 0;
    for (const json& unit : status.at("units")) {
      if (!unit_name.empty() && unit.at("name") != unit_name) continue;
      stale_unit_count += unit.at("stale") ? 1 : 0;
      for (const char* key : {"driving_controller_count", "valid_sensor_count", "firing_bridge_count"})
        node_count += unit.value(key, 0);
    }
    const bool are_alarms_current = !status.value("alarms_stale", false);
    const std::tuple rank(-stale_unit_count, are_alarms_current, node_count);
    if (rank <= max_rank) continue;
    max_rank = rank;
    status_ = std::move(status);
    selected_index = gateway_index_;
    if (stale_unit_count == 0 && are_alarms_current) break;
  }
  if (status_.is_null()) throw_unreachable();
  gateway_index_ = selected_index;
}

std::vector<GatewayClient::Gateway> GatewayClient::list_gateways() const {
  std::vector<Gateway> gateways;
  if (exists(directory_.get_host_path())) {
    const json host = json::parse(read_file(directory_.get_host_path()));
    for (const json& entry : host.value("served_gateways", json::array()))
      gateways.push_back({entry.at(0), entry.at(1)});
  }
  for (int index = 0; index < endpoints_.gateway_count; ++index) {
    Gateway gateway{index, endpoints_.get_address(index)};
    if (std::ranges::count(gateways, gateway) == 0) gateways.push_back(std::move(gateway));
  }
  return gateways;
}

std::string GatewayClient::get_console_url() const {
  const auto& [index, address] = gateways_[gateway_index_];
  GatewayEndpoints endpoints = endpoints_;
  if (!endpoints.gateway_addresses.empty()) endpoints.gateway_addresses[index] = address;
  return endpoints.format_url(index);
}

std::string GatewayClient::fetch_body(const std::string& path) {
  std::string server_error;
  for (int attempt = 0; attempt < std::ssize(gateways_); ++attempt, select_next_gateway()) {
    std::optional<Response> response = send_request(path, kRequestTimeout);
    if (!response) continue;
    if (response->status >= 500) {
      server_error = json::parse(response->body).at("error");
      continue;
    }
    if (response->status != 200) throw_rejection(response->status, response->body);
    return std::move(response->body);
  }
  if (!server_error.empty()) throw std::runtime_error(server_error);
  throw_unreachable();
}

json GatewayClient::write_setpoint(const std::string& unit_name, json request) {
  // This call makes all attempts of an id that it generates, so it can tell that none of them wrote anything.
  const bool is_generated = !request.contains("request_id");
  const bool is_declared_retry = request.value("attempt", "") == "retry";
  const bool is_station = unit_name == kStationName;
  const std::optional<ControlMode> mode = parse_enum<ControlMode>(request.value("mode", "voltage"));
  if (is_generated && (is_station || (mode && is_station_mode(*mode)))) {
    const auto version = status_.value(json::json_pointer("/station/version"), std::uint64_t{0});
    request["request_id"] = make_command_request_id(version, generate_token());
    request["attempt"] = "first";
  } else if (is_generated) {
    // A stale version can be below the unit's eviction limit, and an id that names it would be expired at once.
    std::uint64_t version = find_version(status_, unit_name);
    if (is_unit_stale(status_, unit_name)) {
      const int selected_index = gateway_index_;
      for (select_next_gateway(); gateway_index_ != selected_index; select_next_gateway()) {
        const std::optional<Response> response = send_request("status", kProbeTimeout);
        if (response && response->status == 200)
          version = std::max(version, find_version(json::parse(response->body), unit_name));
      }
    }
    request["request_id"] = make_command_request_id(version, generate_token());
    request["attempt"] = "first";
  } else if (is_command_request_id(request["request_id"].get<std::string>())) {
    request["attempt"] = "retry";
  }
  const bool declares_retry =
      request.contains("attempt") || parse_version_tag(request["request_id"].get<std::string>()) != 0;
  const std::string path = (is_station ? "" : "units/") + encode_url_component(unit_name) + "/setpoint";
  const auto start_time = std::chrono::steady_clock::now();
  bool is_unwritten = true;
  json reason = get_name(ReplyReason::kTimeout);
  for (int attempt = 0; attempt < kSetpointAttemptCount; ++attempt, select_next_gateway()) {
    if (!is_unwritten && request.value("attempt", "") == "first") request.erase("attempt");
    // By now the user may have written a newer setpoint elsewhere.
    if (declares_retry && std::chrono::steady_clock::now() >= start_time + kRequestTimeout)
      request["attempt"] = "retry";
    std::optional<Response> response = send_request(path, kRequestTimeout, format_json(request));
    if (response && response->status == 400 && is_attempt_key_unknown(response->body)) {
      if (is_declared_retry) {
        throw InputError(
            "--attempt retry: the running plant is of an earlier release, which cannot recognise a retry; check the "
            "unit's setpoint, and omit --attempt");
      }
      if (request["attempt"] == "retry") {
        // That gateway takes an id without a binding for new, so a quorum read replaces its test of the version.
        const std::string prefix = make_command_request_id(json::parse(fetch_body(path)).at("version"), "");
        if (!request["request_id"].get<std::string>().starts_with(prefix))
          return {{"result", "unknown"}, {"reason", get_name(ReplyReason::kRequestIdExpired)}};
      }
      request.erase("attempt");
      response = send_request(path, kRequestTimeout, format_json(request));
    }
    is_unwritten &= response.has_value();
    if (!response) continue;
    json outcome = json::parse(response->body);
    if (!outcome.contains("result")) throw_rejection(response->status, response->body);
    if (outcome["result"] != "unknown") return outcome;
    // No attempt can write a value that the limits exclude.
    if (outcome.value("error", "").starts_with("value_pu = ")) return outcome;
    reason = outcome.at("reason");
    if (reason == get_name(ReplyReason::kNotParticipating)) return outcome;
    is_unwritten &= reason == get_name(ReplyReason::kNoQuorum) || reason == get_name(ReplyReason::kOverloaded);
    // The other gateway may not know that this is a retry.
    if (reason == get_name(ReplyReason::kRequestIdExpired)) break;
  }
  if (!is_generated || !is_unwritten)
    return {{"result", "unknown"}, {"reason", reason}, {"request_id", request["request_id"]}};
  return {{"result", "refused"}, {"reason", reason}, {"error", "no gateway can write the setpoint now"}};
}

std::optional<GatewayClient::Response> GatewayClient::send_request(const std::string& path,
                                                                   std::chrono::seconds timeout,
                                                                   const std::string& body) const {
  const Gateway& gateway = gateways_[gateway_index_];
  const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(gateway.address), endpoints_.http_port + gateway.index);
  http::request<http::string_body> request(body.empty() ? http::verb::get : http::verb::post, "/api/v1/" + path, 11,
                                           body);
  request.set(http::field::host, fmt::format("{}:{}", gateway.address, endpoint.port()));
  if (!body.empty()) request.set(http::field::authorization, "Bearer " + directory_.load_token());
  request.prepare_payload();

  boost::beast::flat_buffer buffer;
  buffer.reserve(65'536);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxResponseBytes);
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  // After an error the later operations fail too, and the parser stays incomplete.
  socket.async_connect(endpoint, [&](auto...) {
    http::async_write(socket, request, [&](auto...) { http::async_read(socket, buffer, parser, [](auto...) {}); });
  });
  context.run_for(timeout);
  // The gateway may be waiting for a record's file, for which it has a timeout of its own.
  while (!context.stopped() && path.starts_with("records") && send_request("status", kProbeTimeout))
    context.run_for(timeout);
  if (!parser.is_done()) return std::nullopt;
  return Response{parser.get().result_int(), std::move(parser.get().body())};
}

}  // namespace peerex
