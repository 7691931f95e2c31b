#pragma once

#include <atomic>
#include <chrono>
#include <thread>

namespace peerex {

/// While it exists, shuts down the sockets that were opened after its construction, each time that `timeout` passes.
/// The NATS library's own timeout covers neither the TLS handshake nor the first PONG, and it does not expose its
/// socket. Requires that no other thread opens a socket meanwhile.
class HandshakeTimeout {
 public:
  explicit HandshakeTimeout(std::chrono::milliseconds timeout);

  [[nodiscard]] bool has_expired() const { return has_expired_; }

 private:
  std::atomic<bool> has_expired_ = false;
  std::jthread thread_;
};

}  // namespace peerex
