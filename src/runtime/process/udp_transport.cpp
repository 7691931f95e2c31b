// Each datagram from a worker gets one datagram in reply. A datagram carries the next fragment of its sender's message
// and says how much of the other message has arrived. Only the worker retransmits. An ordinary step is one datagram
// in each direction.
#include <arpa/inet.h>
#include <sys/random.h>
#include <sys/socket.h>

#include <bit>

#include "core/error.h"
#include "core/file.h"
#include "runtime/host/shared_memory.h"
#include "runtime/host/step_codec.h"
#include "runtime/process/step_transport.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxFragmentSize = 32'768;
/// Ordinary replies to this many requests fit the default receive buffer of 208 KiB.
constexpr std::size_t kMaxRequestsInFlight = 32;

struct DatagramHeader {
  /// Random, and known only to the processes of one run.
  std::uint64_t run_token;
  /// Increases with each batch of a worker.
  std::uint64_t sequence;
  std::uint32_t request_index;
  /// 0 in the acknowledgement of an incomplete request.
  std::uint32_t message_size;
  std::uint32_t fragment_offset;
  std::uint32_t received_size;
};

struct Datagram {
  std::size_t fragment_size;
  sockaddr_in source;
  DatagramHeader header;
  std::array<std::byte, kMaxFragmentSize> fragment;

  [[nodiscard]] ByteView get_fragment() const { return {fragment.data(), fragment_size}; }
};

struct SharedState {
  std::uint64_t run_token;
  std::atomic<std::uint64_t> foreign_datagram_count;
};

/// A UDP socket on an ephemeral loopback port. It is not connected, so that foreign datagrams can be counted.
class StepSocket {
 public:
  /// A zero `timeout` waits without limit.
  StepSocket(SharedState& shared, std::chrono::microseconds timeout)
      : socket_(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot create a UDP socket")),
        shared_(shared),
        run_token_(shared.run_token) {
    sockaddr_in address = make_address(0);
    socklen_t size = sizeof address;
    check_system_call(bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size), "cannot bind to 127.0.0.1");
    check_system_call(getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
    port_ = address.sin_port;
    const timeval receive_timeout{0, timeout.count()};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &receive_timeout, sizeof receive_timeout);
    // A datagram that may be fragmented needs an IP id, and all cores would contend for the one counter of 127.0.0.1.
    set_mtu_discovery(IP_PMTUDISC_DO);
  }

  [[nodiscard]] in_port_t get_port() const { return port_; }

  /// Sends the fragment of `message` at header.fragment_offset. Throws on an error that a retransmission would repeat.
  void send_fragment(in_port_t port, DatagramHeader header, ByteView message) {
    header.run_token = run_token_;
    header.message_size = message.size();
    datagram_.header = header;
    const std::size_t size = std::min(kMaxFragmentSize, message.size() - header.fragment_offset);
    std::copy_n(message.data() + header.fragment_offset, size, datagram_.fragment.data());
    const sockaddr_in address = make_address(port);
    const auto send_datagram = [&] {
      return TEMP_FAILURE_RETRY(sendto(socket_.get(), get_wire_bytes(), sizeof header + size, 0,
                                       reinterpret_cast<const sockaddr*>(&address), sizeof address));
    };
    ssize_t result = send_datagram();
    if (result < 0 && errno == EMSGSIZE) {
      // The loopback interface has a small MTU.
      set_mtu_discovery(IP_PMTUDISC_DONT);
      result = send_datagram();
    }
    // EPERM reports a drop by the packet filter, as when its connection table is full.
    if (result < 0 && errno != ENOBUFS && errno != ENOMEM && errno != EPERM)
      check_system_call(result, "cannot send to 127.0.0.1");
  }

  /// Returns nullptr after a timeout, a signal or a foreign datagram. The result is valid until the next call on this
  /// socket.
  [[nodiscard]] const Datagram* receive_datagram() {
    socklen_t address_size = sizeof datagram_.source;
    const ssize_t size = recvfrom(socket_.get(), get_wire_bytes(), sizeof(DatagramHeader) + kMaxFragmentSize, 0,
                                  reinterpret_cast<sockaddr*>(&datagram_.source), &address_size);
    if (size < 0) return nullptr;
    if (std::cmp_less(size, sizeof(DatagramHeader)) || datagram_.header.run_token != run_token_) {
      ++shared_.foreign_datagram_count;
      return nullptr;
    }
    datagram_.fragment_size = size - sizeof(DatagramHeader);
    return &datagram_;
  }

