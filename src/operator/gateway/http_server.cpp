#include <fmt/chrono.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "core/error.h"
#include "operator/gateway/http_api.h"
#include "operator/gateway/http_authorization.h"
#include "operator/gateway/http_forwarding.h"
#include "operator/gateway/servers.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr int kDefaultHttpPort = 80;
constexpr unsigned kChunkedHttpVersion = 11;
constexpr std::size_t kMaxHeaderBytes = 16'384;
constexpr std::size_t kMaxBodyBytes = 4096;
/// From the end of the previous response to the end of the request.
constexpr std::chrono::seconds kRequestTimeout{5};
/// Without progress of a response.
constexpr std::chrono::seconds kResponseTimeout{30};
/// With megabytes in its send buffer, a socket would show a slow client's progress too late.
constexpr int kMaxUnsentBytes = 65'536;
constexpr std::chrono::seconds kLingerTimeout{1};

/// Browsers omit the default port from an origin.
std::string format_origin(std::string_view name, int port) {
  return port == kDefaultHttpPort ? fmt::format("http://{}", name) : fmt::format("http://{}:{}", name, port);
}

/// Returns the origins of the plant's consoles as this client names them. Refuses a Host that is a DNS name other than
/// options.dns_names, because a foreign site can resolve its own name to this address.
std::vector<std::string> list_console_origins(const FrontEndOptions& options, std::string_view host) {
  const GatewayEndpoints& endpoints = options.endpoints;
  // An IPv6 address, as of a tunnel's local end, is in brackets.
  const bool is_ipv6 = host.starts_with('[') && host.find(']') != std::string_view::npos;
  const std::string name(host.substr(0, is_ipv6 ? host.find(']') + 1 : host.find(':')));
  const std::string_view suffix = host.substr(name.size());
  if (!suffix.empty() && (suffix[0] != ':' || suffix.find_first_not_of("0123456789", 1) != std::string_view::npos))
    throw HttpError(HttpStatus::forbidden, fmt::format("Host \"{}\": only a port may follow \"{}\"", host, name));
  boost::system::error_code error;
  const asio::ip::address address = asio::ip::make_address(is_ipv6 ? name.substr(1, name.size() - 2) : name, error);
  const bool is_local_only = asio::ip::make_address_v4(endpoints.address).is_loopback();
  const auto is_name = [&](std::string_view candidate) { return boost::beast::iequals(name, candidate); };
  if (!is_name("localhost") && std::ranges::none_of(options.dns_names, is_name) &&
      (error || (is_local_only && !address.is_loopback()))) {
    throw HttpError(
        HttpStatus::forbidden,
        fmt::format(
            "Host \"{}\" is neither localhost nor this gateway's IP address; `peerex up --dns-name` allows a name",
            host));
  }
  std::vector origins{fmt::format("http://{}", host)};
  const bool has_placement = !endpoints.gateway_addresses.empty();
  for (const GatewayEndpoints& station : options.list_endpoints()) {
    for (int index = 0; index < station.gateway_count; ++index) {
      const int port = station.http_port + index;
      // A tunnel gives every gateway the same local name.
      if (!has_placement || error || address.is_loopback()) origins.push_back(format_origin(name, port));
      for (const std::string& dns_name : options.dns_names) origins.push_back(format_origin(dns_name, port));
      if (has_placement) origins.push_back(format_origin(station.get_address(index), port));
    }
  }
  for (const auto& [index, addresses] : endpoints.console_addresses) {
    for (const std::string& other_address : addresses)
      origins.push_back(format_origin(other_address, endpoints.http_port + index));
  }
  return origins;
}

/// Checks Host and Origin, and adds the response headers that let one gateway's console use the other gateway.
void check_origin(const FrontEndOptions& options, const HttpRequest& request, http::fields& headers) {
  const std::vector<std::string> origins = list_console_origins(options, request[http::field::host]);
  headers.set("Content-Security-Policy",
              fmt::format("default-src 'self'; style-src 'self' 'unsafe-inline'; connect-src 'self' {}; "
                          "frame-ancestors 'none'; base-uri 'none'",
                          fmt::join(origins, " ")));
  if (request.count(http::field::origin) == 0) return;
  const std::string_view origin = request[http::field::origin];
  if (std::ranges::count(origins, origin) == 0)
    throw HttpError(HttpStatus::forbidden, fmt::format("Origin \"{}\" is not a console of this plant", origin));
  headers.set(http::field::access_control_allow_origin, origin);
  headers.set(http::field::access_control_allow_headers, "Authorization, Content-Type");
}

/// The authority of a target such as "http://localhost/metrics" replaces Host (RFC 9112, section 3.2.2).
void convert_to_origin_form(HttpRequest& request) {
  constexpr std::string_view kScheme = "http://";
  const std::string target(request.target());
  if (!boost::beast::iequals(target.substr(0, kScheme.size()), kScheme)) return;
  const std::size_t path_index = std::min(target.find_first_of("/?", kScheme.size()), target.size());
  request.set(http::field::host, target.substr(kScheme.size(), path_index - kScheme.size()));
  request.target((target[path_index] == '/' ? "" : "/") + target.substr(path_index));
}

