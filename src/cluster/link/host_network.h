#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "cluster/link/reliable_link.h"
#include "core/file.h"

namespace peerex {

/// The protocols that share a host's port.
enum class HostProtocol : std::uint16_t { kNodeCommands, kNodeReplies, kCascade, kRealtime };

[[nodiscard]] constexpr HostStreamId make_stream_id(HostProtocol protocol, std::uint16_t index = 0) {
  return static_cast<HostStreamId>(protocol) << 16 | index;
}

/// Counts a host's sessions with one peer from 1. Messages are reliable and ordered within a session.
using HostSessionId = std::uint32_t;
inline constexpr HostSessionId kNoHostSession = 0;

struct HostStatus {
  HostSessionId session = kNoHostSession;
  /// Time since the peer's last valid packet, not counting time in which this process was stalled itself.
  TimeNs silence_ns = 0;
  /// Between the hosts' std::chrono::steady_clock, which is CLOCK_MONOTONIC.
  ClockSample clock;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t retransmission_count = 0;
};

struct HostMessage {
  HostId sender = 0;
  HostSessionId session = kNoHostSession;
  std::vector<std::byte> content;
};

struct RejectedDatagramCounts {
  /// Without the key, or from an ended session.
  std::uint64_t unauthenticated_count = 0;
  std::uint64_t replayed_count = 0;

  [[nodiscard]] std::uint64_t get_total() const { return unauthenticated_count + replayed_count; }
};

/// One host's UDP port: it keeps an authenticated session with every other host of the placement, which may start in
/// any order. Thread-safe. It starts a thread for receiving, retransmission and heartbeats; a forked child cannot use
/// it.
///
/// Silence alone never ends a session, so no message is lost in a partition. A session ends by end_session(), or when
/// the peer has been silent for the failure timeout and asks for a new one (it restarted, or called end_session()).
class HostNetwork {
 public:
  static constexpr std::size_t kMaxDatagramSize = ReliableLink::kMaxFragmentSize;

  /// Hosts connect only if their `run_description` and their placements' assignments are equal. Binds to loopback if
  /// every host's address is a loopback address. Throws InputError if an address or the port is unusable.
  HostNetwork(Placement placement, HostId self, std::string_view run_description);
  ~HostNetwork();

  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  [[nodiscard]] HostId get_own_id() const { return self_; }
  [[nodiscard]] HostStatus get_status(HostId peer) const;
  [[nodiscard]] RejectedDatagramCounts get_rejected_counts() const;

  /// Waits without limit, and names the peer on standard error every few seconds.
  /// Throws InputError if the peer runs something else.
  HostSessionId wait_for_session(HostId peer);
  /// Discards the session's unacknowledged messages and starts a new handshake, unless the session has already ended.
  void end_session(HostId peer, HostSessionId session);

  /// Does not block. Returns false if `session` has ended, or if 64 MiB would then be unacknowledged.
  bool send_message(HostId peer, HostSessionId session, HostStreamId stream, ByteView content);
  /// Sends at most kMaxDatagramSize bytes once, if there is a session. They arrive at most once, in any order.
  void send_datagram(HostId peer, HostStreamId stream, ByteView content);
  /// Returns the stream's next message or datagram from any peer, or nullopt after `timeout_ns`. A stream that is not
  /// read fills up; it then drops datagrams, and blocks all messages from a peer whose next message is for it.
  [[nodiscard]] std::optional<HostMessage> receive_message(HostStreamId stream, TimeNs timeout_ns);
  /// Waits until each peer has acknowledged all messages or has been silent for the failure timeout.
  void flush_messages();

 private:
  struct Peer;
  struct Stream {
    std::deque<HostMessage> messages;
    std::size_t byte_count = 0;
    std::condition_variable arrival;
  };
  using Lock = std::unique_lock<std::mutex>;

  void run_thread(const std::stop_token& stop);
  // These functions require mutex_.
  void handle_datagram(ByteView datagram);
  void start_session(Peer& peer);
  [[nodiscard]] bool enqueue_message(const Peer& peer, HostStreamId stream_id, std::vector<std::byte>& content);

  Placement placement_;
  HostId self_;
  TimeNs heartbeat_interval_ns_;
  FileDescriptor socket_;
  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Peer>> peers_;
  std::map<HostStreamId, Stream> streams_;
  RejectedDatagramCounts rejected_;
  std::jthread thread_;
};

}  // namespace peerex
