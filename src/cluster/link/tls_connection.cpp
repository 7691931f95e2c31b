#include "cluster/link/tls_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sodium.h>

#include <algorithm>

#include "cluster/link/host_sockets.h"
#include "core/error.h"

namespace peerex {
namespace {

/// The number is the version of the protocol between hosts.
constexpr std::string_view kKeyIdentity = "peerex-hosts-3";
/// Unlike AES-GCM, it needs no key update however long a connection lasts.
constexpr const char* kCipherName = "TLS_CHACHA20_POLY1305_SHA256";
constexpr std::array<unsigned char, 2> kCipherId{0x13, 0x03};
constexpr std::size_t kReadBufferSize = 64 << 10;

template <typename Result>
Result check_openssl(Result result) {
  if (!result) throw std::runtime_error(fmt::format("OpenSSL: {}", ERR_error_string(ERR_get_error(), nullptr)));
  return result;
}

/// Returns the pre-shared key in the form that OpenSSL takes, or null.
SSL_SESSION* make_key_session(SSL* ssl) {
  const auto& key = *static_cast<const PlantKey*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  SSL_SESSION* session = SSL_SESSION_new();
  if (session == nullptr) return nullptr;
  SSL_SESSION_set1_master_key(session, key.data(), key.size());
  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherId.data()));
  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
  return session;
}

int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, std::size_t* size,
              SSL_SESSION** session) {
  *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
  *size = kKeyIdentity.size();
  *session = make_key_session(ssl);
  return *session != nullptr;
}

int find_key(SSL* ssl, const unsigned char* identity, std::size_t size, SSL_SESSION** session) {
  if (std::string_view(reinterpret_cast<const char*>(identity), size) != kKeyIdentity) return 0;
  *session = make_key_session(ssl);
  return *session != nullptr;
}

int get_socket(BIO* bio) { return static_cast<const FileDescriptor*>(BIO_get_data(bio))->get(); }

int write_socket(BIO* bio, const char* bytes, int size) {
  BIO_clear_retry_flags(bio);
  const ssize_t result = send(get_socket(bio), bytes, size, MSG_NOSIGNAL);
  // After an error, the bytes that have already arrived are still to be read. The read that follows them fails.
  if (result < 0 && errno != EAGAIN) return size;
  if (result < 0) BIO_set_retry_write(bio);
  return static_cast<int>(result);
}

int read_socket(BIO* bio, char* bytes, int size) {
  BIO_clear_retry_flags(bio);
  const ssize_t result = recv(get_socket(bio), bytes, size, 0);
  if (result < 0 && errno == EAGAIN) BIO_set_retry_read(bio);
  return result > 0 ? static_cast<int>(result) : -1;
}

/// OpenSSL's own socket BIO raises SIGPIPE.
const BIO_METHOD* get_socket_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = check_openssl(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "peerex socket"));
    BIO_meth_set_write(method, write_socket);
    BIO_meth_set_read(method, read_socket);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

}  // namespace

TlsContext::TlsContext(const PlantKey& key) {
  check_system_call(sodium_init(), "sodium_init");
  const auto shared_key = std::make_shared<PlantKey>();
  crypto_kdf_derive_from_key(shared_key->data(), shared_key->size(), 0, "pxtlspsk", key.data());
  SSL_CTX* context = check_openssl(SSL_CTX_new(TLS_method()));
  context_.reset(context, [shared_key](SSL_CTX* pointer) { SSL_CTX_free(pointer); });
  SSL_CTX_set_app_data(context, shared_key.get());
  check_openssl(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION));
  check_openssl(SSL_CTX_set_ciphersuites(context, kCipherName));
  check_openssl(SSL_CTX_set1_groups_list(context, "X25519"));
  SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferSize);
}

