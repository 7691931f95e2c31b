#include "cluster/link/host_network.h"

#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "cluster/link/peer_link.h"
#include "core/diagnostic.h"
#include "core/error.h"

namespace peerex {
namespace {

using Lock = std::unique_lock<std::mutex>;
using Role = TlsConnection::Role;

constexpr std::chrono::nanoseconds kPollInterval{2 * kMillisecond};
/// The time for which a host stays after a mismatch, so that every other host learns of it too.
constexpr std::chrono::milliseconds kMismatchDelay{200};
/// A running peer may be about to learn that its run has ended, so its mismatch counts only once it has lasted this
/// long.
constexpr TimeNs kMinRunningMismatchNs = kSecond;
constexpr TimeNs kConnectionRequestIntervalNs = 250 * kMillisecond;
constexpr std::size_t kMaxStreamMessageCount = 16'384;
constexpr std::size_t kMaxIncomingHandshakeCount = 256;
constexpr int kMaxDatagramsPerUpdate = 64;
constexpr int kMaxAcceptsPerUpdate = 8;

/// A hash of what the hosts of a run must agree on.
using RunFingerprint = std::array<unsigned char, 16>;

/// Covers `run_description` and the placement, except its addresses, added hosts and shutdown timeout.
RunFingerprint compute_run_fingerprint(const Placement& placement, std::string_view run_description) {
  std::string text = fmt::format("{}{}{}{}", placement.failure_timeout_ns, placement.station_hosts,
                                 placement.node_hosts, run_description);
  for (const HostAddress& host : std::span(placement.hosts).first(placement.get_founder_count()))
    text += ' ' + host.name;
  RunFingerprint fingerprint{};
  crypto_generichash(fingerprint.data(), fingerprint.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
  return fingerprint;
}

enum class ConnectionKind : std::uint32_t {
  kSession,
  kDedicated,
  /// It only asks the server to connect, and gets no answer.
  kRequest,
};

/// The first message of a connection in each direction. The server answers only if it accepts, or on a mismatch.
struct Hello {
  RunFingerprint fingerprint{};
  HostId sender = 0;
  HostId receiver = 0;
  /// The stream of a dedicated connection.
  HostStreamId stream = 0;
  ConnectionKind kind = ConnectionKind::kSession;
  HostPhase phase = HostPhase::kStarting;
  /// From the client, that of its session or 0. From the server, that of the session that the connection now serves.
  /// A request of an added host has its IPv4 address in the upper half, and its port in the lower.
  std::uint64_t session_token = 0;
};

/// A connection whose hellos have not both been sent.
struct Handshake {
  std::unique_ptr<TlsConnection> connection;
  /// Only if this host is the client.
  std::optional<HostId> server;
  TimeNs age_ns = 0;
};

struct Stream {
  std::deque<HostMessage> messages;
  std::size_t byte_count = 0;
  std::deque<AcceptedConnection> connections;
  std::condition_variable arrival;
};

}  // namespace

/// The thread and the state that it shares with the callers. Of two hosts, that with the lower id connects.
class HostNetwork::Endpoint {
  friend HostNetwork;

 public:
  Endpoint(const Placement& placement, HostId self, std::string_view run_description)
      : self_(self),
        heartbeat_interval_ns_(PeerLink::get_heartbeat_interval_ns(placement.failure_timeout_ns)),
        tls_(placement.key),
        fingerprint_(compute_run_fingerprint(placement, run_description)),
        sockets_(placement, self) {
    set_placement(placement);
    thread_ = std::jthread(std::bind_front(&Endpoint::run_thread, this));
  }

 private:
  void wake_thread() const { eventfd_write(wake_event_.get(), 1); }

