#pragma once

#include <vector>

#include "executor/interface/node_executor.h"
#include "storage/disk_queue.h"

namespace peerex {

class MemoryDisk;

/// What a step does if a request is due in plant time but its real sync has not finished.
enum class CompletionMode : std::uint8_t {
  kBlocking,     ///< Waits, so that the run is deterministic.
  kNonBlocking,  ///< Leaves the completion to a later step.
};

/// The node's end of a DiskQueue. A request completes at the later of its predecessor's completion and
/// submission + max(timing.disk_sync_us + extra_delay_ns, write_back_ns).
class NodeStorage final : public StorageQueue {
 public:
  /// The node's queue must be new, or reset by DiskService::cut_power(). `errors` has the failures to replay.
  NodeStorage(const DiskQueues& queues, NodeId node, UnitId unit, TimeNs sync_time_ns, CompletionMode mode,
              const DiskErrorLog* errors = nullptr);
  NodeStorage(MemoryDisk& disk, TimeNs sync_time_ns);

  /// Returns the step's completions. They and `request` stay in use until end_step().
  [[nodiscard]] std::span<const StorageCompletion> begin_step(const StepRequest& request) {
    step_ = &request;
    if (request.true_time_ns < next_event_ns_) [[likely]] {
      return {};
    }
    return collect_completions();
  }

  void end_step() {
    if (step_->true_time_ns >= next_event_ns_) [[unlikely]] {
      schedule_next_event();
    }
  }

  /// Returns false in a node's constructor, which has no plant time.
  [[nodiscard]] bool submit(const StorageRequest& request) override;
  [[nodiscard]] void* allocate_buffer(std::size_t size) override;
  [[nodiscard]] bool has_host_error() const override {
    return step_ != nullptr && step_->disk_condition.has_host_error;
  }

  /// Between two steps. Retires the delivered requests, and saves the others with their data. So the disk's files
  /// belong to the state as they were before request DiskCounters::retired_count.
  void save_requests(StateWriter& archive);
  /// Requires a new queue. The requests start in the next step.
  void load_requests(StateReader& archive);

 private:
  [[nodiscard]] std::span<const StorageCompletion> collect_completions();
  /// Returns whether the request completes in this step. A best-effort write can do so unsynced, and is then overdue.
  [[nodiscard]] bool wait_until_synced(std::uint32_t number);
  [[nodiscard]] bool wait_for_sync_with_timeout(std::uint32_t number);
  [[nodiscard]] bool has_overdue_write() const;
  /// Moves the data of the request that is being delivered into an overdue write of the same range that has not
  /// started, so that a stall of any length cannot fill the queue. Returns false if there is no such write.
  [[nodiscard]] bool merge_into_overdue_write();
  /// Runs in the step after the delivery: a step whose process is killed before it replies counts as not run, so the
  /// crash can precede the completions that this step received.
  void retire_delivered_requests();
  void schedule_next_event();
  void start_due_requests();
  void start_requests();
  void notify_service() const;
  [[nodiscard]] std::optional<std::uint32_t> allocate_arena(std::size_t size);

  const StepRequest* step_ = nullptr;
  /// The earlier of start_ns_ and the oldest request's completion.
  TimeNs next_event_ns_ = kNever;
  TimeNs start_ns_ = kNever;
  TimeNs last_completion_ns_ = -kNever;
  std::uint32_t submitted_count_ = 0;
  std::uint32_t delivered_count_ = 0;
  std::uint32_t retired_count_ = 0;
  std::uint32_t next_sequence_number_ = 0;
  std::size_t arena_end_ = 0;
  std::size_t touched_arena_bytes_ = 0;
  std::vector<StorageCompletion> completions_;
  /// Exactly one of these two is null.
  const DiskQueues* queues_ = nullptr;
  MemoryDisk* memory_disk_ = nullptr;
  const DiskErrorLog* errors_ = nullptr;
  const DiskQueue& queue_;
  TimeNs sync_time_ns_;
  NodeId node_ = kNoNode;
  UnitId unit_ = kNoUnit;
  CompletionMode mode_ = CompletionMode::kBlocking;
};

}  // namespace peerex
