// Frames travel only in datagrams, on the node's own socket. The signals of a step, which a real node gets from its
// timer and converters, are in its mailbox. So a step that receives or sends no frame saves that datagram.
//
// In one activation a node receives at most one fragment and sends at most one. An ordinary step needs one activation,
// and the worker repeats it for a long message or a lost datagram. See journal/lockstep-speed.md and
// journal/unit-scheduling.md.
#include <sys/random.h>

#include "core/error.h"
#include "executor/process/frame_socket.h"
#include "executor/process/mailbox.h"
#include "executor/process/socket_pairs.h"

namespace peerex {
namespace {

/// Ordinary replies to this many requests fit the default receive buffer of 208 KiB.
constexpr std::size_t kMaxRequestsInFlight = 32;

/// Starts a mailbox. The node's message buffer follows, of which the worker accesses only the signals.
struct TransferState {
  std::uint64_t sequence;
  /// 0 until the node's process has opened its socket.
  FutexWord is_open;
  in_port_t node_port;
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

static_assert(sizeof(TransferState) <= kCacheLineBytes, "a transfer of the node's state keeps only this much");

/// A worker's end of the transport.
class SocketWorker {
 public:
  /// Without `pairs` it uses UDP.
  SocketWorker(FrameSocketContext& context, SocketPairs* pairs, const Mailboxes& mailboxes, std::size_t buffer_size,
               std::uint64_t worker_index)
      : mailboxes_(mailboxes),
        pairs_(pairs),
        storage_(std::make_unique_for_overwrite<std::byte[]>(buffer_size)),
        buffer_(storage_.get(), buffer_size),
        first_sequence_(worker_index << 52) {
    if (pairs == nullptr) udp_socket_.emplace(context);
  }

  void exchange_batch(std::span<const Activation> activations, ReplyHandler& handler) {
    first_sequence_ += kMaxRequestsInFlight;
    exchanges_ = std::span(exchange_slots_).first(activations.size());
    for (std::size_t index = 0; index < activations.size(); ++index) {
      exchanges_[index].socket = wait_for_socket(activations[index], handler);
      exchanges_[index].activation = activations[index];
      exchanges_[index].reply.clear();
    }
    while (activate_nodes(handler)) {
      wait_for_nodes(handler);
      receive_replies(handler);
    };
  }

  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }

 private:
  struct Exchange {
    /// Null unless the exchange is open.
    const FrameSocket* socket = nullptr;
    Activation activation;
    bool awaits_datagram = false;
    /// TransferState::is_reply and received_size before the latest activation.
    std::pair<bool, std::uint32_t> progress;
    std::vector<std::byte> reply;
  };

  [[nodiscard]] auto get_mailbox(Activation activation) const {
    return mailboxes_.get_mailbox(activation.front().node).split_memory<TransferState>();
  }

  /// Returns the socket for the node's frames, or null if the node has died.
  [[nodiscard]] const FrameSocket* wait_for_socket(Activation activation, ReplyHandler& handler) const {
    const FutexWord& is_open = get_mailbox(activation).first.is_open;
    while (true) {
      if (pairs_ != nullptr) {
        if (const FrameSocket* socket = pairs_->wait_for_worker_end(activation.front().node)) return socket;
      } else {
        if (is_open == 0) wait_on_futex(is_open, 0, kReplyPollInterval);
        if (is_open != 0) return &*udp_socket_;
      }
      if (!handler.handle_delay(activation)) return nullptr;
    }
  }

  /// Returns false if no exchange is open.
  bool activate_nodes(ReplyHandler& handler) {
    StaticVector<Activation, kMaxRequestsInFlight> open_activations;
    for (std::size_t index = 0; index < exchanges_.size(); ++index) {
      Exchange& exchange = exchanges_[index];
      if (exchange.socket == nullptr) continue;
      const TransferState& state = get_mailbox(exchange.activation).first;
      const bool is_new = state.sequence != first_sequence_ + index;
      if (!is_new && exchange.progress == std::pair(state.is_reply, state.received_size)) {
        ++retransmission_count_;
        if (!handler.handle_delay(exchange.activation)) {
          exchange.socket = nullptr;
          continue;
        }
      }
      if (is_new || !state.is_reply) send_request(exchange, first_sequence_ + index);
      exchange.progress = {state.is_reply, state.received_size};
      open_activations.push_back(exchange.activation);
    }
    mailboxes_.activate_nodes({open_activations.data(), open_activations.size()});
    return !open_activations.empty();
  }

  /// Encodes the request again for each fragment, so that one buffer serves all requests.
  void send_request(const Exchange& exchange, std::uint64_t sequence) {
    const auto [state, node_buffer] = get_mailbox(exchange.activation);
    const StepMessage message = encode_requests(exchange.activation, buffer_);
    if (std::exchange(state.sequence, sequence) != sequence) {
      state.worker_port = exchange.socket->get_port();
      state.begin_message(message, false);
      std::copy_n(buffer_.data(), message.signals_size, node_buffer.data());
    }
    if (state.is_complete()) return;
    exchange.socket->send_fragment(state.node_port, sequence, buffer_.first(state.message_size), state.received_size);
  }