 private:
  void set_mtu_discovery(int mode) const { setsockopt(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, &mode, sizeof mode); }
  static sockaddr_in make_address(in_port_t port) { return {AF_INET, port, {htonl(INADDR_LOOPBACK)}}; }
  std::byte* get_wire_bytes() { return reinterpret_cast<std::byte*>(&datagram_) + offsetof(Datagram, header); }

  FileDescriptor socket_;
  SharedState& shared_;
  std::uint64_t run_token_;
  in_port_t port_;
  Datagram datagram_;
};

/// A worker's end of the transport.
class UdpWorker {
 public:
  UdpWorker(SharedState& shared, const FutexWord* node_ports, std::size_t buffer_size)
      : node_ports_(node_ports),
        buffer_(std::make_unique_for_overwrite<std::byte[]>(buffer_size)),
        buffer_size_(buffer_size),
        socket_(shared, kReplyPollInterval) {}

  void exchange_batch(std::span<const StepRequest* const> requests, ReplyHandler& handler) {
    ++sequence_;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (!wait_until_bound(*requests[index], handler)) continue;
      exchanges_[index].request = requests[index];
      ++open_count_;
      send_next_fragment(index);
    }
    // Foreign datagrams restart the socket's timeout, so the clock decides when an interval has passed.
    auto poll_time = std::chrono::steady_clock::now() + kReplyPollInterval;
    for (unsigned poll_count = 0; open_count_ > 0;) {
      if (const Datagram* datagram = socket_.receive_datagram()) {
        if (handle_datagram(*datagram, handler)) poll_count = 0;
      } else if (std::chrono::steady_clock::now() >= poll_time) {
        constexpr unsigned kMaxPollsPerRetransmission = 64;
        ++poll_count;
        poll_open_exchanges(handler, std::has_single_bit(poll_count) || poll_count % kMaxPollsPerRetransmission == 0);
        poll_time = std::chrono::steady_clock::now() + kReplyPollInterval;
      }
    }
  }

  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }

 private:
  struct Exchange {
    /// Null unless the exchange is open.
    const StepRequest* request = nullptr;
    std::uint32_t acknowledged_size = 0;
    std::vector<std::byte> partial_reply;
  };

  [[nodiscard]] bool wait_until_bound(const StepRequest& request, ReplyHandler& handler) const {
    const FutexWord& port = node_ports_[request.node];
    while (port == 0) {
      if (!handler.handle_delay(request)) return false;
      wait_on_futex(port, 0, kReplyPollInterval);
    }
    return true;
  }

  /// Encodes the request again for each fragment, so that one buffer serves all requests.
  void send_next_fragment(std::uint32_t index) {
    const Exchange& exchange = exchanges_[index];
    socket_.send_fragment(node_ports_[exchange.request->node],
                          {.sequence = sequence_,
                           .request_index = index,
                           .fragment_offset = exchange.acknowledged_size,
                           .received_size = static_cast<std::uint32_t>(exchange.partial_reply.size())},
                          encode_request(*exchange.request, {buffer_.get(), buffer_size_}));
  }

  /// Returns false for a duplicate.
  bool handle_datagram(const Datagram& datagram, ReplyHandler& handler) {
    const DatagramHeader& header = datagram.header;
    Exchange& exchange = exchanges_.at(header.request_index);
    if (header.sequence != sequence_ || exchange.request == nullptr) return false;
    if (header.message_size == 0 && header.received_size <= exchange.acknowledged_size) return false;
    if (header.fragment_offset != exchange.partial_reply.size()) return false;

    exchange.acknowledged_size = header.received_size;
    ByteView reply = datagram.get_fragment();
    if (reply.size() < header.message_size) {
      exchange.partial_reply.insert(exchange.partial_reply.end(), reply.begin(), reply.end());
      reply = exchange.partial_reply;
    }
    if (reply.empty() || reply.size() < header.message_size) {
      send_next_fragment(header.request_index);
    } else {
      handler.handle_reply(*exchange.request, reply);
      close_exchange(exchange);
    }
    return true;
  }

  void poll_open_exchanges(ReplyHandler& handler, bool must_retransmit) {
    for (std::size_t index = 0; index < exchanges_.size(); ++index) {
      if (exchanges_[index].request == nullptr) continue;
      if (!handler.handle_delay(*exchanges_[index].request)) {
        close_exchange(exchanges_[index]);
      } else if (must_retransmit) {
        ++retransmission_count_;
        send_next_fragment(index);
      }
    }
  }

  void close_exchange(Exchange& exchange) {
    exchange.request = nullptr;
    exchange.acknowledged_size = 0;
    exchange.partial_reply.clear();
    --open_count_;
  }

  const FutexWord* node_ports_;
  std::unique_ptr<std::byte[]> buffer_;
  std::size_t buffer_size_;
  std::uint64_t sequence_ = 0;
  std::uint64_t retransmission_count_ = 0;
  std::size_t open_count_ = 0;
  std::array<Exchange, kMaxRequestsInFlight> exchanges_;
  StepSocket socket_;
};

