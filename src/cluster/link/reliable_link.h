#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/link/clock_estimator.h"
#include "cluster/link/secure_session.h"

namespace peerex {

/// Selects the queue in which the receiver finds a message.
using HostStreamId = std::uint32_t;

/// Reliable ordered messages and unreliable datagrams over the payloads of one SecureSession, which may be lost or
/// reordered. It uses a sliding window with selective acknowledgements, does no I/O and reads no clock.
class ReliableLink {
 public:
  static constexpr std::size_t kMaxFragmentSize = SecureSession::kMaxPayloadSize - 56;
  /// The limit of one message, and of all that are not yet acknowledged.
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;

  struct Callbacks {
    std::function<void(ByteView packet, bool is_retransmission)> transmit;
    /// Moves from the content and returns true, or returns false if the stream's queue is full. A datagram is then
    /// dropped, and a message is offered again by the next update().
    std::function<bool(HostStreamId, std::vector<std::byte>&)> deliver;
  };

  ReliableLink(Callbacks callbacks, TimeNs heartbeat_interval_ns)
      : callbacks_(std::move(callbacks)), heartbeat_interval_ns_(heartbeat_interval_ns) {}

  /// Returns false, having sent nothing, if the message would exceed kMaxQueuedBytes.
  [[nodiscard]] bool send_message(HostStreamId stream, ByteView content, TimeNs now_ns);
  /// Requires at most kMaxFragmentSize bytes.
  void send_datagram(HostStreamId stream, ByteView content, TimeNs now_ns);
  void receive_packet(ByteView packet, TimeNs now_ns);
  /// Delivers complete messages, and sends what is due: fragments, an acknowledgement or a heartbeat.
  void update(TimeNs now_ns);

  [[nodiscard]] bool is_flushed() const { return outgoing_.empty(); }
  [[nodiscard]] ClockSample get_clock_sample() const { return clock_.get_best_sample(); }

 private:
  enum class PacketType : std::uint32_t { kAcknowledgement, kDatagram, kFragment, kLastFragment };
  struct PacketHeader;

  struct Fragment {
    PacketType type;
    HostStreamId stream;
    std::vector<std::byte> content;
    int transmission_count = 0;
    /// kNever once it is selectively acknowledged.
    TimeNs next_transmission_ns = 0;
  };

  void apply_acknowledgement(const PacketHeader& header);
  void deliver_messages();
  void send_due_fragments(TimeNs now_ns);
  void send_packet(PacketType type, HostStreamId stream, std::uint64_t sequence, ByteView content, TimeNs now_ns,
                   bool is_retransmission = false);

  Callbacks callbacks_;
  TimeNs heartbeat_interval_ns_;
  ClockEstimator clock_;
  TimeNs next_acknowledgement_ns_ = 0;

  /// The first one has the sequence number acknowledged_count_.
  std::deque<Fragment> outgoing_;
  std::uint64_t acknowledged_count_ = 0;

  /// Fragments of the window that follows the received_count_ consumed ones, by sequence number.
  std::map<std::uint64_t, Fragment> incoming_;
  std::uint64_t received_count_ = 0;
  std::vector<std::byte> partial_message_;
};

}  // namespace peerex
