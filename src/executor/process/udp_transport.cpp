// Frames travel only in datagrams, on the node's own socket. The signals of a step, which a real node gets from its
// timer and converters, are in its mailbox. So a step that receives or sends no frame saves that datagram.
//
// In one activation a node receives at most one fragment and sends at most one. An ordinary step needs one activation,
// and the worker repeats it for a long message or a lost datagram. See journal/lockstep-speed.md.
#include <sys/random.h>

#include "core/error.h"
#include "executor/process/frame_socket.h"
#include "executor/process/mailbox.h"

namespace peerex {
namespace {

/// Ordinary replies to this many requests fit the default receive buffer of 208 KiB.
constexpr std::size_t kMaxRequestsInFlight = 32;

/// Starts a mailbox. The node's message buffer follows, of which the worker accesses only the signals.
struct TransferState {
  std::uint64_t sequence;
  /// 0 until the node's process has bound its socket.
  FutexWord node_port;
  in_port_t worker_port;
  /// The step has run, and the sizes describe its output.
  bool is_reply;
  std::uint32_t message_size;
  /// The length of the prefix of the message that its receiver has, signals included.
  std::uint32_t received_size;

  [[nodiscard]] bool is_complete() const { return received_size == message_size; }

  void begin_message(const StepMessage& message, bool is_output) {
    is_reply = is_output;
    message_size = message.bytes.size();
    received_size = message.signals_size;
  }
};

/// A worker's end of the transport.
class UdpWorker {
 public:
  UdpWorker(FrameSocketContext& context, const Mailboxes& mailboxes, std::size_t buffer_size)
      : mailboxes_(mailboxes),
        storage_(std::make_unique_for_overwrite<std::byte[]>(buffer_size)),
        buffer_(storage_.get(), buffer_size),
        socket_(context) {}

  void exchange_batch(std::span<const StepRequest* const> requests, ReplyHandler& handler) {
    first_sequence_ += kMaxRequestsInFlight;
    exchanges_ = std::span(exchange_slots_).first(requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (!wait_until_bound(*requests[index], handler)) continue;
      exchanges_[index].request = requests[index];
      exchanges_[index].reply.clear();
    }
    while (activate_nodes(handler)) receive_replies(wait_for_nodes(handler), handler);
  }

  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }

 private:
  struct Exchange {
    /// Null unless the exchange is open.
    const StepRequest* request = nullptr;
    /// TransferState::is_reply and received_size before the latest activation.
    std::pair<bool, std::uint32_t> progress;
    std::vector<std::byte> reply;
  };

  [[nodiscard]] auto get_mailbox(const StepRequest& request) const {
    return mailboxes_.get_mailbox(request.node).split_memory<TransferState>();
  }

  [[nodiscard]] bool wait_until_bound(const StepRequest& request, ReplyHandler& handler) const {
    const FutexWord& port = get_mailbox(request).first.node_port;
    while (port == 0) {
      if (!handler.handle_delay(request)) return false;
      wait_on_futex(port, 0, kReplyPollInterval);
    }
    return true;
  }

  /// Returns false if no exchange is open.
  bool activate_nodes(ReplyHandler& handler) {
    StaticVector<const StepRequest*, kMaxRequestsInFlight> open_requests;
    for (std::size_t index = 0; index < exchanges_.size(); ++index) {
      Exchange& exchange = exchanges_[index];
      if (exchange.request == nullptr) continue;
      const TransferState& state = get_mailbox(*exchange.request).first;
      const bool is_new = state.sequence != first_sequence_ + index;
      if (!is_new && exchange.progress == std::pair(state.is_reply, state.received_size)) {
        ++retransmission_count_;
        if (!handler.handle_delay(*exchange.request)) {
          exchange.request = nullptr;
          continue;
        }
      }
      if (is_new || !state.is_reply) send_request(*exchange.request, first_sequence_ + index);
      exchange.progress = {state.is_reply, state.received_size};
      open_requests.push_back(exchange.request);
    }
    mailboxes_.activate_nodes({open_requests.data(), open_requests.size()});
    return !open_requests.empty();
  }

  /// Encodes the request again for each fragment, so that one buffer serves all requests.
  void send_request(const StepRequest& request, std::uint64_t sequence) {
    const auto [state, node_buffer] = get_mailbox(request);
    const StepMessage message = encode_request(request, buffer_);
    if (std::exchange(state.sequence, sequence) != sequence) {
      state.worker_port = socket_.get_port();
      state.begin_message(message, false);
      std::copy_n(buffer_.data(), message.signals_size, node_buffer.data());
    }
    if (state.is_complete()) return;
    socket_.send_fragment(state.node_port, sequence, buffer_.first(state.message_size), state.received_size);
  }