class UdpTransport final : public StepTransport {
 public:
  UdpTransport(std::size_t buffer_size, const WorkerAssignment& assignment)
      : buffer_size_(buffer_size),
        node_ports_(assignment.node_workers.size() * sizeof(FutexWord)),
        workers_(assignment.worker_cpus.size()) {
    check_system_call(getrandom(&shared_.run_token, sizeof shared_.run_token, 0), "getrandom");
  }

  void reset_node(NodeId node) override { node_ports_.get_pointer<FutexWord>()[node] = 0; }

  void serve_steps(NodeId node, const StepFunction& run_step) override {
    const auto storage = std::make_unique_for_overwrite<std::byte[]>(buffer_size_);
    const std::span buffer(storage.get(), buffer_size_);
    StepSocket socket(shared_, {});
    FutexWord& port = node_ports_.get_pointer<FutexWord>()[node];
    port = socket.get_port();
    wake_futex(port);

    DatagramHeader reply_header{};
    ByteView reply;
    while (true) {
      const Datagram* datagram = socket.receive_datagram();
      if (datagram == nullptr || datagram->header.sequence < reply_header.sequence) continue;
      const DatagramHeader& header = datagram->header;
      if (header.sequence > reply_header.sequence) {
        reply_header = {.sequence = header.sequence, .request_index = header.request_index};
        reply = {};
      }
      if (reply.empty() && header.fragment_offset == reply_header.received_size) {
        std::copy_n(datagram->fragment.data(), datagram->fragment_size, &buffer[header.fragment_offset]);
        reply_header.received_size += datagram->fragment_size;
        if (reply_header.received_size == header.message_size)
          reply = run_step(buffer.first(header.message_size), buffer);
      }
      reply_header.fragment_offset = header.received_size;
      socket.send_fragment(datagram->source.sin_port, reply_header, reply);
    }
  }

  void exchange_steps(int worker_index, std::span<const StepRequest* const> requests, ReplyHandler& handler) override {
    // Created after the fork, so that no node inherits a worker's socket.
    std::unique_ptr<UdpWorker>& worker = workers_[worker_index];
    if (!worker) worker = std::make_unique<UdpWorker>(shared_, node_ports_.get_pointer<FutexWord>(), buffer_size_);
    for (std::size_t index = 0; index < requests.size(); index += kMaxRequestsInFlight) {
      worker->exchange_batch(requests.subspan(index, std::min(kMaxRequestsInFlight, requests.size() - index)), handler);
    }
  }

  void add_statistics(ProcessStatistics& statistics) const override {
    statistics.foreign_datagram_count += shared_.foreign_datagram_count;
    for (const auto& worker : workers_) {
      if (worker) statistics.retransmission_count += worker->get_retransmission_count();
    }
  }

 private:
  std::size_t buffer_size_;
  SharedMemory shared_memory_{sizeof(SharedState)};
  SharedState& shared_ = *shared_memory_.get_pointer<SharedState>();
  /// A FutexWord for each node: its port, or 0 until its process has bound one.
  SharedMemory node_ports_;
  std::vector<std::unique_ptr<UdpWorker>> workers_;
};

}  // namespace

std::unique_ptr<StepTransport> make_udp_transport(const PlantConfig& plant, const WorkerAssignment& assignment) {
  return std::make_unique<UdpTransport>(get_max_step_message_size(plant), assignment);
}

}  // namespace peerex
