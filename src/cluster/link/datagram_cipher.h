#pragma once

#include <bitset>
#include <optional>
#include <tl/expected.hpp>

#include "cluster/link/placement.h"
#include "core/bytes.h"

namespace peerex {

/// Authenticates and encrypts the datagrams between two hosts, and accepts each at most once. The keys come from one
/// TLS connection and must serve only one object at each end. It does no I/O.
class DatagramCipher {
 public:
  /// The UDP payload that fits an MTU of 1,500 bytes.
  static constexpr std::size_t kMaxDatagramSize = 1472;
  static constexpr std::size_t kMaxPayloadSize = kMaxDatagramSize - 32;
  using Buffer = std::array<std::byte, kMaxDatagramSize>;
  enum class Rejection : std::uint8_t { kUnauthenticated, kReplayed };

  /// Returns the sender that a datagram claims, before any authentication.
  [[nodiscard]] static std::optional<HostId> read_claimed_sender(ByteView datagram);

  DatagramCipher(HostId self, const PlantKey& send_key, const PlantKey& receive_key)
      : self_(self), send_key_(send_key), receive_key_(receive_key) {}

  /// Returns a part of `buffer`. Requires at most kMaxPayloadSize bytes.
  [[nodiscard]] ByteView encrypt_payload(ByteView payload, Buffer& buffer);
  /// Returns a part of `buffer`.
  [[nodiscard]] tl::expected<ByteView, Rejection> decrypt_datagram(ByteView datagram, Buffer& buffer);

 private:
  HostId self_;
  PlantKey send_key_;
  PlantKey receive_key_;
  std::uint64_t send_counter_ = 0;
  std::uint64_t highest_counter_ = 0;
  /// Bit n: highest_counter_ - n has been received. Older counters are rejected.
  std::bitset<2048> received_counters_;
};

}  // namespace peerex
