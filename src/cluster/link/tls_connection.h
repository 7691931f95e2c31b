#pragma once

#include <poll.h>

#include <memory>
#include <optional>
#include <vector>

#include "cluster/link/plant_key.h"
#include "core/file.h"
#include "core/time.h"

struct ssl_ctx_st;
struct ssl_st;

namespace peerex {

/// TLS 1.3 with the plant key as an external pre-shared key and ephemeral Diffie-Hellman. There are no certificates.
class TlsContext {
 public:
  explicit TlsContext(const PlantKey& key);

 private:
  friend class TlsConnection;
  std::shared_ptr<ssl_ctx_st> context_;
};

struct TrafficCounts {
  std::uint64_t sent_byte_count = 0;
  /// TCP segments.
  std::uint64_t retransmission_count = 0;

  TrafficCounts& operator+=(const TrafficCounts& other) {
    sent_byte_count += other.sent_byte_count;
    retransmission_count += other.retransmission_count;
    return *this;
  }
};

/// Messages over one TLS connection. It has no thread: the handshake and all transfers advance in the calls of its
/// user, which is one thread at a time.
class TlsConnection {
 public:
  static constexpr std::size_t kMaxMessageSize = std::size_t{64} << 20;
  enum class Role : std::uint8_t { kClient, kServer };

  /// `socket` is a non-blocking TCP socket, which may still be connecting.
  TlsConnection(const TlsContext& context, FileDescriptor socket, Role role);
  TlsConnection(TlsConnection&&) = delete;
  /// Ends the connection even if a forked child still has the socket.
  ~TlsConnection();

  /// Queues the concatenation of the arguments as one message, and sends as much as is possible without blocking.
  void send_message(ByteView head, ByteView tail = {});
  /// Sends queued bytes and waits for the next message, which is valid until the next call and is aligned to 8 bytes.
  /// Returns nullopt after `timeout_ns`, or at once if the connection has closed.
  [[nodiscard]] std::optional<ByteView> receive_message(TimeNs timeout_ns);
  /// Sends as many queued bytes as is possible without blocking. Returns true if none remain.
  bool flush_output();

  [[nodiscard]] bool is_open() const { return is_open_; }
  /// True if TLS closed the connection: the other end has another key or protocol, or bytes were changed.
  [[nodiscard]] bool has_protocol_error() const { return has_protocol_error_; }
  [[nodiscard]] bool has_received_bytes() const;
  /// The events after which a call can make progress, once receive_message() has returned nullopt.
  [[nodiscard]] pollfd get_poll_request() const;
  [[nodiscard]] TrafficCounts get_traffic() const;
  /// Returns the key for what the end with `sender` sends outside this connection. Requires a received message.
  [[nodiscard]] PlantKey export_key(Role sender) const;

 private:
  [[nodiscard]] std::optional<ByteView> read_message();
  /// Returns false if `buffer` is not yet full; `size` counts the bytes that it has.
  [[nodiscard]] bool fill_buffer(std::span<std::byte> buffer, std::size_t& size);
  void handle_error();

  FileDescriptor socket_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  bool is_open_ = true;
  bool has_protocol_error_ = false;
  bool is_socket_full_ = false;

  std::vector<std::byte> output_;
  std::size_t output_offset_ = 0;
  /// A message is its size followed by its content.
  std::uint32_t input_header_ = 0;
  std::size_t input_header_size_ = 0;
  std::vector<std::byte> input_;
  std::size_t input_size_ = 0;
};

}  // namespace peerex
