#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "operator/audit/users.h"
#include "operator/gateway/front_end.h"
#include "operator/gateway/http_target.h"
#include "operator/gateway/servers.h"

namespace peerex {

using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;
using HttpResponse = boost::beast::http::response<boost::beast::http::string_body>;
using HttpStatus = boost::beast::http::status;

/// Ends a request with `status` and the body {"error": message}.
struct HttpError : std::runtime_error {
  HttpError(HttpStatus response_status, const std::string& message)
      : std::runtime_error(message), status(response_status) {}

  HttpStatus status;
};

[[nodiscard]] HttpResponse make_json_response(const nlohmann::json& body, HttpStatus status = HttpStatus::ok);

[[nodiscard]] HttpResponse make_response(std::string body, std::string_view content_type,
                                         HttpStatus status = HttpStatus::ok);
/// Answers a setpoint for which SetpointOutcome::is_host_unavailable. `request_id` is the client's, or empty.
[[nodiscard]] HttpResponse make_unavailable_host_response(const std::string& request_id);
/// Throws InputError unless the body is a JSON object.
[[nodiscard]] nlohmann::json parse_body(const HttpRequest& request);
/// `key` names the parameter in the InputError.
[[nodiscard]] std::size_t parse_count(std::string_view key, std::string_view text);

/// Returns the next part of a response's body, or an empty string at its end. An exception ends the connection, so that
/// the client sees an incomplete response.
using BodySource = std::function<Awaitable<std::string>()>;

/// A request that has been matched to a route, and authorised for it.
struct HttpCall {
  FrontEnd& front_end;
  ClientConnection& connection;
  const HttpRequest& request;
  const HttpTarget& target;
  /// The path segment at the "*" of the route's pattern.
  std::string argument;
  WallTime arrival_time;
  /// Set if the route needs a role.
  User user;
  /// It has a user only if the route needs a role.
  Actor actor;
  /// A handler sets it to send a body that is too large for memory.
  BodySource& body_source;
  /// The id that a forwarding host has generated for a setpoint, or empty.
  std::string generated_request_id;
};

/// Waits for the earlier requests of a kind that changes nothing. Throws if accept_connections() has closed the
/// connection meanwhile.
[[nodiscard]] Awaitable<std::shared_ptr<void>> acquire_request_lock(const HttpCall& call, CoroutineMutex& mutex);
/// Throws HttpError unless FrontEnd::synchronize_view() succeeds.
[[nodiscard]] Awaitable<void> require_current_view(FrontEnd& front_end);
/// Throws HttpError for an unknown `name`.
[[nodiscard]] UnitId find_unit(const FrontEnd& front_end, std::string_view name);
/// Throws HttpError if the request is older than kMaxRequestAge.
void check_request_age(const HttpCall& call);

struct HttpRoute {
  boost::beast::http::verb method;
  /// As in HttpTarget::match_path().
  std::string_view pattern;
  /// Throws HttpError, or InputError for an invalid request.
  Awaitable<HttpResponse> (*handle_call)(const HttpCall&);
  /// Without one, the route needs no token.
  std::optional<Role> role;
  /// Of a route that writes: its name in the audit log.
  std::string_view action;
};

/// Returns the routes of docs/operating.md that match the path of `target`: one for each method that it supports.
[[nodiscard]] std::vector<HttpRoute> find_http_routes(const HttpTarget& target);

}  // namespace peerex
