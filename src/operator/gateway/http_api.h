#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "operator/gateway/front_end.h"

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

// The routes of docs/operating.md. They throw HttpError, or InputError for an invalid request.

[[nodiscard]] HttpResponse handle_http_read(const FrontEnd& front_end, const HttpRequest& request);
/// Requires an authorised request.
[[nodiscard]] Awaitable<HttpResponse> handle_http_write(FrontEnd& front_end, const HttpRequest& request,
                                                        WallTime arrival_time);

}  // namespace peerex
