#pragma once

#include <bitset>
#include <functional>
#include <optional>

#include "cluster/link/placement.h"
#include "core/bytes.h"

namespace peerex {

/// The UDP payload that fits an MTU of 1,500 bytes.
inline constexpr std::size_t kMaxHostDatagramSize = 1472;

/// A hash of what the hosts of a run must agree on.
using RunFingerprint = std::array<unsigned char, 16>;

/// Covers `run_description` and the placement's assignments, but not its addresses, which can differ between hosts.
[[nodiscard]] RunFingerprint compute_run_fingerprint(const Placement& placement, std::string_view run_description);

/// Returns the sender that a datagram claims, before any authentication.
[[nodiscard]] std::optional<HostId> read_claimed_sender(ByteView datagram);

/// Authenticated, encrypted and replay-protected datagrams between two hosts. It does no I/O and reads no clock.
///
/// Each end picks a random nonce for each session and sends it in a hello that the plant key authenticates. An end is
/// connected once a hello echoes its nonce. The session's keys derive from both nonces, so no datagram of an earlier
/// session or run is valid, and a counter rejects repetitions within the session.
class SecureSession {
 public:
  static constexpr std::size_t kMaxPayloadSize = kMaxHostDatagramSize - 32;
  using Transmit = std::function<void(ByteView)>;

  enum class Outcome : std::uint8_t {
    kPayload,
    kConnected,
    kHandshake,     ///< An authentic hello that changed nothing.
    kOtherSession,  ///< The peer wants a new session, or this is the replay of an old hello.
    kMismatch,      ///< The peer has the key but another fingerprint.
    kReplayed,
    kUnauthenticated,
  };

  SecureSession(const PlantKey& key, const RunFingerprint& fingerprint, HostId self, HostId peer, Transmit transmit);

  [[nodiscard]] bool is_connected() const { return peer_nonce_.has_value(); }
  void disconnect();
  /// Call it periodically while not connected.
  void send_hello() const { send_hello({}); }
  /// Requires is_connected() and at most kMaxPayloadSize bytes.
  void send_payload(ByteView payload);

  /// May transmit a reply. After kPayload, get_payload() is valid until the next call.
  [[nodiscard]] Outcome receive_datagram(ByteView datagram);
  [[nodiscard]] ByteView get_payload() const { return std::as_bytes(std::span(payload_)).first(payload_size_); }

 private:
  using Nonce = std::array<unsigned char, 16>;
  struct Hello;

  void send_hello(const Nonce& echoed_nonce) const;
  [[nodiscard]] Outcome receive_hello(const Hello& hello);
  [[nodiscard]] Outcome accept_counter(std::uint64_t counter);
  [[nodiscard]] PlantKey derive_key(const Nonce& sender_nonce, const Nonce& receiver_nonce) const;

  PlantKey hello_key_{};
  PlantKey derivation_key_{};
  RunFingerprint fingerprint_;
  HostId self_;
  HostId peer_;
  Transmit transmit_;

  Nonce own_nonce_{};
  std::optional<Nonce> peer_nonce_;
  PlantKey send_key_{};
  PlantKey receive_key_{};
  std::uint64_t send_counter_ = 0;
  std::uint64_t highest_counter_ = 0;
  /// Bit n: highest_counter_ - n has been received. Older counters are rejected.
  std::bitset<2048> received_counters_;
  std::array<unsigned char, kMaxPayloadSize> payload_{};
  std::size_t payload_size_ = 0;
};

}  // namespace peerex
