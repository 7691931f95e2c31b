#include "executor/process/mailbox.h"

namespace peerex {
namespace {

/// A mailbox holds the size of a message, and then the message.
class SharedMemoryTransport final : public StepTransport {
 public:
  SharedMemoryTransport(std::size_t buffer_size, const WorkerAssignment& assignment)
      : mailboxes_(sizeof(std::size_t) + buffer_size, assignment) {}

  void serve_steps(NodeId node, StepServer& server) override {
    const Mailbox mailbox = mailboxes_.get_mailbox(node);
    const auto [message_size, buffer] = mailbox.split_memory<std::size_t>();
    while (true) {
      mailbox.wait_until_due();
      message_size = server.run_step(buffer, message_size).bytes.size();
      mailbox.finish_activation();
    }
  }

  void exchange_steps(int /*worker_index*/, std::span<const StepRequest* const> requests,
                      ReplyHandler& handler) override {
    for (const StepRequest* request : requests) {
      const auto [message_size, buffer] = mailboxes_.get_mailbox(request->node).split_memory<std::size_t>();
      message_size = encode_request(*request, buffer).bytes.size();
    }
    mailboxes_.activate_nodes(requests);
    for (const StepRequest* request : requests) {
      if (!mailboxes_.wait_for_node(*request, handler)) continue;
      const auto [message_size, buffer] = mailboxes_.get_mailbox(request->node).split_memory<std::size_t>();
      handler.handle_reply(*request, buffer.first(message_size));
    }
  }

 private:
  Mailboxes mailboxes_;
};

}  // namespace

std::unique_ptr<StepTransport> make_shared_memory_transport(const PlantConfig& plant,
                                                            const WorkerAssignment& assignment) {
  return std::make_unique<SharedMemoryTransport>(get_max_step_message_size(plant), assignment);
}

}  // namespace peerex