TlsConnection::TlsConnection(const TlsContext& context, FileDescriptor socket, Role role)
    : socket_(std::move(socket)), ssl_(check_openssl(SSL_new(context.context_.get())), SSL_free) {
  BIO* bio = check_openssl(BIO_new(get_socket_method()));
  BIO_set_data(bio, &socket_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  // No certificate is trusted, so a server that offers one instead of proving the key is rejected.
  if (role == Role::kClient) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  (role == Role::kClient ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
}

TlsConnection::~TlsConnection() { shutdown(socket_.get(), SHUT_RDWR); }

void TlsConnection::send_message(ByteView head, ByteView tail) {
  check_invariant(head.size() + tail.size() <= kMaxMessageSize, "a message has at most kMaxMessageSize bytes");
  if (!is_open_) return;
  const auto size = static_cast<std::uint32_t>(head.size() + tail.size());
  for (const ByteView part : {get_bytes(size), head, tail}) output_.insert(output_.end(), part.begin(), part.end());
  flush_output();
}

bool TlsConnection::flush_output() {
  is_socket_full_ = false;
  while (output_offset_ < output_.size()) {
    if (!is_open_) return false;
    std::size_t size = 0;
    if (SSL_write_ex(ssl_.get(), &output_[output_offset_], output_.size() - output_offset_, &size) != 1) {
      handle_error();
      return false;
    }
    output_offset_ += size;
  }
  output_.clear();
  output_offset_ = 0;
  return true;
}

std::optional<ByteView> TlsConnection::receive_message(TimeNs timeout_ns) {
  const TimeNs deadline_ns = read_monotonic_clock_ns() + timeout_ns;
  while (true) {
    flush_output();
    const bool is_in_handshake = SSL_in_init(ssl_.get()) != 0;
    if (const std::optional<ByteView> message = read_message()) return message;
    if (is_in_handshake) flush_output();
    const TimeNs remaining_ns = deadline_ns - read_monotonic_clock_ns();
    if (!is_open_ || remaining_ns <= 0) return std::nullopt;
    pollfd request = get_poll_request();
    wait_for_events({&request, 1}, remaining_ns);
  }
}

std::optional<ByteView> TlsConnection::read_message() {
  if (!fill_buffer(std::as_writable_bytes(std::span(&input_header_, 1)), input_header_size_)) return std::nullopt;
  if (input_header_ > kMaxMessageSize) {
    is_open_ = false;
    return std::nullopt;
  }
  input_.resize(std::max<std::size_t>(input_.size(), input_header_));
  const std::span message = std::span(input_).first(input_header_);
  if (!fill_buffer(message, input_size_)) return std::nullopt;
  input_header_size_ = input_size_ = 0;
  return message;
}

bool TlsConnection::fill_buffer(std::span<std::byte> buffer, std::size_t& size) {
  while (size < buffer.size()) {
    if (!is_open_) return false;
    std::size_t read_size = 0;
    if (SSL_read_ex(ssl_.get(), &buffer[size], buffer.size() - size, &read_size) != 1) {
      handle_error();
      return false;
    }
    size += read_size;
  }
  return true;
}

void TlsConnection::handle_error() {
  const int error = SSL_get_error(ssl_.get(), 0);
  if (error == SSL_ERROR_WANT_WRITE) is_socket_full_ = true;
  if (error == SSL_ERROR_WANT_WRITE || error == SSL_ERROR_WANT_READ) return;
  is_open_ = false;
  has_protocol_error_ = error == SSL_ERROR_SSL;
  // The queue belongs to the thread, and an entry would be taken for an error of its next connection.
  ERR_clear_error();
}

bool TlsConnection::has_received_bytes() const { return BIO_number_read(SSL_get_rbio(ssl_.get())) > 0; }

pollfd TlsConnection::get_poll_request() const {
  return {socket_.get(), static_cast<short>(is_socket_full_ ? POLLIN | POLLOUT : POLLIN)};
}

TrafficCounts TlsConnection::get_traffic() const {
  tcp_info information{};
  socklen_t size = sizeof information;
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return {BIO_number_written(SSL_get_rbio(ssl_.get())), information.tcpi_total_retrans};
}

PlantKey TlsConnection::export_key(Role sender) const {
  const std::string_view label =
      sender == Role::kClient ? "EXPORTER-peerex-client-datagrams" : "EXPORTER-peerex-server-datagrams";
  PlantKey key{};
  check_openssl(
      SSL_export_keying_material(ssl_.get(), key.data(), key.size(), label.data(), label.size(), nullptr, 0, 0) == 1);
  return key;
}

}  // namespace peerex
