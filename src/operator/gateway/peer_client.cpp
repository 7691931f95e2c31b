#include "operator/gateway/peer_client.h"

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

namespace peerex {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

Awaitable<void> send_notice(const FrontEndOptions& options, std::string address, int port,
                            SetpointSubmission submission, std::chrono::milliseconds timeout) {
  const bool is_station = submission.unit == kNoUnit;
  const nlohmann::json body{
      {"value_pu", submission.value_pu},
      {"mode", is_station ? get_name(get_station_mode(submission.mode)) : get_name(submission.mode)},
      {"request_id", submission.request_id},
      {"attempt", "abandoned"}};
  const std::string target = is_station ? "station" : "units/" + get_unit_name(submission.unit);
  http::request<http::string_body> request(http::verb::post, fmt::format("/api/v1/{}/setpoint", target), 11,
                                           body.dump());
  request.set(http::field::host, fmt::format("{}:{}", address, port));
  request.set(http::field::authorization, "Bearer " + options.token);
  request.keep_alive(false);
  request.prepare_payload();

  const std::shared_ptr<void> reservation = co_await reserve_outgoing_connection();
  boost::beast::tcp_stream stream(co_await asio::this_coro::executor);
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> response;
  stream.expires_after(timeout);
  try {
    const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(address), port);
    co_await stream.async_connect(endpoint, asio::use_awaitable);
    co_await http::async_write(stream, request, asio::use_awaitable);
    co_await http::async_read(stream, buffer, response, asio::use_awaitable);
  } catch (const boost::system::system_error&) {
    // The peer copies the id from this gateway's log once a LAN connects them.
    co_return;
  }
}

}  // namespace

Awaitable<void> report_abandoned_attempt(const FrontEndOptions& options, int peer_index, SetpointSubmission submission,
                                         std::chrono::milliseconds timeout) {
  // Each host serves both gateways. Of their two addresses, one can be that of this host, which may lack a majority.
  std::set<std::string> addresses;
  for (int index = 0; index < options.endpoints.gateway_count; ++index)
    addresses.insert(options.endpoints.get_address(index));
  const auto executor = co_await asio::this_coro::executor;
  const auto timer = std::make_shared<asio::steady_timer>(executor, WallTime::max());
  const auto pending_count = std::make_shared<std::size_t>(addresses.size());
  for (const std::string& address : addresses) {
    asio::co_spawn(executor,
                   send_notice(options, address, options.endpoints.http_port + peer_index, submission, timeout),
                   [timer, pending_count](const std::exception_ptr& /*error*/) {
                     if (--*pending_count == 0) timer->expires_at(WallTime::min());
                   });
  }
  boost::system::error_code cancellation;
  co_await timer->async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
}

}  // namespace peerex
