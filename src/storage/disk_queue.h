#pragma once

#include <span>
#include <vector>

#include "config/layout.h"
#include "core/shared_memory.h"
#include "nodes/interface/storage.h"

namespace peerex {

/// Which end of a DiskQueue has decided a request's status: the disk by a failure, or the node by not waiting for it.
enum class StatusOwner : std::uint8_t { kNone, kDisk, kNode };

/// A storage request in a DiskQueue. Its path and new path lie back to back in the queue's arena.
/// Its data follows them, or lies in the buffer memory.
struct QueuedRequest {
  std::uint64_t tag;
  std::uint64_t file_offset;
  TimeNs completion_ns;
  std::uint32_t arena_offset;
  /// From the start of the arena.
  std::uint32_t data_offset;
  /// For a read, the space reserved for the result.
  std::uint32_t data_size;
  std::uint32_t result_size;
  std::uint32_t path_size;
  std::uint32_t new_path_size;
  /// Counts the node's requests since its boot. Unlike the number in the queue, it includes the merged ones.
  std::uint32_t sequence_number;
  StorageOperation operation;
  bool defers_sync;
  bool is_best_effort;
  /// A request that is submitted with a status other than kOk is not executed.
  StorageStatus status;
  /// `status` before the disk has seen the request.
  StorageStatus submitted_status;
  StatusOwner status_owner;

  /// Returns false if the other end has already claimed it.
  [[nodiscard]] bool claim_status(StatusOwner owner) {
    StatusOwner previous = StatusOwner::kNone;
    return std::atomic_ref(status_owner).compare_exchange_strong(previous, owner) || previous == owner;
  }
};

/// Requests are numbered from 0 at each boot, modulo 2^32: retired <= synced <= started <= submitted.
struct alignas(64) DiskCounters {
  /// Requests that are wholly written to the queue.
  std::atomic<std::uint32_t> submitted_count;
  /// Requests that the DiskService may execute.
  std::atomic<std::uint32_t> started_count;
  /// Requests that the DiskService has executed and synced.
  FutexWord synced_count;
  /// Requests whose completion the node has received; no crash undoes them.
  std::atomic<std::uint32_t> retired_count;
  /// The buffer memory that the node has allocated. The DiskService populates it, which keeps page faults out of steps.
  std::atomic<std::uint32_t> allocated_buffer_bytes;

  /// Prepares the queue for the node's next boot.
  void reset_counts() { submitted_count = started_count = synced_count = retired_count = allocated_buffer_bytes = 0; }
};

/// A node notifies the DiskService each time it has allocated this much buffer memory.
inline constexpr std::size_t kBufferPopulationBytes = 512 << 10;

/// Compares request numbers across the wrap-around.
[[nodiscard]] constexpr bool is_request_before(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::int32_t>(first - second) < 0;
}

/// A view of one node's queue. Its node is the only producer.
struct DiskQueue {
  DiskCounters* counters = nullptr;
  /// A ring whose size is a power of two.
  std::span<QueuedRequest> requests;
  std::span<std::byte> arena;
  /// Follows the arena; see StorageQueue::allocate_buffer().
  std::span<std::byte> buffer_memory;

  [[nodiscard]] QueuedRequest& get_request(std::uint32_t number) const {
    return requests[number & (requests.size() - 1)];
  }
  [[nodiscard]] std::string_view get_path(const QueuedRequest& request) const {
    return {reinterpret_cast<const char*>(arena.data()) + request.arena_offset, request.path_size};
  }
  [[nodiscard]] std::string_view get_new_path(const QueuedRequest& request) const {
    return {get_path(request).data() + request.path_size, request.new_path_size};
  }
  [[nodiscard]] std::span<std::byte> get_data(const QueuedRequest& request) const {
    return {arena.data() + request.data_offset, request.data_size};
  }
  /// Returns the number of the first request that a power loss at `time_ns` undoes.
  [[nodiscard]] std::uint32_t count_completed_requests(TimeNs time_ns) const;
};

[[nodiscard]] std::size_t get_queue_bytes(NodeRole role);
/// `memory` has get_queue_bytes(role) bytes, which are zero.
[[nodiscard]] DiskQueue make_disk_queue(std::byte* memory, NodeRole role);

/// The storage queues of all nodes of a station. Like a disk controller's, they are in memory that outlives a node's
/// process, so a SIGKILL at any instruction leaves them consistent. Create them before forking.
class DiskQueues {
 public:
  static constexpr std::size_t kNodesPerWord = 64;

  explicit DiskQueues(const Layout& layout);

  [[nodiscard]] const DiskQueue& get_queue(NodeId node) const { return queues_[node]; }
  /// For the process of `node`, which then cannot reach the other queues.
  void unmap_other_queues(NodeId node) const;
  /// Tells the DiskService that the node's counters changed.
  void notify_service(NodeId node) const;

  /// One bit for each node that has called notify_service(); the service clears it.
  [[nodiscard]] std::span<std::atomic<std::uint64_t>> get_pending_words() const { return pending_words_; }
  /// Changes with each notification.
  [[nodiscard]] FutexWord& get_notification_count() const { return *memory_.get_pointer<FutexWord>(); }
  void wake_service(int thread_count) const;

 private:
  SharedMemory memory_;
  std::span<std::atomic<std::uint64_t>> pending_words_;
  std::vector<SharedMemory> queue_mappings_;
  std::vector<DiskQueue> queues_;
};

}  // namespace peerex
