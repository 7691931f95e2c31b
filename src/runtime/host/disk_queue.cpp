#include "runtime/host/disk_queue.h"

namespace peerex {
namespace {

constexpr std::size_t kHeaderBytes = 4096;
constexpr std::size_t kPendingWordsOffset = 64;
constexpr std::size_t kArenaBytesPerRequest = 4096;
constexpr std::size_t kMebibyte = 1 << 20;

std::size_t get_arena_bytes(NodeRole role) {
  if (role == NodeRole::kArchive) return 64 * kMebibyte;
  return role == NodeRole::kSensor ? 4 * kMebibyte : kMebibyte;
}

std::size_t get_buffer_bytes(NodeRole role) { return role == NodeRole::kArchive ? 64 * kMebibyte : 0; }

std::size_t get_request_capacity(NodeRole role) { return get_arena_bytes(role) / kArenaBytesPerRequest; }

std::size_t get_queue_bytes(NodeRole role) {
  return sizeof(DiskCounters) + get_request_capacity(role) * sizeof(QueuedRequest) + get_arena_bytes(role) +
         get_buffer_bytes(role);
}

std::size_t get_total_bytes(const Layout& layout) {
  std::size_t size = kHeaderBytes;
  for (int node = 0; node < layout.get_node_count(); ++node) size += get_queue_bytes(layout.get_role(node));
  return size;
}

}  // namespace

DiskQueues::DiskQueues(const Layout& layout)
    : memory_(get_total_bytes(layout)),
      pending_words_(memory_.get_pointer<std::atomic<std::uint64_t>>(kPendingWordsOffset),
                     layout.get_node_count() / kNodesPerWord + 1) {
  std::size_t offset = kHeaderBytes;
  for (int node = 0; node < layout.get_node_count(); ++node) {
    const NodeRole role = layout.get_role(node);
    const std::size_t end_offset = offset + get_queue_bytes(role);
    const std::size_t buffer_offset = end_offset - get_buffer_bytes(role);
    queues_.push_back({memory_.get_pointer<DiskCounters>(offset),
                       {memory_.get_pointer<QueuedRequest>(offset + sizeof(DiskCounters)), get_request_capacity(role)},
                       {memory_.get_pointer<std::byte>(buffer_offset - get_arena_bytes(role)), get_arena_bytes(role)},
                       {memory_.get_pointer<std::byte>(buffer_offset), get_buffer_bytes(role)}});
    offset = end_offset;
  }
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