  void run_thread(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "peerex-hosts");
    const std::stop_callback wake_on_stop(stop, [this] { wake_thread(); });
    std::vector<pollfd> requests;
    for (TimeNs update_ns = read_monotonic_clock_ns() - heartbeat_interval_ns_; !stop.stop_requested();) {
      Lock lock(mutex_);
      const TimeNs now_ns = read_monotonic_clock_ns();
      // However long this process was stalled, one interval counts.
      if (now_ns >= update_ns + heartbeat_interval_ns_) {
        update_ns = now_ns;
        update_timers();
      }
      receive_datagrams();
      advance_handshakes();
      bool has_work = false;
      for (PeerLink& link : links_) has_work |= link.exchange_chunks();

      requests.assign({{wake_event_.get(), POLLIN}});
      std::ranges::copy(sockets_.get_poll_requests(), std::back_inserter(requests));
      for (const Handshake& handshake : handshakes_) requests.push_back(handshake.connection->get_poll_request());
      for (const PeerLink& link : links_) requests.push_back(link.get_poll_request());
      lock.unlock();
      wait_for_events(requests, has_work ? 0 : update_ns + heartbeat_interval_ns_ - now_ns);
      if (eventfd_t count = 0; requests.front().revents != 0) eventfd_read(wake_event_.get(), &count);
    }
  }

  // The remaining functions require mutex_.

  void set_placement(Placement placement) {
    placement_ = std::make_shared<const Placement>(std::move(placement));
    add_links(placement_->hosts.size());
  }

  void add_links(std::size_t host_count) {
    while (links_.size() < host_count) {
      links_.emplace_back(sockets_, self_, links_.size(), placement_->failure_timeout_ns,
                          std::bind_front(&Endpoint::enqueue_message, this));
    }
  }

  void update_timers() {
    const TimeNs timeout_ns = links_[self_].get_connection_timeout_ns();
    for (Handshake& handshake : handshakes_) handshake.age_ns += heartbeat_interval_ns_;
    // The kernel repeats an unanswered SYN only after a second, and then ever more slowly.
    handshakes_.remove_if([&](const Handshake& handshake) {
      const bool is_unanswered = handshake.server && !handshake.connection->has_received_bytes();
      return handshake.age_ns > (is_unanswered ? timeout_ns / 2 : 3 * timeout_ns);
    });
    const bool is_request_due = read_monotonic_clock_ns() >= next_request_ns_;
    if (is_request_due) next_request_ns_ = read_monotonic_clock_ns() + kConnectionRequestIntervalNs;
    for (std::size_t peer = 0; peer < links_.size(); ++peer) {
      if (peer == self_) continue;
      links_[peer].update_timers(heartbeat_interval_ns_);
      if (removed_hosts_[peer] && !requesting_hosts_[peer]) continue;
      if (links_[peer].get_status().silence_ns > timeout_ns || sockets_.get_address(peer) == INADDR_ANY)
        sockets_.refresh_address(peer);
      const auto is_with_peer = [&](const Handshake& handshake) { return handshake.server == peer; };
      if (links_[peer].is_connected() || std::ranges::any_of(handshakes_, is_with_peer)) continue;
      if (peer > self_) {
        requesting_hosts_.reset(peer);
        handshakes_.push_back({connect_to_peer(make_hello(peer)), peer});
      } else if (is_request_due && links_[peer].get_status().silence_ns > placement_->failure_timeout_ns) {
        handshakes_.push_back({connect_to_peer(make_connection_request(peer)), peer});
      }
    }
  }

  [[nodiscard]] Hello make_connection_request(HostId peer) const {
    const std::uint64_t address = std::uint64_t{sockets_.get_address(self_)} << 32 | placement_->hosts[self_].port;
    return {fingerprint_, self_, peer, 0, ConnectionKind::kRequest, phase_, is_added_host_ ? address : 0};
  }

