#pragma once

#include <memory>

#include "cluster/link/clock_estimator.h"
#include "cluster/link/placement.h"
#include "cluster/link/stream_multiplexer.h"
#include "cluster/link/tls_connection.h"

namespace peerex {

/// What a host tells the backup of a stopped one.
struct PlantStatus {
  /// SharedState::identifier, or 0 if the host has joined no plant.
  std::uint64_t identifier = 0;
  /// The latest run of which the host has files, or 0.
  std::uint64_t run_number = 0;
};

/// The protocols that share a host's port.
enum class HostProtocol : std::uint16_t {
  kNodeCommands,
  kNodeReplies,
  kCascade,
  kRealtime,
  kRunningPlant,
  kHostCalls,
  kReplication,
  kLogs,
  kCheckpoints,
  kRackSteps,
  kDiskRepair,
};

[[nodiscard]] constexpr HostStreamId make_stream_id(HostProtocol protocol, std::uint16_t index = 0) {
  return static_cast<HostStreamId>(protocol) << 16 | index;
}

/// Counts a host's sessions with one peer from 1. Within a session, each stream is reliable and ordered.
using HostSessionId = std::uint32_t;
inline constexpr HostSessionId kNoHostSession = 0;

/// How far a host is with its run, which tells a peer with another run whether to wait for it.
enum class HostPhase : std::uint32_t {
  kStarting,
  kRunning,
  kFinishing,  ///< It starts no session, because a peer without one already belongs to the next run.
};

struct HostStatus {
  HostSessionId session = kNoHostSession;
  /// Time since the peer's last valid packet, not counting time in which this process was stalled itself.
  TimeNs silence_ns = 0;
  /// No datagram of the peer has arrived although its connection has been open for three connection timeouts.
  bool are_datagrams_blocked = false;
  /// The session's connection has been replaced five times in quick succession, and the last time only recently.
  bool is_connection_unstable = false;
  /// The peer's last attempt to connect had another run description or placement.
  bool has_mismatch = false;
  /// Between the hosts' std::chrono::steady_clock, which is CLOCK_MONOTONIC.
  ClockSample clock;
  /// Without dedicated connections.
  TrafficCounts traffic;
  /// See HostSockets::get_address().
  std::uint32_t address = 0;

  /// Returns whether datagrams have arrived in both directions in this session.
  [[nodiscard]] bool has_passed_datagrams() const { return clock.round_trip_ns != kNever; }
};

struct HostMessage {
  HostId sender = 0;
  HostSessionId session = kNoHostSession;
  std::vector<std::byte> content;
};

/// A dedicated connection that a peer has opened.
struct AcceptedConnection {
  HostId sender = 0;
  HostSessionId session = kNoHostSession;
  std::unique_ptr<TlsConnection> connection;
};

struct RejectedDatagramCounts {
  /// Datagrams and connections without the key, and datagrams with the keys of an earlier connection.
  std::uint64_t unauthenticated_count = 0;
  std::uint64_t replayed_count = 0;

  [[nodiscard]] std::uint64_t get_total() const { return unauthenticated_count + replayed_count; }
};

/// One host's port: it keeps a session over TLS with every other host of the placement, which may start in any order.
/// Thread-safe. It starts a thread for connecting, receiving and heartbeats; a forked child cannot use it.
///
/// Neither silence nor a broken connection ends a session, so no message is lost in a partition. A session ends by
/// end_session(), or when the peer connects without it (it restarted, or called end_session()).
class HostNetwork {
 public:
  static constexpr std::size_t kMaxDatagramSize = 1412;
  /// Fits an MTU of 576 instead of 1,500. A path that drops a datagram for its size also drops each repetition.
  static constexpr std::size_t kSafeDatagramSize = kMaxDatagramSize - (1500 - 576);
  static constexpr std::size_t kMaxMessageSize = StreamMultiplexer::kMaxQueuedBytes;
  static constexpr TimeNs kWaitReportIntervalNs = 5 * kSecond;

