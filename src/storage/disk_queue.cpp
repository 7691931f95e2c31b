#include "storage/disk_queue.h"

namespace peerex {
namespace {

constexpr std::size_t kHeaderBytes = 4096;
constexpr std::size_t kPendingWordsOffset = 64;
constexpr std::size_t kArenaBytesPerRequest = 4096;
constexpr std::size_t kMebibyte = 1 << 20;
/// Page faults in one shared mapping take one lock, and all sensors spool at once. Each mapping slows every fork.
constexpr int kMappingCount = 8;

std::size_t get_arena_bytes(NodeRole role) {
  if (role == NodeRole::kArchive) return 64 * kMebibyte;
  return role == NodeRole::kSensor ? 4 * kMebibyte : kMebibyte;
}

std::size_t get_buffer_bytes(NodeRole role) { return role == NodeRole::kArchive ? 64 * kMebibyte : 0; }

std::size_t get_request_capacity(NodeRole role) { return get_arena_bytes(role) / kArenaBytesPerRequest; }

}  // namespace

std::uint32_t DiskQueue::count_completed_requests(TimeNs time_ns) const {
  std::uint32_t count = counters->retired_count;
  while (count != counters->submitted_count && get_request(count).completion_ns <= time_ns) ++count;
  return count;
}

std::size_t get_queue_bytes(NodeRole role) {
  return sizeof(DiskCounters) + get_request_capacity(role) * sizeof(QueuedRequest) + get_arena_bytes(role) +
         get_buffer_bytes(role);
}

DiskQueue make_disk_queue(std::byte* memory, NodeRole role) {
  std::byte* const buffer = memory + get_queue_bytes(role) - get_buffer_bytes(role);
  return {reinterpret_cast<DiskCounters*>(memory),
          {reinterpret_cast<QueuedRequest*>(memory + sizeof(DiskCounters)), get_request_capacity(role)},
          {buffer - get_arena_bytes(role), get_arena_bytes(role)},
          {buffer, get_buffer_bytes(role)}};
}

DiskQueues::DiskQueues(const Layout& layout)
    : memory_(kHeaderBytes),
      pending_words_(memory_.get_pointer<std::atomic<std::uint64_t>>(kPendingWordsOffset),
                     layout.get_node_count() / kNodesPerWord + 1),
      queues_(layout.get_node_count()) {
  const int node_count = layout.get_node_count();
  for (int first_node = 0; first_node < std::min(kMappingCount, node_count); ++first_node) {
    std::size_t size = 0;
    for (int node = first_node; node < node_count; node += kMappingCount)
      size += get_queue_bytes(layout.get_role(node));
    const SharedMemory& memory = queue_mappings_.emplace_back(size);
    std::size_t offset = 0;
    for (int node = first_node; node < node_count; node += kMappingCount) {
      queues_[node] = make_disk_queue(memory.get_pointer<std::byte>(offset), layout.get_role(node));
      offset += get_queue_bytes(layout.get_role(node));
    }
  }
}

void DiskQueues::unmap_other_queues(NodeId node) const {
  const DiskQueue& queue = queues_[node];
  const std::span bytes(reinterpret_cast<const std::byte*>(queue.counters), std::to_address(queue.buffer_memory.end()));
  for (const SharedMemory& mapping : queue_mappings_) mapping.unmap_except(bytes);
}

void DiskQueues::notify_service(NodeId node) const {
  pending_words_[node / kNodesPerWord] |= std::uint64_t{1} << (node % kNodesPerWord);
  wake_service(1);
}

void DiskQueues::wake_service(int thread_count) const {
  ++get_notification_count();
  wake_futex(get_notification_count(), thread_count);
}

}  // namespace peerex