  /// The sender's address stays out of the placement, because only the hosts' agreement can add a host.
  void handle_connection_request(const Hello& hello) {
    if (hello.fingerprint != fingerprint_ || hello.sender >= kMaxHostCount) return;
    if (hello.sender >= placement_->hosts.size() || placement_->hosts[hello.sender].name.empty()) {
      if (hello.session_token == 0) return;
      HostAddress address{.address = format_address(hello.session_token >> 32)};
      address.port = static_cast<std::uint16_t>(hello.session_token);
      sockets_.add_host(hello.sender, address);
      add_links(hello.sender + 1);
    }
    requesting_hosts_.set(hello.sender);
  }

  [[nodiscard]] Hello make_hello(HostId peer) const {
    return {fingerprint_, self_, peer, 0, ConnectionKind::kSession, phase_, links_[peer].get_session_token()};
  }

  /// Does not require mutex_.
  [[nodiscard]] std::unique_ptr<TlsConnection> connect_to_peer(const Hello& hello) const {
    auto connection = std::make_unique<TlsConnection>(tls_, sockets_.connect_to_host(hello.receiver), Role::kClient);
    connection->send_message(get_bytes(hello));
    return connection;
  }

  void receive_datagrams() {
    for (int count = 0; count < kMaxDatagramsPerUpdate; ++count) {
      std::array<std::byte, DatagramCipher::kMaxDatagramSize + 1> buffer;
      const std::optional<ByteView> datagram = sockets_.receive_datagram(buffer);
      if (!datagram) return;
      // This host's own link never has keys, so it rejects the datagram.
      const HostId sender = DatagramCipher::read_claimed_sender(*datagram).value_or(self_);
      const auto rejection = links_[sender < links_.size() ? sender : self_].receive_datagram(*datagram);
      if (!rejection) continue;
      ++(rejection == DatagramCipher::Rejection::kReplayed ? rejected_.replayed_count
                                                           : rejected_.unauthenticated_count);
    }
  }

  void advance_handshakes() {
    for (int count = 0; count < kMaxAcceptsPerUpdate; ++count) {
      std::optional<FileDescriptor> socket = sockets_.accept_connection();
      if (!socket) break;
      const auto is_incoming = [](const Handshake& handshake) { return !handshake.server; };
      if (std::cmp_equal(std::ranges::count_if(handshakes_, is_incoming), kMaxIncomingHandshakeCount)) {
        handshakes_.erase(std::ranges::find_if(handshakes_, is_incoming));
      }
      handshakes_.emplace_back().connection = std::make_unique<TlsConnection>(tls_, std::move(*socket), Role::kServer);
    }
    for (Handshake& handshake : handshakes_) {
      if (const std::optional<ByteView> message = handshake.connection->receive_message(0)) {
        if (message->size() == 1) handshake.connection->send_message(get_bytes(plant_status_));
        if (message->size() == sizeof(Hello)) handle_hello(load_value<Hello>(message->data()), handshake);
        handshake.connection.reset();
      } else if (handshake.connection->has_protocol_error()) {
        ++rejected_.unauthenticated_count;
        has_failed_handshake_ = true;
      }
    }
    handshakes_.remove_if([](const Handshake& entry) { return !entry.connection || !entry.connection->is_open(); });
  }

  void record_mismatch(const Hello& hello) {
    const TimeNs now_ns = read_monotonic_clock_ns();
    const TimeNs duration_ns = now_ns - first_mismatch_ns_.try_emplace(hello.sender, now_ns).first->second;
    has_mismatch_[hello.sender] = hello.phase == HostPhase::kStarting ||
                                  (hello.phase == HostPhase::kRunning && duration_ns >= kMinRunningMismatchNs);
  }

