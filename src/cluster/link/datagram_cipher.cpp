#include "cluster/link/datagram_cipher.h"

#include <sodium.h>

#include <utility>

#include "core/error.h"

namespace peerex {
namespace {

/// The last character is the version of the protocol.
constexpr std::array kMagic{'P', 'X', 'H', '3'};

struct Header {
  std::array<char, 4> magic;
  std::uint32_t sender;
  /// The nonce of ChaCha20-Poly1305.
  std::uint64_t counter;
};

constexpr std::size_t kOverheadSize = sizeof(Header) + crypto_aead_chacha20poly1305_ABYTES;
static_assert(DatagramCipher::kMaxPayloadSize + kOverheadSize == DatagramCipher::kMaxDatagramSize);

const unsigned char* to_input(const void* pointer) { return static_cast<const unsigned char*>(pointer); }
unsigned char* to_output(void* pointer) { return static_cast<unsigned char*>(pointer); }

}  // namespace

std::optional<HostId> DatagramCipher::read_claimed_sender(ByteView datagram) {
  if (datagram.size() < kOverheadSize || datagram.size() > kMaxDatagramSize) return std::nullopt;
  const auto header = load_value<Header>(datagram.data());
  return header.magic == kMagic ? std::optional<HostId>(header.sender) : std::nullopt;
}

ByteView DatagramCipher::encrypt_payload(ByteView payload, Buffer& buffer) {
  check_invariant(payload.size() <= kMaxPayloadSize, "a payload fits a datagram");
  const Header header{kMagic, self_, ++send_counter_};
  std::memcpy(buffer.data(), &header, sizeof header);
  crypto_aead_chacha20poly1305_encrypt(to_output(&buffer[sizeof header]), nullptr, to_input(payload.data()),
                                       payload.size(), to_input(&header), sizeof header, nullptr,
                                       to_input(&header.counter), send_key_.data());
  return ByteView(buffer).first(kOverheadSize + payload.size());
}

tl::expected<ByteView, DatagramCipher::Rejection> DatagramCipher::decrypt_datagram(ByteView datagram, Buffer& buffer) {
  if (!read_claimed_sender(datagram)) return tl::unexpected(Rejection::kUnauthenticated);
  const auto header = load_value<Header>(datagram.data());
  const ByteView ciphertext = datagram.subspan(sizeof header);
  if (crypto_aead_chacha20poly1305_decrypt(to_output(buffer.data()), nullptr, nullptr, to_input(ciphertext.data()),
                                           ciphertext.size(), to_input(&header), sizeof header,
                                           to_input(&header.counter), receive_key_.data()) != 0) {
    return tl::unexpected(Rejection::kUnauthenticated);
  }
  if (header.counter > highest_counter_) {
    received_counters_ <<= header.counter - std::exchange(highest_counter_, header.counter);
  }
  const std::uint64_t age = highest_counter_ - header.counter;
  if (age >= received_counters_.size() || received_counters_[age]) return tl::unexpected(Rejection::kReplayed);
  received_counters_[age] = true;
  return ByteView(buffer).first(datagram.size() - kOverheadSize);
}

}  // namespace peerex