  /// Returns the number of datagrams that the nodes have sent.
  int wait_for_nodes(ReplyHandler& handler) {
    int datagram_count = 0;
    for (Exchange& exchange : exchanges_) {
      if (exchange.request == nullptr) continue;
      const auto [state, node_buffer] = get_mailbox(*exchange.request);
      if (!mailboxes_.wait_for_node(*exchange.request, handler)) {
        exchange.request = nullptr;
      } else if (state.is_reply && state.is_complete()) {
        handler.handle_reply(*std::exchange(exchange.request, nullptr), node_buffer.first(state.message_size));
      } else if (state.is_reply) {
        if (exchange.reply.empty()) exchange.reply.assign(node_buffer.data(), &node_buffer[state.received_size]);
        ++datagram_count;
      }
    }
    return datagram_count;
  }

  void receive_replies(int datagram_count, ReplyHandler& handler) {
    while (datagram_count > 0) {
      const std::optional<FragmentLabel> label = socket_.receive_fragment(buffer_);
      if (!label) return;
      const std::uint64_t index = label->sequence - first_sequence_;
      if (index >= exchanges_.size() || exchanges_[index].request == nullptr) continue;
      Exchange& exchange = exchanges_[index];
      TransferState& state = get_mailbox(*exchange.request).first;
      if (label->offset != state.received_size) continue;
      --datagram_count;
      exchange.reply.insert(exchange.reply.end(), buffer_.data(), &buffer_[label->size]);
      state.received_size += label->size;
      if (state.is_complete()) handler.handle_reply(*std::exchange(exchange.request, nullptr), exchange.reply);
    }
  }

  const Mailboxes& mailboxes_;
  std::unique_ptr<std::byte[]> storage_;
  std::span<std::byte> buffer_;
  FrameSocket socket_;
  /// Of exchanges_[0].
  std::uint64_t first_sequence_ = 0;
  std::uint64_t retransmission_count_ = 0;
  std::span<Exchange> exchanges_;
  std::array<Exchange, kMaxRequestsInFlight> exchange_slots_;
};

/// Receives the next fragment of a request at its offset in `buffer`, unless it was lost.
void receive_request_fragment(const FrameSocket& socket, TransferState& state, std::span<std::byte> buffer) {
  while (const std::optional<FragmentLabel> label = socket.receive_fragment(buffer.subspan(state.received_size))) {
    if (label->sequence != state.sequence || label->offset != state.received_size) continue;
    state.received_size += label->size;
    return;
  }
}

class UdpTransport final : public StepTransport {
 public:
  UdpTransport(std::size_t max_message_size, const WorkerAssignment& assignment)
      : buffer_size_(max_message_size + FrameSocket::kMaxDatagramBytes),
        mailboxes_(sizeof(TransferState) + buffer_size_, assignment),
        workers_(assignment.worker_cpus.size()) {
    check_system_call(getrandom(&context_.run_token, sizeof context_.run_token, 0), "getrandom");
  }

  void reset_node(NodeId node) override {
    mailboxes_.get_mailbox(node).split_memory<TransferState>().first.node_port = 0;
  }

  void serve_steps(NodeId node, StepServer& server) override {
    const Mailbox mailbox = mailboxes_.get_mailbox(node);
    const auto [state, buffer] = mailbox.split_memory<TransferState>();
    const FrameSocket socket(context_);
    state.node_port = socket.get_port();
    wake_futex(state.node_port);
    while (true) {
      mailbox.wait_until_due();
      if (!state.is_reply) {
        if (!state.is_complete()) receive_request_fragment(socket, state, buffer);
        if (state.is_complete()) state.begin_message(server.run_step(buffer, state.message_size), true);
      }
      if (state.is_reply && !state.is_complete()) {
        socket.send_fragment(state.worker_port, state.sequence, buffer.first(state.message_size), state.received_size);
      }
      mailbox.finish_activation();
    }
  }

  void exchange_steps(int worker_index, std::span<const StepRequest* const> requests, ReplyHandler& handler) override {
    // Created after the fork, so that no node inherits a worker's socket.
    std::unique_ptr<UdpWorker>& worker = workers_[worker_index];
    if (!worker) worker = std::make_unique<UdpWorker>(context_, mailboxes_, buffer_size_);
    for (std::size_t index = 0; index < requests.size(); index += kMaxRequestsInFlight) {
      worker->exchange_batch(requests.subspan(index, std::min(kMaxRequestsInFlight, requests.size() - index)), handler);
    }
  }

  void add_statistics(ProcessStatistics& statistics) const override {
    statistics.foreign_datagram_count += context_.foreign_datagram_count;
    for (const auto& worker : workers_) {
      if (worker) statistics.retransmission_count += worker->get_retransmission_count();
    }
  }

 private:
  std::size_t buffer_size_;
  SharedMemory context_memory_{sizeof(FrameSocketContext)};
  FrameSocketContext& context_ = *context_memory_.get_pointer<FrameSocketContext>();
  Mailboxes mailboxes_;
  std::vector<std::unique_ptr<UdpWorker>> workers_;
};

}  // namespace

std::unique_ptr<StepTransport> make_udp_transport(const PlantConfig& plant, const WorkerAssignment& assignment) {
  return std::make_unique<UdpTransport>(get_max_step_message_size(plant), assignment);
}

}  // namespace peerex