  void handle_hello(const Hello& hello, Handshake& handshake) {
    if (hello.receiver != self_ || hello.sender == self_) return;
    if (hello.kind == ConnectionKind::kRequest) return handle_connection_request(hello);
    if (hello.sender >= links_.size()) return;
    const bool is_dedicated = hello.kind == ConnectionKind::kDedicated;
    PeerLink& link = links_[hello.sender];
    Hello reply = make_hello(hello.sender);
    if (hello.fingerprint != fingerprint_) {
      record_mismatch(hello);
      if (!handshake.server) handshake.connection->send_message(get_bytes(reply));
      return;
    }
    has_mismatch_[hello.sender] = false;
    first_mismatch_ns_.erase(hello.sender);
    // The peer may have returned with another address, to which the datagrams must go.
    if (!is_dedicated) sockets_.refresh_address(hello.sender);
    if (handshake.server) {
      return link.adopt_connection(std::move(handshake.connection), Role::kClient, hello.session_token);
    }

    const bool is_same_session = hello.session_token != 0 && hello.session_token == link.get_session_token();
    // A second process with the peer's name must not displace a live one.
    if (!is_same_session && (is_dedicated || link.is_connected())) return;
    if (!is_same_session && std::max(phase_, hello.phase) == HostPhase::kFinishing) return;
    if (!is_same_session) reply.session_token = std::uint64_t{randombytes_random()} << 32 | randombytes_random() | 1;
    handshake.connection->send_message(get_bytes(reply));
    if (!is_dedicated) {
      return link.adopt_connection(std::move(handshake.connection), Role::kServer, reply.session_token);
    }
    Stream& stream = streams_[hello.stream];
    std::erase_if(stream.connections,
                  [&](const auto& entry) { return !links_[entry.sender].has_session(entry.session); });
    stream.connections.push_back({hello.sender, link.get_status().session, std::move(handshake.connection)});
    stream.arrival.notify_all();
  }

  bool enqueue_message(HostStreamId stream_id, HostMessage& message) {
    Stream& stream = streams_[stream_id];
    if (stream.messages.size() == kMaxStreamMessageCount || stream.byte_count > kMaxMessageSize) return false;
    stream.byte_count += message.content.size();
    stream.messages.push_back(std::move(message));
    stream.arrival.notify_all();
    return true;
  }

  /// Removes the first element of one of a stream's queues.
  template <typename Element>
  std::optional<Element> wait_for_element(Lock& lock, Stream& stream, std::deque<Element>& queue, TimeNs timeout_ns) {
    if (timeout_ns > 0)
      stream.arrival.wait_for(lock, std::chrono::nanoseconds(timeout_ns), [&] { return !queue.empty(); });
    if (queue.empty()) return std::nullopt;
    Element element = std::move(queue.front());
    queue.pop_front();
    return element;
  }

  HostId self_;
  TimeNs heartbeat_interval_ns_;
  TlsContext tls_;
  RunFingerprint fingerprint_;
  HostSockets sockets_;
  FileDescriptor wake_event_{check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};

