#include "operator/gateway/peer_client.h"

#include <fmt/core.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

namespace peerex {

namespace asio = boost::asio;
namespace http = boost::beast::http;

Awaitable<void> report_abandoned_attempt(const FrontEndOptions& options, int peer_index, SetpointSubmission submission,
                                         std::chrono::milliseconds timeout) {
  const std::string address = options.endpoints.get_address(peer_index);
  const int port = options.endpoints.http_port + peer_index;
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

}  // namespace peerex
