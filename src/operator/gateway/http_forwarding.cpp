#include "operator/gateway/http_forwarding.h"

#include <fmt/core.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "operator/plant/token.h"
#include "operator/view/resume_clock.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;

/// Its value is the plant's token, the arrival time in the receiver's clock, and the client's address.
constexpr const char* kOriginHeader = "Peerex-Origin";
/// The id for a setpoint that has none. The forwarding host must disclose it if the executor does not answer.
constexpr const char* kRequestIdHeader = "Peerex-Request-Id";
constexpr std::chrono::milliseconds kConnectTimeout{100};
/// The clients' network need not connect the hosts, so a failed connection is not tried for each request.
constexpr std::chrono::seconds kReconnectInterval{5};
constexpr std::chrono::milliseconds kEpochPollInterval{20};
constexpr std::chrono::milliseconds kReadTimeout{500};
/// Above the time after which a gateway answers any write.
constexpr std::chrono::seconds kWriteTimeout{30};

struct ForwardingResult {
  bool is_sent = false;
  std::optional<HttpResponse> response;
};

/// An executor that is lost does not answer.
Awaitable<void> close_after_epoch(const ExecutorLink& link, std::uint64_t epoch,
                                  std::weak_ptr<boost::beast::tcp_stream> stream) {
  while (!stream.expired() && link.epoch == epoch) co_await sleep_for(kEpochPollInterval);
  if (const auto open_stream = stream.lock()) open_stream->close();
}

HttpRequest make_forwarded_request(const HttpCall& call, http::verb method, const asio::ip::tcp::endpoint& endpoint,
                                   TimeNs clock_offset_ns) {
  HttpRequest request(method, call.request.target(), 11, call.request.body());
  request.set(http::field::host, fmt::format("{}:{}", endpoint.address().to_string(), endpoint.port()));
  request.set(http::field::max_forwards, "0");
  if (method != http::verb::get) {
    request.set(http::field::authorization, call.request[http::field::authorization]);
    request.set(kOriginHeader,
                fmt::format("{} {} {}", call.front_end.get_options().token,
                            call.arrival_time.time_since_epoch().count() + clock_offset_ns, call.actor.client));
  }
  request.keep_alive(false);
  request.prepare_payload();
  return request;
}

Awaitable<ForwardingResult> forward_call(const HttpCall& call, http::verb method, Clock::duration timeout,
                                         std::string_view generated_request_id = {}) {
  ForwardingResult result;
  FrontEnd& front_end = call.front_end;
  const ExecutorLink* const link = front_end.get_options().executor_link;
  if (link == nullptr || call.request[http::field::max_forwards] == "0") co_return result;
  const int index = front_end.get_model().get_plant().layout.get_role_index(front_end.get_model().get_gateway());
  const std::uint64_t epoch = link->epoch;
  const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4(ntohl(link->address)),
                                         front_end.get_options().endpoints.http_port + index);
  thread_local WallTime next_connection_time;
  if (endpoint.address().is_unspecified() || (link->gateway_mask >> index & 1) == 0 ||
      Clock::now() < next_connection_time)
    co_return result;
  HttpRequest request = make_forwarded_request(call, method, endpoint, link->clock_offset_ns);
  if (!generated_request_id.empty()) request.set(kRequestIdHeader, generated_request_id);
  const std::shared_ptr<void> reservation = co_await reserve_outgoing_connection();
  if (link->epoch != epoch) co_return result;

  const auto stream = std::make_shared<boost::beast::tcp_stream>(co_await asio::this_coro::executor);
  boost::beast::flat_buffer buffer;
  HttpResponse response;
  try {
    stream->expires_after(kConnectTimeout);
    co_await stream->async_connect(endpoint, asio::use_awaitable);
    result.is_sent = true;
    front_end.spawn_task(close_after_epoch(*link, epoch, stream));
    stream->expires_after(timeout);
    co_await http::async_write(*stream, request, asio::use_awaitable);
    co_await http::async_read(*stream, buffer, response, asio::use_awaitable);
    result.response = std::move(response);
  } catch (const boost::system::system_error&) {
    if (!result.is_sent) next_connection_time = Clock::now() + kReconnectInterval;
  }
  co_return result;
}

}  // namespace

Awaitable<std::optional<HttpResponse>> forward_read(const HttpRoute& route, const HttpCall& call) {
  // The other routes are about this host or its users, or have large responses.
  if (!route.pattern.starts_with("/api/") || route.pattern.starts_with("/api/v1/records") || route.role)
    co_return std::nullopt;
  ForwardingResult result = co_await forward_call(call, http::verb::get, kReadTimeout);
  if (!result.response || result.response->result() != HttpStatus::ok) co_return std::nullopt;
  co_return std::move(result.response);
}

Awaitable<std::optional<HttpResponse>> forward_setpoint(const HttpCall& call, const SetpointSubmission& submission) {
  // Only this gateway can tell whether such an attempt has been superseded, and it must itself record an abandoned one.
  if (call.arrival_time < get_resume_time() || submission.declared_kind == AttemptKind::kAbandoned ||
      submission.is_overloaded || call.front_end.has_stored_attempt(submission))
    co_return std::nullopt;
  const std::string request_id = call.front_end.select_request_id(submission);
  const std::string generated_request_id = submission.request_id.empty() ? request_id : "";
  ForwardingResult result = co_await forward_call(call, http::verb::post, kWriteTimeout, generated_request_id);
  if (!result.is_sent || result.response) co_return std::move(result.response);
  co_await call.front_end.store_lost_attempt(submission);
  co_await wait_until_supersedable(call.arrival_time);
  co_return make_json_response(
      {{"result", get_name(SetpointResult::kUnknown)},
       {"reason", get_name(ReplyReason::kTimeout)},
       {"request_id", request_id},
       {"version", 0},
       {"error",
        "the executor has not answered, so the setpoint may or may not take effect; repeat the request with the same "
        "request_id and \"attempt\": \"retry\""}},
      HttpStatus::gateway_timeout);
}

void read_forwarded_origin(HttpCall& call) {
  if (call.request.count(kOriginHeader) == 0) return;
  std::istringstream fields{std::string(call.request[kOriginHeader])};
  std::string token;
  TimeNs arrival_ns = 0;
  if (!(fields >> token >> arrival_ns) || !is_same_token(token, call.front_end.get_options().token))
    throw HttpError(HttpStatus::forbidden, fmt::format("only the plant's hosts may send {}", kOriginHeader));
  fields >> call.actor.client;
  call.generated_request_id = call.request[kRequestIdHeader];
  call.arrival_time = std::min(call.arrival_time, WallTime(std::chrono::nanoseconds(arrival_ns)));
}

}  // namespace peerex
