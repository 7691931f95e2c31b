#pragma once

#include <boost/beast/core/tcp_stream.hpp>

#include "operator/gateway/arrival_clock.h"
#include "operator/gateway/front_end.h"

namespace peerex {

void start_http_server(FrontEnd& front_end, int port);
void start_modbus_server(FrontEnd& front_end, int port);

struct ClientConnection {
  boost::beast::tcp_stream stream;
  /// Since when the server has waited for the client; WallTime::max() while the client waits for the server.
  WallTime idle_since;
  /// The request changes nothing, and waits for earlier ones of its kind.
  bool is_queued = false;
  ArrivalClock arrival_clock{stream.socket().native_handle()};

  /// Also true for a client that has only shut down its sending side, which TCP does not distinguish.
  [[nodiscard]] bool is_shut_down();
};

/// Serves one request of a connection, and returns whether the connection stays open. An exception closes it.
using RequestServer = Awaitable<bool> (*)(FrontEnd&, ClientConnection&, std::string& receive_buffer);

/// Listens on `port`, and calls `serve_request` repeatedly for each connection. Beyond the connection limit it closes
/// a queued connection whose client has shut it down, or else the one that has been idle longest, so neither can lock
/// others out.
[[nodiscard]] Awaitable<void> accept_connections(FrontEnd& front_end, int port, RequestServer serve_request);

}  // namespace peerex
