#include "cluster/link/peer_link.h"

#include <algorithm>
#include <utility>

#include "core/byte_stream.h"

namespace peerex {
namespace {

constexpr TimeNs kMaxHeartbeatIntervalNs = 50 * kMillisecond;
/// TCP needs 200 ms to repair one loss.
constexpr TimeNs kMinConnectionTimeoutNs = kSecond;
constexpr TimeNs kMaxChunkIntervalNs = kMinConnectionTimeoutNs / 4;
/// Heartbeats stop counting after this many connection timeouts, because no message can reach the peer.
constexpr int kMaxConnectionTimeoutCount = 3;
/// A path that drops large packets passes each handshake, and then stalls at the same chunk.
constexpr int kReplacementsBeforeUnstable = 5;
constexpr int kMaxChunksPerExchange = 8;
constexpr HostStreamId kHeartbeatStream = ~HostStreamId{0};

static_assert(sizeof(PacketTimestamps) + sizeof(HostStreamId) + HostNetwork::kMaxDatagramSize ==
              DatagramCipher::kMaxPayloadSize);

}  // namespace

PeerLink::PeerLink(const HostSockets& sockets, HostId self, HostId peer, TimeNs failure_timeout_ns, Deliver deliver)
    : sockets_(sockets),
      self_(self),
      peer_(peer),
      connection_timeout_ns_(std::max(failure_timeout_ns, kMinConnectionTimeoutNs)),
      deliver_(std::move(deliver)) {}

TimeNs PeerLink::get_heartbeat_interval_ns(TimeNs failure_timeout_ns) {
  return std::min(failure_timeout_ns / 10, kMaxHeartbeatIntervalNs);
}

void PeerLink::adopt_connection(std::unique_ptr<TlsConnection> connection, TlsConnection::Role role,
                                std::uint64_t session_token) {
  using enum TlsConnection::Role;
  const bool is_quick_replacement =
      std::exchange(connection_age_ns_, 0) < kMaxConnectionTimeoutCount * connection_timeout_ns_ &&
      session_token == session_token_;
  quick_replacement_count_ = is_quick_replacement ? quick_replacement_count_ + 1 : 0;
  if (session_token != session_token_) {
    end_session();
    session_token_ = session_token;
    status_.session = ++session_count_;
    status_.clock = {};
    clock_ = {};
    multiplexer_.emplace(std::bind_front(&PeerLink::deliver_content, this));
  }
  close_connection();
  connection_ = std::move(connection);
  cipher_.emplace(self_, connection_->export_key(role), connection_->export_key(role == kClient ? kServer : kClient));
  multiplexer_->restart_transmission();
  status_.silence_ns = connection_silence_ns_ = 0;
  // The server has its keys first.
  if (role == kClient) send_datagram(kHeartbeatStream, {});
}

void PeerLink::end_session() {
  close_connection();
  multiplexer_.reset();
  cipher_.reset();
  session_token_ = 0;
  status_.session = kNoHostSession;
}

void PeerLink::close_connection() {
  if (connection_) other_traffic_ += connection_->get_traffic();
  connection_.reset();
  is_input_blocked_ = false;
}

bool PeerLink::send_message(HostStreamId stream, ByteView content) {
  if (!multiplexer_->queue_message(stream, content)) return false;
  if (connection_) send_chunks();
  return true;
}

void PeerLink::send_datagram(HostStreamId stream, ByteView content) {
  DatagramCipher::Buffer payload;
  ByteStreamWriter writer(payload);
  writer.write_value(clock_.make_timestamps(read_monotonic_clock_ns()));
  writer.write_value(stream);
  writer.write_bytes(content);
  DatagramCipher::Buffer buffer;
  const ByteView datagram = cipher_->encrypt_payload(writer.get_written_bytes(), buffer);
  sockets_.send_datagram(peer_, datagram);
  has_sent_datagram_ = true;
  other_traffic_.sent_byte_count += datagram.size();
}

std::optional<DatagramCipher::Rejection> PeerLink::receive_datagram(ByteView datagram) {
  if (!cipher_) return DatagramCipher::Rejection::kUnauthenticated;
  DatagramCipher::Buffer buffer;
  const auto payload = cipher_->decrypt_datagram(datagram, buffer);
  if (!payload) return payload.error();
  datagram_silence_ns_ = 0;
  status_.are_datagrams_blocked = false;
  ByteStreamReader reader(*payload);
  const bool is_first_sample = status_.clock.round_trip_ns == kNever;
  clock_.add_timestamps(reader.read_value<PacketTimestamps>(), read_monotonic_clock_ns());
  status_.clock = clock_.get_best_sample();
  if (is_first_sample) send_datagram(kHeartbeatStream, {});
  if (connection_silence_ns_ < kMaxConnectionTimeoutCount * connection_timeout_ns_) status_.silence_ns = 0;
  if (const auto stream = reader.read_value<HostStreamId>(); stream != kHeartbeatStream) {
    std::vector content(reader.get_remaining_bytes().begin(), reader.get_remaining_bytes().end());
    deliver_content(stream, content);
  }
  return std::nullopt;
}

bool PeerLink::deliver_content(HostStreamId stream, std::vector<std::byte>& content) {
  HostMessage message{peer_, status_.session, std::move(content)};
  const bool is_delivered = deliver_(stream, message);
  content = std::move(message.content);
  return is_delivered;
}

bool PeerLink::exchange_chunks() {
  if (!multiplexer_) return false;
  int chunk_count = 0;
  for (; chunk_count < kMaxChunksPerExchange; ++chunk_count) {
    is_input_blocked_ = !multiplexer_->try_unblock();
    if (is_input_blocked_ || !connection_) break;
    const std::optional<ByteView> chunk = connection_->receive_message(0);
    if (!chunk) break;
    multiplexer_->receive_chunk(*chunk);
    status_.silence_ns = connection_silence_ns_ = 0;
  }
  if (connection_ && !connection_->is_open()) close_connection();
  if (connection_) send_chunks();
  return chunk_count == kMaxChunksPerExchange;
}

void PeerLink::send_chunks() {
  for (int count = 0; count < kMaxChunksPerExchange && connection_->flush_output(); ++count) {
    const StreamMultiplexer::Chunk* chunk = multiplexer_->take_chunk();
    if (chunk == nullptr) return;
    connection_->send_message(get_bytes(chunk->header), chunk->content);
    chunk_age_ns_ = 0;
  }
}

pollfd PeerLink::get_poll_request() const {
  if (!connection_ || is_input_blocked_) return {-1};
  pollfd request = connection_->get_poll_request();
  if (multiplexer_->has_chunk()) request.events |= POLLOUT;
  return request;
}

void PeerLink::update_timers(TimeNs elapsed_ns) {
  status_.silence_ns += elapsed_ns;
  if (!multiplexer_) return;
  // Silence of a connection that is not being read means nothing, unless the heartbeats have stopped too.
  connection_silence_ns_ = is_input_blocked_ && connection_ ? status_.silence_ns : connection_silence_ns_ + elapsed_ns;
  if (connection_silence_ns_ > connection_timeout_ns_) close_connection();
  connection_age_ns_ += elapsed_ns;
  status_.is_connection_unstable = quick_replacement_count_ >= kReplacementsBeforeUnstable &&
                                   connection_age_ns_ < kMaxConnectionTimeoutCount * connection_timeout_ns_;
  if (connection_) datagram_silence_ns_ += elapsed_ns;
  status_.are_datagrams_blocked = datagram_silence_ns_ > kMaxConnectionTimeoutCount * connection_timeout_ns_;
  // Each packet can preempt a worker, so any chunk counts as a keepalive and any datagram as a heartbeat.
  chunk_age_ns_ += elapsed_ns;
  if (chunk_age_ns_ >= kMaxChunkIntervalNs) multiplexer_->request_acknowledgement();
  if (!has_sent_datagram_) send_datagram(kHeartbeatStream, {});
  has_sent_datagram_ = false;
  status_.traffic = other_traffic_;
  if (connection_) status_.traffic += connection_->get_traffic();
}

}  // namespace peerex