HttpResponse make_error_response(HttpStatus status, std::string_view message) {
  HttpResponse response = make_json_response({{"error", message}}, status);
  if (status == HttpStatus::unauthorized) response.set(http::field::www_authenticate, "Bearer");
  return response;
}

bool is_setpoint_write(const HttpRequest& request) {
  return request.method() == http::verb::post && request.target().ends_with("/setpoint");
}

bool has_client_given_up(ClientConnection& connection, WallTime arrival_time) {
  pollfd socket{connection.stream.socket().native_handle(), POLLRDHUP, 0};
  return std::chrono::steady_clock::now() > arrival_time + kMinClientTimeout && poll(&socket, 1, 0) > 0;
}

HttpResponse make_busy_response(const HttpRequest& request) {
  nlohmann::json body{{"error", fmt::format("the gateway is serving {} other requests; this one changed nothing",
                                            kMaxActiveRequestCount)},
                      {"reason", get_name(ReplyReason::kOverloaded)}};
  // Another attempt with the same request_id can still take effect.
  if (is_setpoint_write(request)) body["result"] = get_name(SetpointResult::kUnknown);
  return make_json_response(body, HttpStatus::service_unavailable);
}

HttpResponse make_parse_error_response(const boost::system::error_code& error) {
  if (error == http::error::body_limit)
    return make_error_response(HttpStatus::payload_too_large, fmt::format("the body exceeds {} bytes", kMaxBodyBytes));
  if (error == http::error::header_limit) {
    return make_error_response(HttpStatus::request_header_fields_too_large,
                               fmt::format("the header exceeds {} bytes", kMaxHeaderBytes));
  }
  return make_error_response(HttpStatus::bad_request, "invalid HTTP request: " + error.message());
}

std::string format_allowed_methods(const std::vector<HttpRoute>& routes) {
  std::string methods;
  for (const HttpRoute& route : routes) {
    methods += fmt::format("{}, {}", std::string_view(to_string(route.method)),
                           route.method == http::verb::get ? "HEAD, " : "");
  }
  return methods + "OPTIONS";
}

Awaitable<HttpResponse> dispatch_request(FrontEnd& front_end, ClientConnection& connection, const HttpRequest& request,
                                         WallTime arrival_time, http::fields& headers, BodySource& body_source) {
  const http::verb method = request.method() == http::verb::head ? http::verb::get : request.method();
  const HttpTarget target(request.target());
  const std::vector<HttpRoute> routes = find_http_routes(target);
  const auto route = std::ranges::find(routes, method, &HttpRoute::method);
  if (route == routes.end()) {
    if (!routes.empty()) headers.set(http::field::allow, format_allowed_methods(routes));
    // A browser's preflight must succeed for any path, or the page cannot read the error of the request itself.
    if (method == http::verb::options) co_return HttpResponse(HttpStatus::ok, request.version());
    const std::string message = fmt::format("no route for {} {}", std::string_view(request.method_string()),
                                            std::string_view(request.target()));
    if (routes.empty()) throw HttpError(HttpStatus::not_found, message);
    throw HttpError(HttpStatus::method_not_allowed, message + "; the path allows " + format_allowed_methods(routes));
  }
  // The quorum read goes through the log itself.
  const bool reads_view = method == http::verb::get && route->pattern != "/*" && !route->pattern.ends_with("/setpoint");
  HttpCall call{front_end,    connection, request, target,     *target.match_path(route->pattern),
                arrival_time, {},         {},      body_source};
  call.actor = make_client_actor(connection.stream.socket().native_handle(), "http");
  read_forwarded_origin(call);
  if (method == http::verb::get) {
    std::optional<HttpResponse> response = co_await forward_read(*route, call);
    if (response) co_return std::move(*response);
  }
  if (reads_view) co_await require_current_view(front_end);
  if (route->role) co_await authorize_call(*route, call);
  if (method != http::verb::get) std::ignore = target.parse_query({});
  co_return co_await route->handle_call(call);
}

Awaitable<HttpResponse> handle_request(FrontEnd& front_end, ClientConnection& connection, const HttpRequest& request,
                                       WallTime arrival_time, http::fields& headers, BodySource& body_source) {
  try {
    check_origin(front_end.get_options(), request, headers);
    const bool is_admitted = connection.admit_request();
    if (!is_admitted && !is_setpoint_write(request)) co_return make_busy_response(request);
    // Beyond the limit this only records the id, so that its retry cannot replace a newer setpoint.
    HttpResponse response =
        co_await dispatch_request(front_end, connection, request, arrival_time, headers, body_source);
    if (is_setpoint_write(request) && has_client_given_up(connection, arrival_time)) front_end.start_shedding();
    co_return is_admitted ? std::move(response) : make_busy_response(request);
  } catch (const HttpError& error) {
    co_return make_error_response(error.status, error.what());
  } catch (const InputError& error) {
    co_return make_error_response(HttpStatus::bad_request, error.what());
  } catch (const RefusedRequest& error) {
    co_return make_json_response({{"error", error.what()}, {"result", get_name(SetpointResult::kRefused)}},
                                 HttpStatus::service_unavailable);
  } catch (const UnconfirmedRequest& error) {
    co_return make_json_response({{"error", error.what()}, {"result", get_name(SetpointResult::kUnknown)}},
                                 HttpStatus::internal_server_error);
  } catch (const std::exception& error) {
    co_return make_error_response(HttpStatus::internal_server_error, error.what());
  }
}

