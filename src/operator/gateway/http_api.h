#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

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

/// A request that has been matched to a route and, if it writes, authorised.
struct HttpCall {
  FrontEnd& front_end;
  ClientConnection& connection;
  const HttpRequest& request;
  const HttpTarget& target;
  /// The path segment at the "*" of the route's pattern.
  std::string argument;
  WallTime arrival_time;
};

struct HttpRoute {
  boost::beast::http::verb method;
  /// As in HttpTarget::match_path().
  std::string_view pattern;
  /// Throws HttpError, or InputError for an invalid request.
  Awaitable<HttpResponse> (*handle_call)(const HttpCall&);
};

/// Returns the routes of docs/operating.md that match the path of `target`: one for each method that it supports.
[[nodiscard]] std::vector<HttpRoute> find_http_routes(const HttpTarget& target);

}  // namespace peerex
