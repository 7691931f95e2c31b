#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/host/shared_memory.h"
#include "runtime/host/step_codec.h"
#include "runtime/process/step_transport.h"

namespace peerex {
namespace {

constexpr std::size_t kCacheLineSize = 64;
constexpr int kNodesPerGroup = 31;
/// The futex bit that matches no node, and so wakes only the worker.
constexpr std::uint32_t kWorkerBit = 1U << kNodesPerGroup;

/// Nodes of one worker that sleep on one futex, each with its own bit, so that one system call wakes any subset.
/// A node clears its bit when its reply is ready, and the last one wakes the worker.
struct alignas(kCacheLineSize) WakeGroup {
  FutexWord due_mask;

  void wake_waiters(std::uint32_t mask) const {
    syscall(SYS_futex, &due_mask, FUTEX_WAKE_BITSET, kNodesPerGroup, nullptr, nullptr, mask);
  }

  void wait_until_due(std::uint32_t bit) const {
    for (std::uint32_t mask = due_mask; (mask & bit) == 0; mask = due_mask) {
      syscall(SYS_futex, &due_mask, FUTEX_WAIT_BITSET, mask, nullptr, nullptr, bit);
    }
  }
};

/// A node's shared memory. The reply overwrites the request, so that an ordinary step touches one page.
struct Mailbox {
  WakeGroup* group;
  std::uint32_t bit;
  std::size_t* message_size;
  std::span<std::byte> buffer;

  [[nodiscard]] ByteView get_message() const { return buffer.first(*message_size); }
};

class SharedMemoryTransport final : public StepTransport {
 public:
  SharedMemoryTransport(std::size_t buffer_size, const WorkerAssignment& assignment)
      : groups_(assignment.node_workers.size() * sizeof(WakeGroup)),
        buffers_(assignment.node_workers.size() * (sizeof(std::size_t) + buffer_size)) {
    std::vector<WakeGroup*> open_groups(assignment.worker_cpus.size());
    std::vector<int> node_counts(assignment.worker_cpus.size());
    auto* next_group = groups_.get_pointer<WakeGroup>();
    for (const int worker_index : assignment.node_workers) {
      const int bit_index = node_counts[worker_index]++ % kNodesPerGroup;
      if (bit_index == 0) open_groups[worker_index] = next_group++;
      const std::size_t offset = mailboxes_.size() * (sizeof(std::size_t) + buffer_size);
      mailboxes_.push_back({open_groups[worker_index],
                            1U << bit_index,
                            buffers_.get_pointer<std::size_t>(offset),
                            {buffers_.get_pointer<std::byte>(offset + sizeof(std::size_t)), buffer_size}});
    }
  }

  void serve_steps(NodeId node, const StepFunction& run_step) override {
    const Mailbox mailbox = mailboxes_[node];
    while (true) {
      mailbox.group->wait_until_due(mailbox.bit);
      *mailbox.message_size = run_step(mailbox.get_message(), mailbox.buffer).size();
      const std::uint32_t remaining_mask = mailbox.group->due_mask &= ~mailbox.bit;
      if (remaining_mask == 0) mailbox.group->wake_waiters(kWorkerBit);
    }
  }

  void exchange_steps(int /*worker_index*/, std::span<const StepRequest* const> requests,
                      ReplyHandler& handler) override {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const Mailbox& mailbox = mailboxes_[requests[index]->node];
      *mailbox.message_size = encode_request(*requests[index], mailbox.buffer).size();
      const std::uint32_t due_mask = mailbox.group->due_mask |= mailbox.bit;
      if (index + 1 == requests.size() || mailboxes_[requests[index + 1]->node].group != mailbox.group) {
        mailbox.group->wake_waiters(due_mask);
      }
    }
    for (const StepRequest* request : requests) collect_reply(*request, handler);
  }

 private:
  void collect_reply(const StepRequest& request, ReplyHandler& handler) const {
    const Mailbox& mailbox = mailboxes_[request.node];
    FutexWord& due_mask = mailbox.group->due_mask;
    for (std::uint32_t mask = due_mask; (mask & mailbox.bit) != 0; mask = due_mask) {
      wait_on_futex(due_mask, mask, kReplyPollInterval);
      if (due_mask == mask && !handler.handle_delay(request)) {
        due_mask &= ~mailbox.bit;
        return;
      }
    }
    handler.handle_reply(request, mailbox.get_message());
  }

  SharedMemory groups_;
  SharedMemory buffers_;
  std::vector<Mailbox> mailboxes_;
};

}  // namespace

std::unique_ptr<StepTransport> make_shared_memory_transport(const PlantConfig& plant,
                                                            const WorkerAssignment& assignment) {
  return std::make_unique<SharedMemoryTransport>(get_max_step_message_size(plant), assignment);
}

}  // namespace peerex
