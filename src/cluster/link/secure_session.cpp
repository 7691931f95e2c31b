#include "cluster/link/secure_session.h"

#include <fmt/ranges.h>
#include <sodium.h>

#include <utility>

#include "core/error.h"

namespace peerex {
namespace {

/// The last character is the version of the protocol.
constexpr std::array kMagic{'P', 'X', 'H', '2'};

struct Header {
  std::array<char, 4> magic;
  HostId sender;
  HostId receiver;
  /// 0 in a hello. Otherwise the nonce of ChaCha20-Poly1305.
  std::uint64_t counter;
};

constexpr std::size_t kOverheadSize = sizeof(Header) + crypto_aead_chacha20poly1305_ABYTES;
static_assert(SecureSession::kMaxPayloadSize + kOverheadSize == kMaxHostDatagramSize);

const unsigned char* to_unsigned(const void* pointer) { return static_cast<const unsigned char*>(pointer); }

}  // namespace

struct SecureSession::Hello {
  Header header;
  Nonce sender_nonce;
  Nonce echoed_nonce;
  RunFingerprint fingerprint;
  /// The sender needs no reply.
  std::uint64_t is_connected;
  std::array<unsigned char, crypto_auth_BYTES> tag;
};

RunFingerprint compute_run_fingerprint(const Placement& placement, std::string_view run_description) {
  check_system_call(sodium_init(), "sodium_init");
  const std::string text = fmt::format("{}{}{}", placement.station_hosts, placement.node_hosts, run_description);
  RunFingerprint fingerprint{};
  crypto_generichash(fingerprint.data(), fingerprint.size(), to_unsigned(text.data()), text.size(), nullptr, 0);
  return fingerprint;
}

std::optional<HostId> read_claimed_sender(ByteView datagram) {
  if (datagram.size() < kOverheadSize || datagram.size() > kMaxHostDatagramSize) return std::nullopt;
  const auto header = load_value<Header>(datagram.data());
  return header.magic == kMagic ? std::optional(header.sender) : std::nullopt;
}

SecureSession::SecureSession(const PlantKey& key, const RunFingerprint& fingerprint, HostId self, HostId peer,
                             Transmit transmit)
    : fingerprint_(fingerprint), self_(self), peer_(peer), transmit_(std::move(transmit)) {
  check_system_call(sodium_init(), "sodium_init");
  crypto_kdf_derive_from_key(hello_key_.data(), hello_key_.size(), 0, "pxhello1", key.data());
  crypto_kdf_derive_from_key(derivation_key_.data(), derivation_key_.size(), 0, "pxsessn1", key.data());
  disconnect();
}

void SecureSession::disconnect() {
  peer_nonce_.reset();
  randombytes_buf(own_nonce_.data(), own_nonce_.size());
  send_counter_ = highest_counter_ = 0;
  received_counters_.reset();
}

void SecureSession::send_hello(const Nonce& echoed_nonce) const {
  Hello hello{{kMagic, self_, peer_, 0}, own_nonce_, echoed_nonce, fingerprint_, is_connected()};
  crypto_auth(hello.tag.data(), to_unsigned(&hello), offsetof(Hello, tag), hello_key_.data());
  transmit_(get_bytes(hello));
}

void SecureSession::send_payload(ByteView payload) {
  check_invariant(is_connected() && payload.size() <= kMaxPayloadSize, "a payload has a session and fits a datagram");
  const Header header{kMagic, self_, peer_, ++send_counter_};
  std::array<unsigned char, kMaxHostDatagramSize> datagram;
  std::memcpy(datagram.data(), &header, sizeof header);
  crypto_aead_chacha20poly1305_encrypt(&datagram[sizeof header], nullptr, to_unsigned(payload.data()), payload.size(),
                                       datagram.data(), sizeof header, nullptr, to_unsigned(&header.counter),
                                       send_key_.data());
  transmit_(std::as_bytes(std::span(datagram)).first(kOverheadSize + payload.size()));
}

SecureSession::Outcome SecureSession::receive_datagram(ByteView datagram) {
  if (read_claimed_sender(datagram) != peer_) return Outcome::kUnauthenticated;
  const auto header = load_value<Header>(datagram.data());
  if (header.receiver != self_) return Outcome::kUnauthenticated;
  if (header.counter == 0 && datagram.size() == sizeof(Hello)) return receive_hello(load_value<Hello>(datagram.data()));

  const ByteView ciphertext = datagram.subspan(sizeof header);
  if (!is_connected() ||
      crypto_aead_chacha20poly1305_decrypt(payload_.data(), nullptr, nullptr, to_unsigned(ciphertext.data()),
                                           ciphertext.size(), to_unsigned(&header), sizeof header,
                                           to_unsigned(&header.counter), receive_key_.data()) != 0) {
    return Outcome::kUnauthenticated;
  }
  payload_size_ = datagram.size() - kOverheadSize;
  return accept_counter(header.counter);
}

SecureSession::Outcome SecureSession::receive_hello(const Hello& hello) {
  if (crypto_auth_verify(hello.tag.data(), to_unsigned(&hello), offsetof(Hello, tag), hello_key_.data()) != 0) {
    return Outcome::kUnauthenticated;
  }
  if (is_connected() && hello.sender_nonce != peer_nonce_) return Outcome::kOtherSession;
  const bool is_fresh = hello.echoed_nonce == own_nonce_;
  if (is_fresh && hello.fingerprint != fingerprint_) return Outcome::kMismatch;

  const bool starts_session = is_fresh && !is_connected();
  if (starts_session) {
    peer_nonce_ = hello.sender_nonce;
    send_key_ = derive_key(own_nonce_, hello.sender_nonce);
    receive_key_ = derive_key(hello.sender_nonce, own_nonce_);
  }
  if (hello.is_connected == 0) send_hello(hello.sender_nonce);
  return starts_session ? Outcome::kConnected : Outcome::kHandshake;
}

SecureSession::Outcome SecureSession::accept_counter(std::uint64_t counter) {
  if (counter > highest_counter_) received_counters_ <<= counter - std::exchange(highest_counter_, counter);
  const std::uint64_t age = highest_counter_ - counter;
  if (age >= received_counters_.size() || received_counters_[age]) return Outcome::kReplayed;
  received_counters_[age] = true;
  return Outcome::kPayload;
}

PlantKey SecureSession::derive_key(const Nonce& sender_nonce, const Nonce& receiver_nonce) const {
  const std::array nonces{sender_nonce, receiver_nonce};
  PlantKey key{};
  crypto_generichash(key.data(), key.size(), to_unsigned(&nonces), sizeof nonces, derivation_key_.data(),
                     derivation_key_.size());
  return key;
}

}  // namespace peerex
