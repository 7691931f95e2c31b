#include "operator/gateway/servers.h"

#include <poll.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "core/diagnostic.h"

namespace peerex {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// A client that has paused for less may be about to send its next request.
constexpr std::chrono::seconds kMinIdleTime{1};
constexpr std::chrono::milliseconds kFullPortPollInterval{1};
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::chrono::milliseconds kArrivalSampleInterval{100};

/// Shares the port with its PortReservations. A failure, as when the address is gone, must not stop the gateway's
/// steps.
Awaitable<tcp::acceptor> open_acceptor(tcp::endpoint endpoint) {
  const auto executor = co_await asio::this_coro::executor;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      tcp::acceptor acceptor(executor, endpoint.protocol());
      const int enabled = 1;
      for (const int option : {SO_REUSEADDR, SO_REUSEPORT})
        setsockopt(acceptor.native_handle(), SOL_SOCKET, option, &enabled, sizeof enabled);
      acceptor.bind(endpoint);
      acceptor.listen();
      co_return acceptor;
    } catch (const boost::system::system_error& error) {
      if (is_first_attempt)
        print_diagnostic("peerex: cannot listen on port {}: {}; retrying\n", endpoint.port(), error.code().message());
    }
    co_await sleep_for(kRetryInterval);
  }
}

Awaitable<void> serve_connection(FrontEnd& front_end, ClientConnection& connection, RequestServer serve_request) {
  connection.stream.socket().set_option(tcp::no_delay(true));
  std::string receive_buffer;
  for (bool is_open = true; is_open;) is_open = co_await serve_request(front_end, connection, receive_buffer);
}

Awaitable<void> sample_arrivals(const ClientConnection::List& connections) {
  while (true) {
    co_await sleep_for(kArrivalSampleInterval);
    for (const auto& connection : connections) {
      if (connection->stream.socket().is_open()) connection->arrival_clock.sample_byte_count();
    }
  }
}

bool is_abandoned(const std::shared_ptr<ClientConnection>& connection) {
  return connection->is_queued && connection->is_shut_down();
}

Awaitable<void> wait_for_free_connection(ClientConnection::List& connections) {
  while (connections.size() >= get_max_connection_count()) {
    const auto oldest = std::ranges::min_element(connections, {}, &ClientConnection::idle_since);
    boost::system::error_code error;
    if ((*oldest)->idle_since <= std::chrono::steady_clock::now() - kMinIdleTime &&
        (*oldest)->stream.socket().available(error) == 0) {
      (*oldest)->stream.close();
      connections.erase(oldest);
    } else {
      co_await sleep_for(kFullPortPollInterval);
    }
  }
}

}  // namespace

bool ClientConnection::admit_request() {
  if (std::ranges::count_if(port_connections, &ClientConnection::has_active_request) >=
      std::ptrdiff_t{kMaxActiveRequestCount}) {
    const auto abandoned = std::ranges::find_if(port_connections, is_abandoned);
    if (abandoned == port_connections.end()) return false;
    (*abandoned)->stream.close();
    port_connections.erase(abandoned);
  }
  has_active_request = true;
  return true;
}

bool ClientConnection::is_shut_down() {
  pollfd request{stream.socket().native_handle(), POLLRDHUP, 0};
  return poll(&request, 1, 0) == 1;
}

Awaitable<void> accept_connections(FrontEnd& front_end, int port, RequestServer serve_request) {
  const tcp::endpoint endpoint(asio::ip::make_address(front_end.get_options().endpoints.address), port);
  tcp::acceptor acceptor = co_await open_acceptor(endpoint);
  ClientConnection::List connections;
  front_end.spawn_task(sample_arrivals(connections));
  while (true) {
    boost::system::error_code error;
    tcp::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (error) {
      co_await sleep_for(kRetryInterval);
      continue;
    }
    co_await wait_for_free_connection(connections);
    const auto connection =
        std::make_shared<ClientConnection>(ClientConnection{boost::beast::tcp_stream(std::move(socket)), connections});
    connections.push_back(connection);
    asio::co_spawn(acceptor.get_executor(), serve_connection(front_end, *connection, serve_request),
                   [&connections, connection](const std::exception_ptr&) { std::erase(connections, connection); });
  }
}

}  // namespace peerex
