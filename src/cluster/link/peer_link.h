#pragma once

#include "cluster/link/clock_estimator.h"
#include "cluster/link/datagram_cipher.h"
#include "cluster/link/host_network.h"
#include "cluster/link/host_sockets.h"

namespace peerex {

/// Everything that a host keeps for one other host: the session, its present connection and the datagram keys.
/// Not thread-safe.
///
/// Heartbeats are datagrams, so neither a large transfer nor a retransmission timeout of TCP delays them. A connection
/// that is silent is replaced, because TCP's backoff would prolong a partition by up to its own length.
class PeerLink {
 public:
  using Deliver = std::function<bool(HostStreamId, HostMessage&)>;

  PeerLink(const HostSockets& sockets, HostId self, HostId peer, TimeNs failure_timeout_ns, Deliver deliver);

  [[nodiscard]] static TimeNs get_heartbeat_interval_ns(TimeNs failure_timeout_ns);
  /// The time for which a connection may be silent.
  [[nodiscard]] TimeNs get_connection_timeout_ns() const { return connection_timeout_ns_; }
  [[nodiscard]] const HostStatus& get_status() const { return status_; }
  [[nodiscard]] bool has_session(HostSessionId session) const { return multiplexer_ && status_.session == session; }
  /// The random number by which both hosts know the session, or 0.
  [[nodiscard]] std::uint64_t get_session_token() const { return session_token_; }
  [[nodiscard]] bool is_connected() const { return connection_ != nullptr; }
  [[nodiscard]] bool is_flushed() const { return !multiplexer_ || multiplexer_->is_flushed(); }

  /// Continues the session on `connection` if it has `session_token`, and otherwise starts a new one.
  void adopt_connection(std::unique_ptr<TlsConnection> connection, TlsConnection::Role role,
                        std::uint64_t session_token);
  void end_session();

  /// Both require a session.
  [[nodiscard]] bool send_message(HostStreamId stream, ByteView content);
  void send_datagram(HostStreamId stream, ByteView content);
  [[nodiscard]] std::optional<DatagramCipher::Rejection> receive_datagram(ByteView datagram);

  /// Receives and sends a bounded number of chunks. Returns true if it should be called again without a wait.
  [[nodiscard]] bool exchange_chunks();
  /// The events after which exchange_chunks() can make progress. The descriptor is -1 if there are none.
  [[nodiscard]] pollfd get_poll_request() const;
  /// Call it once in each heartbeat interval; `elapsed_ns` excludes time in which this process was stalled.
  void update_timers(TimeNs elapsed_ns);

 private:
  void send_chunks();
  void close_connection();
  bool deliver_content(HostStreamId stream, std::vector<std::byte>& content);

  const HostSockets& sockets_;
  HostId self_;
  HostId peer_;
  TimeNs connection_timeout_ns_;
  Deliver deliver_;

  HostStatus status_;
  HostSessionId session_count_ = 0;
  std::uint64_t session_token_ = 0;
  /// Both exist while there is a session. The cipher has the keys of the newest connection.
  std::optional<StreamMultiplexer> multiplexer_;
  std::optional<DatagramCipher> cipher_;
  ClockEstimator clock_;

  std::unique_ptr<TlsConnection> connection_;
  TimeNs connection_silence_ns_ = 0;
  /// The connections of this session in a row that replaced one younger than three connection timeouts.
  int quick_replacement_count_ = 0;
  /// The time since the last adopt_connection().
  TimeNs connection_age_ns_ = 0;
  /// The time for which a connection has been open since the last datagram.
  TimeNs datagram_silence_ns_ = 0;
  bool is_input_blocked_ = false;
  /// The time since this end last sent a chunk.
  TimeNs chunk_age_ns_ = 0;
  /// Since the last call of update_timers().
  bool has_sent_datagram_ = false;
  /// Of the datagrams and the closed connections.
  TrafficCounts other_traffic_;
};

}  // namespace peerex
