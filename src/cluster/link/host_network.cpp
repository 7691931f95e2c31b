#include "cluster/link/host_network.h"

#include <netdb.h>
#include <poll.h>

#include <algorithm>

#include "core/error.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kUpdateInterval{2};
constexpr TimeNs kMaxHeartbeatIntervalNs = 50 * kMillisecond;
constexpr TimeNs kWaitReportIntervalNs = 5 * kSecond;
constexpr std::size_t kMaxStreamMessageCount = 16'384;
constexpr int kMaxDatagramsPerUpdate = 64;
/// The kernel reduces it to net.core.rmem_max.
constexpr int kReceiveBufferSize = 4 << 20;

TimeNs read_clock_ns() { return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }

sockaddr_in resolve_address(const HostAddress& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(host.address.c_str(), std::to_string(host.port).c_str(), &hints, &results)) {
    throw InputError("host {}: cannot resolve address \"{}\": {}", host.name, host.address, gai_strerror(code));
  }
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(results->ai_addr);
  freeaddrinfo(results);
  const in_addr_t number = ntohl(address.sin_addr.s_addr);
  if (number == INADDR_ANY || number >= INADDR_UNSPEC_GROUP) {
    throw InputError("host {}: address \"{}\" is not a unicast address", host.name, host.address);
  }
  return address;
}

}  // namespace

struct HostNetwork::Peer {
  HostId id;
  SecureSession session;
  /// Exists while the session is connected.
  std::optional<ReliableLink> link;
  HostStatus status;
  HostSessionId session_count = 0;
  TimeNs next_hello_ns = 0;
  bool has_mismatch = false;

  void disconnect() {
    session.disconnect();
    link.reset();
    status.session = kNoHostSession;
  }
};

HostNetwork::HostNetwork(Placement placement, HostId self, std::string_view run_description)
    : placement_(std::move(placement)),
      self_(self),
      heartbeat_interval_ns_(std::min(placement_.failure_timeout_ns / 10, kMaxHeartbeatIntervalNs)),
      socket_(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
  const RunFingerprint fingerprint = compute_run_fingerprint(placement_, run_description);
  const HostAddress& own_host = placement_.hosts[self];
  sockaddr_in own_address = resolve_address(own_host);
  for (const HostAddress& host : placement_.hosts) {
    const auto id = static_cast<HostId>(peers_.size());
    const sockaddr_in address = resolve_address(host);
    if (ntohl(address.sin_addr.s_addr) >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET) own_address.sin_addr.s_addr = INADDR_ANY;
    // A failure to send is handled as a lost datagram.
    const auto transmit = [this, address](ByteView datagram) {
      sendto(socket_.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
    };
    peers_.push_back(std::make_unique<Peer>(Peer{id, {placement_.key, fingerprint, self, id, transmit}}));
  }
  setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferSize, sizeof kReceiveBufferSize);
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own_address), sizeof own_address) != 0) {
    throw InputError("host {}: cannot bind UDP port {}: {}", own_host.name, own_host.port, std::strerror(errno));
  }
  thread_ = std::jthread(std::bind_front(&HostNetwork::run_thread, this));
}

HostNetwork::~HostNetwork() = default;

HostStatus HostNetwork::get_status(HostId peer) const {
  const Lock lock(mutex_);
  return peers_[peer]->status;
}

RejectedDatagramCounts HostNetwork::get_rejected_counts() const {
  const Lock lock(mutex_);
  return rejected_;
}

HostSessionId HostNetwork::wait_for_session(HostId peer) {
  const HostAddress& host = placement_.hosts[peer];
  for (TimeNs report_ns = read_clock_ns() + kSecond;; std::this_thread::sleep_for(kUpdateInterval)) {
    Lock lock(mutex_);
    if (peers_[peer]->link) return peers_[peer]->status.session;
    if (peers_[peer]->has_mismatch) {
      lock.unlock();
      // The peer learns of the mismatch from the reply to its next hello.
      std::this_thread::sleep_for(std::chrono::nanoseconds(4 * kMaxHeartbeatIntervalNs));
      throw InputError("host {} has a different scenario, runtime, placement or executable", host.name);
    }
    if (read_clock_ns() < report_ns) continue;
    report_ns += kWaitReportIntervalNs;
    fmt::print(stderr, "peerex: waiting for host {} at {}:{}{}\n", host.name, host.address, host.port,
               rejected_.unauthenticated_count > 0 ? " (datagrams fail authentication: are the keys equal?)" : "");
  }
}

void HostNetwork::end_session(HostId peer, HostSessionId session) {
  const Lock lock(mutex_);
  if (peers_[peer]->link && peers_[peer]->status.session == session) peers_[peer]->disconnect();
}

