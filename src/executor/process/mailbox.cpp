#include "executor/process/mailbox.h"

namespace peerex {
namespace {

constexpr std::size_t kPageBytes = 4096;

std::size_t round_to_pages(std::size_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

// A shared futex call takes a reference to its page, so cores would contend for a page with several groups.
Mailboxes::Mailboxes(std::size_t mailbox_size, const WorkerAssignment& assignment)
    : groups_(assignment.node_workers.size() * kPageBytes),
      memory_(assignment.node_workers.size() * round_to_pages(mailbox_size)) {
  std::vector<WakeGroup*> open_groups(assignment.worker_cpus.size());
  std::vector<int> node_counts(assignment.worker_cpus.size());
  for (const int worker_index : assignment.node_workers) {
    const std::size_t node = mailboxes_.size();
    const int bit_index = node_counts[worker_index]++ % WakeGroup::kMaxNodeCount;
    if (bit_index == 0) open_groups[worker_index] = groups_.get_pointer<WakeGroup>(node * kPageBytes);
    mailboxes_.push_back({open_groups[worker_index],
                          1U << bit_index,
                          {memory_.get_pointer<std::byte>(node * round_to_pages(mailbox_size)), mailbox_size}});
  }
}

void Mailboxes::activate_nodes(std::span<const StepRequest* const> requests) const {
  std::uint32_t mask = 0;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const Mailbox& mailbox = mailboxes_[requests[index]->node];
    mask |= mailbox.bit;
    if (index + 1 < requests.size() && mailboxes_[requests[index + 1]->node].group == mailbox.group) continue;
    mailbox.group->due_mask |= mask;
    mailbox.group->wake_waiters(std::exchange(mask, 0));
  }
}

bool Mailboxes::wait_for_node(const StepRequest& request, ReplyHandler& handler) const {
  const Mailbox& mailbox = mailboxes_[request.node];
  FutexWord& due_mask = mailbox.group->due_mask;
  while ((due_mask & mailbox.bit) != 0) {
    const std::uint32_t mask = due_mask |= WakeGroup::kWorkerBit;
    if ((mask & mailbox.bit) != 0) wait_on_futex(due_mask, mask, kReplyPollInterval);
    const bool is_delayed = due_mask.fetch_and(~WakeGroup::kWorkerBit) == mask && (mask & mailbox.bit) != 0;
    if (is_delayed && !handler.handle_delay(request)) {
      due_mask &= ~mailbox.bit;
      return false;
    }
  }
  return true;
}

}  // namespace peerex
