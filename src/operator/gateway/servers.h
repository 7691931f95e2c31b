#pragma once

#include <boost/beast/core/tcp_stream.hpp>

#include "core/resource_limits.h"
#include "operator/gateway/arrival_clock.h"
#include "operator/gateway/front_end.h"

namespace peerex {

void start_http_server(FrontEnd& front_end, int port);
void start_modbus_server(FrontEnd& front_end, int port);
void start_iec104_server(FrontEnd& front_end, int port);

/// These limits apply to each port.
inline constexpr std::size_t kMaxActiveRequestCount = 256;
inline constexpr std::size_t kMaxConnectionCount = 512;
/// The three ports leave a quarter of the descriptors for the gateway's own connections and files.
[[nodiscard]] inline std::size_t get_max_connection_count() {
  return std::min(kMaxConnectionCount, get_open_file_limit() / 4);
}

struct ClientConnection {
  using List = std::vector<std::shared_ptr<ClientConnection>>;

  boost::beast::tcp_stream stream;
  /// The open connections of the port, which include this one.
  List& port_connections;
  /// Since when the server has waited for the first byte of a request; WallTime::max() during a request.
  WallTime idle_since = WallTime::max();
  /// From a successful admit_request() to the end of the response.
  bool has_active_request = false;
  /// The request changes nothing, and waits for earlier ones of its kind.
  bool is_queued = false;
  ArrivalClock arrival_clock{stream.socket().native_handle()};

  /// Call it when a request has been read. Returns false if the server must answer that it is busy. At
  /// kMaxActiveRequestCount, a queued request whose client has shut down its connection gives way.
  [[nodiscard]] bool admit_request();
  /// Returns whether new clients must wait for a connection to end.
  [[nodiscard]] bool is_port_full() const { return port_connections.size() >= get_max_connection_count(); }
  /// Also true for a client that has only shut down its sending side, which TCP does not distinguish.
  [[nodiscard]] bool is_shut_down();
};

/// Serves one request of a connection, and returns whether the connection stays open. An exception closes it.
using RequestServer = std::function<Awaitable<bool>(FrontEnd&, ClientConnection&, std::string& receive_buffer)>;

/// Listens on `port`, and calls `serve_request` repeatedly for each connection. At the port's limit, a new client
/// waits in the listen queue until a connection ends, or has been idle for so long that it is closed.
[[nodiscard]] Awaitable<void> accept_connections(FrontEnd& front_end, int port, RequestServer serve_request);

}  // namespace peerex
