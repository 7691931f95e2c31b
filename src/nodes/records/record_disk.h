#pragma once

#include "nodes/common/node_core.h"

namespace peerex {

/// The storage queue of a sensor or archive. After a failed request it raises disk_error and refuses writes and
/// renames until a periodic test write succeeds, so its users need no retry timers of their own. A stalled disk raises
/// the same alarm until a test write completes in time, but refuses nothing.
class RecordDisk {
 public:
  /// The tag of a request whose submitter ignores the result. Other tags of users are below it.
  static constexpr std::uint64_t kIgnoredTag = ~std::uint64_t{1};

  RecordDisk(const BootContext& context, NodeCore& core);

  /// Call it before submit() in each step that submits a request, or in which is_idle() is false.
  void step(std::span<const StorageCompletion> completions);

  /// Returns false if the caller must try again in a later step. Sets the request's write-back interval.
  [[nodiscard]] bool submit(StorageRequest request);

  /// Best effort: for files that do no harm if they stay.
  void remove_file(std::string_view path);

  [[nodiscard]] bool is_failing() const { return is_failing_; }
  [[nodiscard]] bool is_idle() const { return pending_request_count_ == 0 && !has_alarm(); }
  /// Returns whether the disk is failing, or has long completed no pending request.
  [[nodiscard]] bool is_unavailable() const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(is_failing_, is_stalled_, is_probe_pending_, steps_since_probe_, pending_request_count_,
            steps_without_completion_);
  }

 private:
  [[nodiscard]] bool submit_to_queue(const StorageRequest& request);
  [[nodiscard]] bool has_alarm() const { return is_failing_ || is_stalled_; }

  bool is_failing_ = false;
  bool is_stalled_ = false;
  bool is_probe_pending_ = false;
  NodeId node_;
  /// Since the test write was submitted if it is pending, and otherwise since it completed.
  std::int64_t steps_since_probe_ = 0;
  int pending_request_count_ = 0;
  std::int64_t steps_without_completion_ = 0;
  TimeNs write_back_ns_;
  std::int64_t stall_timeout_steps_;
  StorageQueue& storage_;
  NodeCore& core_;
};

}  // namespace peerex