/// Closing a socket that has unread input resets the connection, and the client can then lose the response.
Awaitable<void> close_gracefully(boost::beast::tcp_stream& stream) {
  stream.socket().shutdown(asio::socket_base::shutdown_send);
  stream.expires_after(kLingerTimeout);
  std::array<char, kMaxHeaderBytes> discarded;
  for (boost::system::error_code error; !error;)
    co_await stream.async_read_some(asio::buffer(discarded), asio::redirect_error(asio::use_awaitable, error));
}

Awaitable<void> write_response(ClientConnection& connection, const HttpResponse& response, bool omits_body,
                               const BodySource& body_source) {
  setsockopt(connection.stream.socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes,
             sizeof kMaxUnsentBytes);
  http::response_serializer<HttpResponse::body_type> serializer(response);
  const bool writes_header_only = omits_body || body_source;
  serializer.split(writes_header_only);
  while (!(writes_header_only ? serializer.is_header_done() : serializer.is_done())) {
    connection.stream.expires_after(kResponseTimeout);
    co_await http::async_write_some(connection.stream, serializer, asio::use_awaitable);
  }
  for (bool has_more = body_source && !omits_body; has_more;) {
    std::string part = co_await body_source();
    has_more = !part.empty();
    if (response.chunked()) part = fmt::format("{:x}\r\n{}\r\n", part.size(), part);
    connection.stream.expires_after(kResponseTimeout);
    co_await asio::async_write(connection.stream, asio::buffer(part), asio::use_awaitable);
  }
}

Awaitable<bool> serve_http_request(FrontEnd& front_end, ClientConnection& connection, std::string& receive_buffer) {
  boost::beast::tcp_stream& stream = connection.stream;
  http::request_parser<http::string_body> parser;
  parser.header_limit(kMaxHeaderBytes);
  parser.body_limit(kMaxBodyBytes);
  auto buffer = asio::dynamic_buffer(receive_buffer, kMaxHeaderBytes + kMaxBodyBytes);
  boost::system::error_code error;
  stream.expires_after(kRequestTimeout);
  if (receive_buffer.empty()) {
    connection.idle_since = std::chrono::steady_clock::now();
    co_await asio::async_read(stream, buffer, asio::transfer_at_least(1),
                              asio::redirect_error(asio::use_awaitable, error));
    connection.idle_since = WallTime::max();
    if (error) co_return false;
  }
  co_await http::async_read_header(stream, buffer, parser, asio::redirect_error(asio::use_awaitable, error));
  if (!error && !parser.is_done() && boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    const HttpResponse interim_response(HttpStatus::continue_, parser.get().version());
    co_await http::async_write(stream, interim_response, asio::use_awaitable);
  }
  if (!error) co_await http::async_read(stream, buffer, parser, asio::redirect_error(asio::use_awaitable, error));
  if (error == http::error::end_of_stream || error == boost::beast::error::timeout) co_return false;

  HttpResponse response;
  http::fields headers;
  BodySource body_source;
  if (error) {
    response = make_parse_error_response(error);
  } else {
    const WallTime arrival_time = connection.arrival_clock.get_arrival_time(buffer.size());
    convert_to_origin_form(parser.get());
    response = co_await handle_request(front_end, connection, parser.get(), arrival_time, headers, body_source);
    response.version(parser.get().version());
  }
  for (const auto& header : headers) response.set(header.name_string(), header.value());
  response.set(http::field::date, fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  if (response.result() == HttpStatus::service_unavailable) response.set(http::field::retry_after, "1");
  response.keep_alive(!error && parser.get().keep_alive() && !connection.is_port_full());
  if (!body_source) {
    response.prepare_payload();
  } else if (response.version() >= kChunkedHttpVersion) {
    response.chunked(true);
  } else {
    response.keep_alive(false);
  }
  co_await write_response(connection, response, parser.get().method() == http::verb::head, body_source);
  connection.has_active_request = false;
  if (!response.keep_alive()) co_await close_gracefully(stream);
  co_return response.keep_alive();
}

}  // namespace

void start_http_server(FrontEnd& front_end, int port) {
  front_end.spawn_task(accept_connections(front_end, port, serve_http_request));
}

}  // namespace peerex
