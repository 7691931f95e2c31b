#pragma once

#include "nodes/interface/node.h"

namespace peerex {

/// Writes the files of a gateway for which plant time does not wait (StorageRequest::is_best_effort). One write is
/// pending at a time, which lets the storage queue merge them during a stall of the real disk.
class BestEffortWriter {
 public:
  explicit BestEffortWriter(const BootContext& context);

  /// Call it once at the start of each step. `now` counts cycles and never decreases.
  void handle_completions(std::span<const StorageCompletion> completions, std::int64_t now);
  /// Returns false if a write is pending, or one has just failed.
  [[nodiscard]] bool is_ready() const { return now_ >= next_write_time_; }
  /// Returns false if the storage queue is full. Requires is_ready().
  [[nodiscard]] bool submit_write(std::string_view path, std::uint64_t offset, ByteView data);

  [[nodiscard]] bool is_pending() const { return next_write_time_ == kNever; }
  /// Returns whether the last write that ended has failed.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Returns whether any earlier write can be missing from its file, although it has completed.
  [[nodiscard]] bool may_have_lost_writes() const { return has_submitted_write_ && storage_.has_host_error(); }
  /// Returns whether has_failed(), or the pending write is overdue.
  [[nodiscard]] bool has_disk_error() const {
    return has_failed_ || (is_pending() && now_ - last_write_time_ > timeout_cycles_);
  }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(now_, next_write_time_, last_write_time_, has_submitted_write_, has_failed_);
  }

 private:
  StorageQueue& storage_;
  std::int64_t timeout_cycles_;
  std::int64_t now_ = 0;
  /// The first value of now_ at which a write may be submitted; kNever while one is pending.
  std::int64_t next_write_time_ = 0;
  std::int64_t last_write_time_ = 0;
  bool has_submitted_write_ = false;
  bool has_failed_ = false;
};

}  // namespace peerex
