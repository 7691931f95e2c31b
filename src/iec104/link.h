#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <stdexcept>
#include <vector>

namespace peerex::iec104 {

using Bytes = std::vector<std::uint8_t>;
using BytesView = std::span<const std::uint8_t>;

/// The client has broken the protocol, or does not keep up. Its connection must be closed.
struct ProtocolError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline constexpr std::size_t kHeaderSize = 2;
inline constexpr std::size_t kMaxAsduSize = 249;

/// Returns the number of bytes that follow the first kHeaderSize bytes of a frame. Throws ProtocolError.
[[nodiscard]] std::size_t parse_body_size(BytesView header);

/// The server's side of one connection's transport protocol (APCI): start and stop, sequence numbers, flow control and
/// timeouts, with the standard's default parameters. It does no I/O.
class Link {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// k
  static constexpr std::size_t kMaxUnacknowledgedCount = 12;
  /// t1
  static constexpr std::chrono::seconds kAcknowledgementTimeout{15};
  /// t3
  static constexpr std::chrono::seconds kIdleTimeout{20};
  static constexpr std::size_t kMaxQueuedCount = 4096;

  explicit Link(Time now) : receive_time_(now) {}

  /// `body` is a frame without its header. Returns its ASDU, if it has one. Throws ProtocolError.
  [[nodiscard]] std::optional<BytesView> receive_frame(BytesView body, Time now);
  /// Discards `asdu` before the first start of the data transfer. After a stop, it waits for the next start.
  void queue_asdu(Bytes asdu);
  /// Returns the frames to send now. Call it after each other call, and periodically. Throws ProtocolError after
  /// kAcknowledgementTimeout, and beyond kMaxQueuedCount.
  [[nodiscard]] Bytes take_output(Time now);
  [[nodiscard]] bool is_started() const { return state_ == State::kStarted; }

 private:
  enum class State : std::uint8_t { kStopped, kStarted, kStopping };

  void receive_function(std::uint8_t function);
  void receive_acknowledgement(std::uint16_t sequence);
  void append_frame(std::uint16_t first_field, std::uint16_t second_field, BytesView asdu = {});

  State state_ = State::kStopped;
  bool was_started_ = false;
  /// As on the wire: twice the number of frames, modulo 2^16.
  std::uint16_t send_sequence_ = 0;
  std::uint16_t receive_sequence_ = 0;
  bool owes_acknowledgement_ = false;
  /// Of the frames that the client has not acknowledged, oldest first.
  std::deque<Time> send_times_;
  std::deque<Bytes> queue_;
  Time receive_time_;
  /// Set while a test frame is unconfirmed.
  std::optional<Time> test_time_;
  Bytes output_;
};

}  // namespace peerex::iec104