  /// Hosts connect only if their `run_description` and their placements' founders, assignments and failure timeouts are
  /// equal. Binds to loopback if every host's address is a loopback address. Throws InputError if an address or the
  /// port is unusable. A launcher that restarts no host passes `has_exited`.
  HostNetwork(Placement placement, HostId self, std::string_view run_description,
              std::function<bool(HostId)> has_exited = {});
  ~HostNetwork();

  /// Returns the placement of the constructor.
  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  /// Returns it with the hosts of set_hosts(). A HostId that is valid in it stays valid.
  [[nodiscard]] std::shared_ptr<const Placement> get_current_placement() const;
  [[nodiscard]] std::string get_host_name(HostId host) const { return get_current_placement()->hosts[host].name; }
  /// Learns those of `added_hosts`, which follow the founders, that it has no address for. It keeps and accepts
  /// connections with `removed_hosts`, but opens one only on request.
  void set_hosts(std::span<const HostAddress> added_hosts, const HostSet& removed_hosts);
  /// From now on, asks each silent host with a lower id to connect. That one may have removed this host, or may have
  /// missed its addition.
  void enable_connection_requests();
  [[nodiscard]] HostId get_own_id() const { return self_; }
  [[nodiscard]] HostStatus get_status(HostId peer) const;
  [[nodiscard]] RejectedDatagramCounts get_rejected_counts() const;

  void set_phase(HostPhase phase);
  /// Sets the reply to a connection whose first message has one byte, which any holder of the key can send.
  void set_plant_status(const PlantStatus& status);

  /// Names the peer on standard error every few seconds. Throws InputError if the peer runs something else, and
  /// otherwise after its exit or the shutdown timeout.
  HostSessionId wait_for_session(HostId peer);
  /// The parts of wait_for_session(), for a caller that waits for several peers.
  void check_run_description(HostId peer) const;
  void check_peer_exit(HostId peer) const;
  /// Returns whether the launcher knows that the peer has ended for good.
  [[nodiscard]] bool has_peer_exited(HostId peer) const { return has_exited_ && has_exited_(peer); }
  void report_missing_host(HostId peer) const;
  /// Throws InputError if a connection has failed authentication. Anybody can cause that, so call it only after a
  /// timeout.
  void check_authentication() const;
  /// Discards the session's unacknowledged messages and starts a new handshake, unless the session has already ended.
  void end_session(HostId peer, HostSessionId session);

  /// Does not block. Returns false if `session` has ended, or if kMaxMessageSize would then be unacknowledged.
  bool send_message(HostId peer, HostSessionId session, HostStreamId stream, ByteView content);
  /// Sends at most kMaxDatagramSize bytes once, if there is a session. They arrive at most once, in any order.
  void send_datagram(HostId peer, HostStreamId stream, ByteView content);
  /// Returns the stream's next message or datagram from any peer, or nullopt after `timeout_ns`. A stream that is not
  /// read fills up; it then drops datagrams, and blocks all messages from a peer whose next message is for it.
  [[nodiscard]] std::optional<HostMessage> receive_message(HostStreamId stream, TimeNs timeout_ns);
  /// Waits until each peer has acknowledged all messages, has been silent for the failure timeout, or has
  /// HostStatus::is_connection_unstable.
  void flush_messages();

  /// Opens a dedicated connection, for round trips without a hand-over to another thread. Returns null if the session
  /// has ended, the peer is silent for the failure timeout, or no attempt succeeds in the connection timeout. Unlike a
  /// session, the connection can break.
  [[nodiscard]] std::unique_ptr<TlsConnection> open_connection(HostId peer, HostSessionId session, HostStreamId stream);
  /// Returns the oldest connection that a peer has opened for `stream`, or nullopt after `timeout_ns`.
  [[nodiscard]] std::optional<AcceptedConnection> accept_connection(HostStreamId stream, TimeNs timeout_ns);

 private:
  class Endpoint;

  Placement placement_;
  HostId self_;
  std::function<bool(HostId)> has_exited_;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace peerex