  void wait_for_nodes(ReplyHandler& handler) {
    for (Exchange& exchange : exchanges_) {
      if (exchange.socket == nullptr) continue;
      const auto [state, node_buffer] = get_mailbox(exchange.activation);
      if (!mailboxes_.wait_for_node(exchange.activation, handler)) {
        exchange.socket = nullptr;
      } else if (state.is_reply && state.is_complete()) {
        exchange.socket = nullptr;
        handler.handle_reply(exchange.activation, node_buffer.first(state.message_size));
      } else if (state.is_reply) {
        if (exchange.reply.empty()) exchange.reply.assign(node_buffer.data(), &node_buffer[state.received_size]);
        exchange.awaits_datagram = true;
      }
    }
  }

  void receive_replies(ReplyHandler& handler) {
    for (Exchange& exchange : exchanges_) {
      while (exchange.awaits_datagram) {
        const std::optional<FragmentLabel> label = exchange.socket->receive_fragment(buffer_);
        if (label) {
          add_reply_fragment(*label, handler);
        } else {
          for (Exchange& lost : exchanges_) lost.awaits_datagram &= pairs_ != nullptr && &lost != &exchange;
        }
      }
    }
  }

  /// Over UDP, the fragment in buffer_ can belong to any exchange, or to none.
  void add_reply_fragment(const FragmentLabel& label, ReplyHandler& handler) {
    const std::uint64_t index = label.sequence - first_sequence_;
    if (index >= exchanges_.size() || exchanges_[index].socket == nullptr) return;
    Exchange& exchange = exchanges_[index];
    TransferState& state = get_mailbox(exchange.activation).first;
    if (label.offset != state.received_size) return;
    exchange.awaits_datagram = false;
    exchange.reply.insert(exchange.reply.end(), buffer_.data(), &buffer_[label.size]);
    state.received_size += label.size;
    if (!state.is_complete()) return;
    exchange.socket = nullptr;
    handler.handle_reply(exchange.activation, exchange.reply);
  }

  const Mailboxes& mailboxes_;
  SocketPairs* pairs_;
  std::unique_ptr<std::byte[]> storage_;
  std::span<std::byte> buffer_;
  std::optional<FrameSocket> udp_socket_;
  /// Of exchanges_[0]. The workers' ranges are apart, because a node can change its worker.
  std::uint64_t first_sequence_;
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

class SocketTransport final : public StepTransport {
 public:
  SocketTransport(const PlantConfig& plant, std::size_t worker_count, Transport transport)
      : buffer_size_(get_max_step_message_size(plant) + FrameSocket::kMaxDatagramBytes),
        mailboxes_(sizeof(TransferState) + buffer_size_, plant.layout),
        workers_(worker_count) {
    check_system_call(getrandom(&context_.run_token, sizeof context_.run_token, 0), "getrandom");
    if (transport == Transport::kUnix) pairs_ = std::make_unique<SocketPairs>(context_, plant.layout.get_node_count());
  }

  void reset_node(NodeId node) override {
    mailboxes_.get_mailbox(node).split_memory<TransferState>().first.is_open = 0;
    if (pairs_) pairs_->reset_node(node);
  }

  void serve_steps(NodeId node, StepServer& server) override {
    Mailbox mailbox = mailboxes_.isolate_mailbox(node);
    const auto [state, buffer] = mailbox.split_memory<TransferState>();
    const FrameSocket socket = pairs_ ? pairs_->open_node_end(node) : FrameSocket(context_);
    state.node_port = socket.get_port();
    state.is_open = 1;
    wake_futex(state.is_open);
    while (true) {
      mailbox.wait_for_step(server);
      if (!state.is_reply) {
        if (!state.is_complete()) receive_request_fragment(socket, state, buffer);
        if (state.is_complete()) state.begin_message(server.run_steps(buffer, state.message_size), true);
      }
      if (state.is_reply && !state.is_complete()) {
        socket.send_fragment(state.worker_port, state.sequence, buffer.first(state.message_size), state.received_size);
      }
      mailbox.finish_activation();
    }
  }

  void exchange_steps(int worker_index, std::span<const Activation> activations, ReplyHandler& handler) override {
    // Created after the fork, so that no node inherits a worker's socket.
    std::unique_ptr<SocketWorker>& worker = workers_[worker_index];
    if (!worker)
      worker = std::make_unique<SocketWorker>(context_, pairs_.get(), mailboxes_, buffer_size_, worker_index);
    for (std::size_t index = 0; index < activations.size(); index += kMaxRequestsInFlight) {
      worker->exchange_batch(activations.subspan(index, std::min(kMaxRequestsInFlight, activations.size() - index)),
                             handler);
    }
  }

  const Mailboxes* wait_for_mailbox(Activation activation, ReplyHandler& handler) override {
    // A new process can be blocked until the launcher has received its socket.
    while (pairs_ && pairs_->wait_for_worker_end(activation.front().node) == nullptr) {
      if (!handler.handle_delay(activation)) return nullptr;
    }
    return &mailboxes_;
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
  std::unique_ptr<SocketPairs> pairs_;
  std::vector<std::unique_ptr<SocketWorker>> workers_;
};

}  // namespace

std::unique_ptr<StepTransport> make_socket_transport(const PlantConfig& plant, std::size_t worker_count,
                                                     Transport transport) {
  return std::make_unique<SocketTransport>(plant, worker_count, transport);
}

}  // namespace peerex