  std::mutex mutex_;
  std::deque<PeerLink> links_;
  std::shared_ptr<const Placement> placement_;
  HostSet removed_hosts_;
  /// These have asked for a connection since the last attempt.
  HostSet requesting_hosts_;
  TimeNs next_request_ns_ = kNever;
  /// Whether set_hosts() has listed this host.
  bool is_added_host_ = false;
  HostSet has_mismatch_;
  std::map<HostId, TimeNs> first_mismatch_ns_;
  HostPhase phase_ = HostPhase::kStarting;
  PlantStatus plant_status_;
  bool has_failed_handshake_ = false;
  std::list<Handshake> handshakes_;
  std::map<HostStreamId, Stream> streams_;
  RejectedDatagramCounts rejected_;
  std::jthread thread_;
};

HostNetwork::HostNetwork(Placement placement, HostId self, std::string_view run_description,
                         std::function<bool(HostId)> has_exited)
    : placement_(std::move(placement)),
      self_(self),
      has_exited_(std::move(has_exited)),
      endpoint_(std::make_unique<Endpoint>(placement_, self, run_description)) {}

HostNetwork::~HostNetwork() = default;

std::shared_ptr<const Placement> HostNetwork::get_current_placement() const {
  const Lock lock(endpoint_->mutex_);
  return endpoint_->placement_;
}

void HostNetwork::set_hosts(std::span<const HostAddress> added_hosts, const HostSet& removed_hosts) {
  const Lock lock(endpoint_->mutex_);
  Placement placement = *endpoint_->placement_;
  const std::size_t founder_count = placement.get_founder_count();
  placement.added_host_count = std::max(placement.added_host_count, added_hosts.size());
  placement.hosts.resize(founder_count + placement.added_host_count);
  for (std::size_t host = founder_count; const HostAddress& address : added_hosts) {
    if (placement.hosts[host].name.empty()) endpoint_->sockets_.add_host(host, placement.hosts[host] = address);
    if (placement.hosts[host].name != address.name) {
      throw InputError("the placement file gives host {} number {}, which the plant has given to host {}",
                       placement.hosts[host].name, host + 1, address.name);
    }
    ++host;
  }
  endpoint_->set_placement(std::move(placement));
  endpoint_->removed_hosts_ = removed_hosts;
  endpoint_->is_added_host_ = self_ >= founder_count && self_ < founder_count + added_hosts.size();
}

void HostNetwork::enable_connection_requests() {
  const Lock lock(endpoint_->mutex_);
  endpoint_->next_request_ns_ = 0;
}

HostStatus HostNetwork::get_status(HostId peer) const {
  const Lock lock(endpoint_->mutex_);
  HostStatus status = endpoint_->links_[peer].get_status();
  status.has_mismatch = endpoint_->has_mismatch_[peer];
  status.address = endpoint_->sockets_.get_address(peer);
  return status;
}

RejectedDatagramCounts HostNetwork::get_rejected_counts() const {
  const Lock lock(endpoint_->mutex_);
  return endpoint_->rejected_;
}

void HostNetwork::set_phase(HostPhase phase) {
  const Lock lock(endpoint_->mutex_);
  endpoint_->phase_ = phase;
}

void HostNetwork::set_plant_status(const PlantStatus& status) {
  const Lock lock(endpoint_->mutex_);
  endpoint_->plant_status_ = status;
}

HostSessionId HostNetwork::wait_for_session(HostId peer) {
  const TimeNs start_ns = read_monotonic_clock_ns();
  for (TimeNs report_ns = start_ns + kSecond;; std::this_thread::sleep_for(kPollInterval)) {
    if (const HostSessionId session = get_status(peer).session) return session;
    check_run_description(peer);
    check_peer_exit(peer);
    if (read_monotonic_clock_ns() - start_ns > placement_.shutdown_timeout_ns) {
      check_authentication();
      throw std::runtime_error(
          fmt::format("host {} has not answered for shutdown_timeout_ms", placement_.hosts[peer].name));
    }
    if (read_monotonic_clock_ns() < report_ns) continue;
    report_ns += kWaitReportIntervalNs;
    report_missing_host(peer);
  }
}

void HostNetwork::check_run_description(HostId peer) const {
  if (const Lock lock(endpoint_->mutex_); !endpoint_->has_mismatch_[peer]) return;
  std::this_thread::sleep_for(kMismatchDelay);
  throw InputError("host {} has a different scenario, runtime, placement or executable", placement_.hosts[peer].name);
}

void HostNetwork::check_peer_exit(HostId peer) const {
  if (!has_peer_exited(peer)) return;
  throw std::runtime_error(fmt::format("host {} has ended before the start of the run", placement_.hosts[peer].name));
}

void HostNetwork::check_authentication() const {
  if (const Lock lock(endpoint_->mutex_); !endpoint_->has_failed_handshake_) return;
  throw InputError(
      "the run has not started in shutdown_timeout_ms, and connections fail authentication: are the keys equal?");
}

void HostNetwork::report_missing_host(HostId peer) const {
  const HostAddress& host = placement_.hosts[peer];
  if (get_status(peer).address == INADDR_ANY) {
    print_diagnostic("peerex: waiting for host {}: cannot resolve address \"{}\"\n", host.name, host.address);
    return;
  }
  Lock lock(endpoint_->mutex_);
  const bool has_failed_handshake = endpoint_->has_failed_handshake_;
  lock.unlock();
  print_diagnostic("peerex: waiting for host {} at {}:{} (TCP and UDP){}\n", host.name, host.address, host.port,
                   has_failed_handshake ? "; connections fail authentication: are the keys equal?" : "");
}

void HostNetwork::end_session(HostId peer, HostSessionId session) {
  const Lock lock(endpoint_->mutex_);
  if (!endpoint_->links_[peer].has_session(session)) return;
  endpoint_->links_[peer].end_session();
  // Its hello asks to continue the session.
  endpoint_->handshakes_.remove_if([&](const Handshake& handshake) { return handshake.server == peer; });
  endpoint_->wake_thread();
}

bool HostNetwork::send_message(HostId peer, HostSessionId session, HostStreamId stream, ByteView content) {
  const Lock lock(endpoint_->mutex_);
  PeerLink& link = endpoint_->links_[peer];
  if (!link.has_session(session) || !link.send_message(stream, content)) return false;
  if ((link.get_poll_request().events & POLLOUT) != 0) endpoint_->wake_thread();
  return true;
}

void HostNetwork::send_datagram(HostId peer, HostStreamId stream, ByteView content) {
  const Lock lock(endpoint_->mutex_);
  PeerLink& link = endpoint_->links_[peer];
  if (link.get_status().session != kNoHostSession) link.send_datagram(stream, content);
}

std::optional<HostMessage> HostNetwork::receive_message(HostStreamId stream, TimeNs timeout_ns) {
  Lock lock(endpoint_->mutex_);
  Stream& queues = endpoint_->streams_[stream];
  std::optional<HostMessage> message = endpoint_->wait_for_element(lock, queues, queues.messages, timeout_ns);
  if (message) queues.byte_count -= message->content.size();
  return message;
}

void HostNetwork::flush_messages() {
  const auto is_finished = [&](const PeerLink& link) {
    const Lock lock(endpoint_->mutex_);
    const HostStatus& status = link.get_status();
    return link.is_flushed() || status.silence_ns > placement_.failure_timeout_ns || status.is_connection_unstable;
  };
  while (!std::ranges::all_of(endpoint_->links_, is_finished)) std::this_thread::sleep_for(kPollInterval);
}

std::unique_ptr<TlsConnection> HostNetwork::open_connection(HostId peer, HostSessionId session, HostStreamId stream) {
  std::unique_ptr<TlsConnection> connection;
  // However long this process was stalled, one interval counts.
  for (TimeNs wait_ns = 0; wait_ns < endpoint_->sockets_.get_connection_timeout_ns();
       wait_ns += endpoint_->heartbeat_interval_ns_) {
    Lock lock(endpoint_->mutex_);
    const PeerLink& link = endpoint_->links_[peer];
    if (!link.has_session(session) || link.get_status().silence_ns > placement_.failure_timeout_ns) return nullptr;
    Hello hello = endpoint_->make_hello(peer);
    lock.unlock();
    hello.stream = stream;
    hello.kind = ConnectionKind::kDedicated;
    if (!connection) connection = endpoint_->connect_to_peer(hello);
    if (connection->receive_message(endpoint_->heartbeat_interval_ns_)) return connection;
    if (connection->is_open()) continue;
    connection.reset();
    std::this_thread::sleep_for(std::chrono::nanoseconds(endpoint_->heartbeat_interval_ns_));
  }
  return nullptr;
}

std::optional<AcceptedConnection> HostNetwork::accept_connection(HostStreamId stream, TimeNs timeout_ns) {
  Lock lock(endpoint_->mutex_);
  Stream& queues = endpoint_->streams_[stream];
  return endpoint_->wait_for_element(lock, queues, queues.connections, timeout_ns);
}

}  // namespace peerex
