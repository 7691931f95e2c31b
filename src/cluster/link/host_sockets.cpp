#include "cluster/link/host_sockets.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <limits>
#include <thread>

#include "core/diagnostic.h"
#include "core/error.h"

namespace peerex {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
/// The kernel reduces it to net.core.rmem_max.
constexpr TimeNs kBindTimeoutNs = 3 * kSecond;
constexpr std::chrono::milliseconds kBindRetryInterval{10};
constexpr int kDatagramBufferSize = 4 << 20;
/// A small message waits in the kernel behind at most this much of a large one, besides what is in flight.
constexpr int kMaxUnsentSize = 64 << 10;
/// Options of Linux 6.15, which older kernels refuse. They shorten the wait for the last segment of a message, whose
/// loss no later segment reveals, from at least 200 ms to a few round trips.
constexpr int kTcpRtoMinUs = 45;
constexpr int kTcpDelayedAckMaxUs = 46;
constexpr int kMinRetransmissionTimeoutUs = 20'000;
constexpr int kMaxAcknowledgementDelayUs = 8'000;
/// The default of RFC 9293, which fits an MTU of 576. A SYN announces it, so it limits both directions.
constexpr int kMaxSegmentSize = 536;
/// The shortest that Linux allows.
constexpr int kKeepaliveIntervalS = 1;

/// Retransmissions back off, so a connection needs up to twice the length of an outage to recover from it.
int get_connection_timeout_ms(const Placement& placement) {
  const TimeNs timeout_ns = 2 * placement.failure_timeout_ns + 3 * kSecond * kKeepaliveIntervalS;
  return static_cast<int>(std::min<TimeNs>(timeout_ns / kMillisecond, std::numeric_limits<int>::max()));
}

/// Unless `is_required`, a name that does not resolve gives INADDR_ANY.
in_addr_t resolve_address(const HostAddress& host, bool is_required) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(host.address.c_str(), std::to_string(host.port).c_str(), &hints, &results)) {
    if (!is_required) return INADDR_ANY;
    throw InputError("host {}: cannot resolve address \"{}\": {}", host.name, host.address, gai_strerror(code));
  }
  const sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(results->ai_addr);
  freeaddrinfo(results);
  const in_addr_t number = ntohl(address.sin_addr.s_addr);
  if (number == INADDR_ANY || number >= INADDR_UNSPEC_GROUP) {
    throw InputError("host {}: address \"{}\" is not a unicast address", host.name, host.address);
  }
  return address.sin_addr.s_addr;
}

/// Returns whether `address` has the syntax of a host name, and so can resolve differently later.
bool is_dns_name(std::string_view address) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  return std::ranges::all_of(address, is_allowed) && address.find_first_not_of("0123456789.") != std::string_view::npos;
}

const sockaddr* to_generic(const sockaddr_in& address) { return reinterpret_cast<const sockaddr*>(&address); }

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