bool HostNetwork::send_message(HostId peer, HostSessionId session, HostStreamId stream, ByteView content) {
  const Lock lock(mutex_);
  std::optional<ReliableLink>& link = peers_[peer]->link;
  return link && peers_[peer]->status.session == session && link->send_message(stream, content, read_clock_ns());
}

void HostNetwork::send_datagram(HostId peer, HostStreamId stream, ByteView content) {
  const Lock lock(mutex_);
  if (peers_[peer]->link) peers_[peer]->link->send_datagram(stream, content, read_clock_ns());
}

std::optional<HostMessage> HostNetwork::receive_message(HostStreamId stream, TimeNs timeout_ns) {
  Lock lock(mutex_);
  Stream& queue = streams_[stream];
  const auto has_message = [&] { return !queue.messages.empty(); };
  if (timeout_ns > 0) queue.arrival.wait_for(lock, std::chrono::nanoseconds(timeout_ns), has_message);
  if (!has_message()) return std::nullopt;
  HostMessage message = std::move(queue.messages.front());
  queue.messages.pop_front();
  queue.byte_count -= message.content.size();
  return message;
}

void HostNetwork::flush_messages() {
  const auto is_finished = [&](const std::unique_ptr<Peer>& peer) {
    const Lock lock(mutex_);
    return !peer->link || peer->link->is_flushed() || peer->status.silence_ns > placement_.failure_timeout_ns;
  };
  while (!std::ranges::all_of(peers_, is_finished)) std::this_thread::sleep_for(kUpdateInterval);
}

void HostNetwork::run_thread(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "peerex-hosts");
  for (TimeNs previous_ns = read_clock_ns(); !stop.stop_requested();) {
    pollfd event{socket_.get(), POLLIN};
    poll(&event, 1, kUpdateInterval.count());
    const Lock lock(mutex_);
    for (int count = 0; count < kMaxDatagramsPerUpdate; ++count) {
      std::array<std::byte, kMaxHostDatagramSize + 1> buffer;
      const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
      if (size < 0) break;
      handle_datagram(ByteView(buffer).first(size));
    }

    const TimeNs now_ns = read_clock_ns();
    const TimeNs observed_ns = std::min(now_ns - std::exchange(previous_ns, now_ns), heartbeat_interval_ns_);
    for (const std::unique_ptr<Peer>& peer : peers_) {
      if (peer->id == self_) continue;
      peer->status.silence_ns += observed_ns;
      if (peer->link) {
        peer->link->update(now_ns);
      } else if (now_ns >= peer->next_hello_ns) {
        peer->next_hello_ns = now_ns + heartbeat_interval_ns_;
        peer->session.send_hello();
      }
    }
  }
}

void HostNetwork::handle_datagram(ByteView datagram) {
  using enum SecureSession::Outcome;
  const HostId sender = read_claimed_sender(datagram).value_or(self_);
  if (sender == self_ || sender >= peers_.size()) {
    ++rejected_.unauthenticated_count;
    return;
  }
  Peer& peer = *peers_[sender];
  switch (peer.session.receive_datagram(datagram)) {
    case kPayload:
      peer.link->receive_packet(peer.session.get_payload(), read_clock_ns());
      peer.status.silence_ns = 0;
      peer.status.clock = peer.link->get_clock_sample();
      break;
    case kConnected:
      start_session(peer);
      break;
    case kHandshake:
      break;
    case kOtherSession:
      // A live session keeps sending heartbeats, so a replayed hello cannot end it.
      if (peer.status.silence_ns > placement_.failure_timeout_ns) peer.disconnect();
      break;
    case kMismatch:
      peer.has_mismatch = true;
      break;
    case kReplayed:
      ++rejected_.replayed_count;
      break;
    case kUnauthenticated:
      ++rejected_.unauthenticated_count;
      break;
  }
}

void HostNetwork::start_session(Peer& peer) {
  peer.status.session = ++peer.session_count;
  peer.status.silence_ns = 0;
  peer.status.clock = {};
  peer.has_mismatch = false;
  const auto transmit = [&peer](ByteView packet, bool is_retransmission) {
    peer.status.sent_byte_count += packet.size();
    peer.status.retransmission_count += is_retransmission ? 1 : 0;
    peer.session.send_payload(packet);
  };
  peer.link.emplace(
      ReliableLink::Callbacks{transmit, std::bind_front(&HostNetwork::enqueue_message, this, std::cref(peer))},
      heartbeat_interval_ns_);
}

bool HostNetwork::enqueue_message(const Peer& peer, HostStreamId stream_id, std::vector<std::byte>& content) {
  Stream& stream = streams_[stream_id];
  if (stream.messages.size() == kMaxStreamMessageCount || stream.byte_count > ReliableLink::kMaxQueuedBytes)
    return false;
  stream.byte_count += content.size();
  stream.messages.push_back({peer.id, peer.status.session, std::move(content)});
  stream.arrival.notify_one();
  return true;
}

}  // namespace peerex