/// An accepted socket inherits the options of the listener.
FileDescriptor create_tcp_socket() {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
  set_option(result, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(result, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(result, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize);
  set_option(result, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(result, IPPROTO_TCP, kTcpRtoMinUs, kMinRetransmissionTimeoutUs);
  set_option(result, IPPROTO_TCP, kTcpDelayedAckMaxUs, kMaxAcknowledgementDelayUs);
  return result;
}

}  // namespace

struct HostSockets::ResolvedHost {
  HostAddress host;
  std::atomic<in_addr_t> address = INADDR_ANY;
  std::atomic<bool> is_resolving = false;
};

std::string resolve_host(const HostAddress& host) { return format_address(resolve_address(host, true)); }

in_addr_t try_resolve_host(const HostAddress& host) try {
  return resolve_address(host, false);
} catch (const InputError&) {
  return INADDR_ANY;
}

bool is_loopback_address(in_addr_t address) { return ntohl(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

std::string format_address(in_addr_t address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

TimeNs read_monotonic_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void wait_for_events(std::span<pollfd> requests, TimeNs timeout_ns) {
  const timespec timeout{timeout_ns / kSecond, timeout_ns % kSecond};
  ppoll(requests.data(), requests.size(), &timeout, nullptr);
}

HostSockets::HostSockets(const Placement& placement, HostId self)
    : connection_timeout_ms_(get_connection_timeout_ms(placement)),
      listener_(create_tcp_socket()),
      datagram_socket_(check_system_call(socket(AF_INET, SOCK_DGRAM | kSocketFlags, 0), "socket")) {
  for (std::size_t host = 0; host < kMaxHostCount; ++host) {
    ResolvedHost& entry = *hosts_.emplace_back(std::make_shared<ResolvedHost>());
    if (host >= placement.hosts.size() || (host >= placement.get_founder_count() && placement.hosts[host].name.empty()))
      continue;
    entry.host = placement.hosts[host];
    entry.address = resolve_address(entry.host, host == self || !is_dns_name(entry.host.address));
  }
  sockaddr_in own_address = find_socket_address(self).value();
  const bool has_resolved_peer =
      std::ranges::count_if(hosts_, [](const auto& entry) { return entry->address != INADDR_ANY; }) > 1;
  for (const auto& entry : hosts_) {
    if (entry->address == INADDR_ANY && (has_resolved_peer || entry->host.address.empty())) continue;
    if (!is_loopback_address(entry->address)) own_address.sin_addr.s_addr = INADDR_ANY;
  }
  set_option(datagram_socket_, SOL_SOCKET, SO_RCVBUF, kDatagramBufferSize);
  const auto check_binding = [&](int result, std::string_view protocol) {
    if (result == 0) return;
    const HostAddress& host = placement.hosts[self];
    throw InputError("host {}: cannot bind {} port {}: {}", host.name, protocol, host.port, std::strerror(errno));
  };
  // The children of a killed host have inherited its sockets, and end a little later than it does.
  const auto bind_socket = [&, deadline_ns = read_monotonic_clock_ns() + kBindTimeoutNs](const FileDescriptor& socket) {
    for (;; std::this_thread::sleep_for(kBindRetryInterval)) {
      const bool is_last_attempt = read_monotonic_clock_ns() >= deadline_ns;
      const int result = bind(socket.get(), to_generic(own_address), sizeof own_address);
      if (result == 0 || errno != EADDRINUSE || is_last_attempt) return result;
    }
  };
  check_binding(bind_socket(datagram_socket_), "UDP");
  check_binding(bind_socket(listener_), "TCP");
  check_binding(listen(listener_.get(), SOMAXCONN), "TCP");
}

// A forked child may still have the listener.
HostSockets::~HostSockets() { shutdown(listener_.get(), SHUT_RDWR); }

void HostSockets::add_host(HostId host, const HostAddress& address) const {
  hosts_[host]->host = address;
  if (!is_dns_name(address.address)) hosts_[host]->address = try_resolve_host(address);
}

in_addr_t HostSockets::get_address(HostId host) const { return hosts_[host]->address; }

void HostSockets::refresh_address(HostId host) const {
  const std::shared_ptr<ResolvedHost>& entry = hosts_[host];
  if (!is_dns_name(entry->host.address) || entry->is_resolving.exchange(true)) return;
  try {
    // getaddrinfo() cannot be cancelled, and must delay neither the heartbeats nor the exit.
    std::thread([entry] {
      if (const in_addr_t address = try_resolve_host(entry->host); address != INADDR_ANY) entry->address = address;
      std::this_thread::sleep_for(std::chrono::seconds(1));
      entry->is_resolving = false;
    }).detach();
  } catch (const std::system_error&) {
    entry->is_resolving = false;
  }
}

std::optional<sockaddr_in> HostSockets::find_socket_address(HostId host) const {
  const in_addr_t address = get_address(host);
  if (address == INADDR_ANY) return std::nullopt;
  return sockaddr_in{AF_INET, htons(hosts_[host]->host.port), {address}};
}

FileDescriptor HostSockets::connect_to_host(HostId host) const {
  FileDescriptor result = create_tcp_socket();
  set_option(result, IPPROTO_TCP, TCP_MAXSEG, kMaxSegmentSize);
  set_option(result, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
  set_option(result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  set_option(result, IPPROTO_TCP, TCP_USER_TIMEOUT, connection_timeout_ms_);
  if (const auto address = find_socket_address(host); address && result.get() >= 0)
    std::ignore = connect(result.get(), to_generic(*address), sizeof(sockaddr_in));
  return result;
}

std::optional<FileDescriptor> HostSockets::accept_connection() const {
  const int descriptor = accept4(listener_.get(), nullptr, nullptr, kSocketFlags);
  if (descriptor < 0) return std::nullopt;
  FileDescriptor result(descriptor);
  // While a reply is stuck, the client's keepalives are still answered. The first one after this timeout is reset.
  set_option(result, IPPROTO_TCP, TCP_USER_TIMEOUT, connection_timeout_ms_);
  return result;
}

void HostSockets::send_datagram(HostId host, ByteView datagram) const {
  if (const auto address = find_socket_address(host))
    sendto(datagram_socket_.get(), datagram.data(), datagram.size(), 0, to_generic(*address), sizeof(sockaddr_in));
}

std::optional<ByteView> HostSockets::receive_datagram(std::span<std::byte> buffer) const {
  const ssize_t size = recv(datagram_socket_.get(), buffer.data(), buffer.size(), 0);
  return size < 0 ? std::nullopt : std::optional<ByteView>(buffer.first(size));
}

}  // namespace peerex
