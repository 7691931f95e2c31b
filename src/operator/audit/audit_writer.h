#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "operator/audit/segment_verifier.h"

namespace peerex {

/// Stores the audit log's segments. One thread writes and another syncs, so the caller makes no disk call, and a slow
/// sync delays no write. A segment stays in memory until it is closed and durable. Its file is replaced from there
/// after a failed sync, which can leave pages marked as clean, and if it differs from the memory. Thread-safe.
class AuditWriter {
 public:
  /// Takes the disk's error, or an empty string.
  using Callback = std::function<void(const std::string&)>;

  /// Continues segment `number`, whose file has the first `stored_size` bytes of `text`. Of the earlier files,
  /// it keeps `retained_numbers`. `verifier` may be null, and gets the segments that close. Call it before any thread
  /// is pinned.
  AuditWriter(PlantDirectory directory, std::set<std::uint64_t> retained_numbers, SegmentVerifier* verifier,
              std::uint64_t number, std::string text, std::size_t stored_size);

  /// `changes_state`: the text has a patch.
  void append_text(std::string_view text, bool changes_state);
  /// Closes the segment, and begins the next with `text`. Of the earlier files, only `retained_numbers` remain.
  void start_segment(std::string_view text, std::set<std::uint64_t> retained_numbers);
  /// Calls `callback`, possibly on another thread, once the text so far is durable or the disk has failed. Discards it
  /// if `max_count` are waiting.
  void call_when_durable(Callback callback, std::size_t max_count);

  /// Returns whether the files have the text so far. It does not wait while the disk fails, or if a write began more
  /// than `timeout` ago.
  bool wait_until_written(std::chrono::milliseconds timeout);
  /// As wait_until_written(), until the text so far is durable.
  void wait_until_synced(std::chrono::milliseconds timeout);
  /// Verifies the files of the segments in memory, repeats what has failed, and waits until the text so far is durable.
  /// Returns the error, or an empty string.
  [[nodiscard]] std::string sync_text();
  /// Waits until the segments up to `number` are durable and have reached the verifier. Returns as sync_text().
  [[nodiscard]] std::string wait_until_closed(std::uint64_t number);

  /// Empty unless text is not durable because a call has failed.
  [[nodiscard]] std::string get_error() const;
  /// Returns for how long the oldest disk call in progress has run.
  [[nodiscard]] std::chrono::nanoseconds get_stall_duration() const;
  [[nodiscard]] std::size_t get_unsynced_size() const;
  [[nodiscard]] std::string copy_unsynced_text() const;

 private:
  using Clock = std::chrono::steady_clock;
  using Lock = std::unique_lock<std::mutex>;

  struct Segment {
    std::uint64_t number = 0;
    std::set<std::uint64_t> retained_numbers;
    std::string text;
    std::size_t written_size = 0;
    std::size_t synced_size = 0;
    /// Null until the writing thread has opened or replaced the file.
    std::shared_ptr<FileDescriptor> file;
    std::size_t reserved_size = 0;
    bool needs_replacement = false;
    bool has_durable_name = false;
  };
  struct Waiter {
    /// The segment's number and size.
    std::pair<std::uint64_t, std::size_t> end;
    Callback callback;
  };

  // These functions require the lock. Those that take it release it during each disk call.
  void run_writes(const std::stop_token& stop);
  void write_segment(Lock& lock, Segment& segment);
  void open_segment(Lock& lock, Segment& segment);
  /// Throws if the directory has been replaced by one with another log, as by a late mount. `text` is that of the
  /// segment `number`.
  void reject_foreign_directory(std::uint64_t number, std::string_view text);
  void run_syncs(const std::stop_token& stop);
  void sync_segment(Lock& lock, Segment& segment);
  void verify_segment(Lock& lock, Segment& segment);
  void replace_damaged_file(Lock& lock, Segment& segment);
  void close_first_segment(Lock& lock);
  void notify_waiters(Lock& lock);
  [[nodiscard]] bool is_written() const;
  [[nodiscard]] bool is_durable() const;
  [[nodiscard]] bool has_sync_work() const;
  [[nodiscard]] const std::string& select_error() const { return write_error_.empty() ? sync_error_ : write_error_; }

  PlantDirectory directory_;
  /// The device and inode of the directory of the last opened segment. Only the write thread uses it.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> directory_id_;
  SegmentVerifier* verifier_;
  mutable std::mutex mutex_;
  std::condition_variable_any write_signal_;
  std::condition_variable_any sync_signal_;
  std::condition_variable progress_signal_;
  /// Oldest first, and never empty. Only the syncing thread removes one, which has been written.
  std::deque<Segment> segments_;
  std::deque<Waiter> waiters_;
  /// AuditProgress::append_count and change_append_count of this writer's appends.
  std::uint64_t append_count_ = 0;
  std::uint64_t change_append_count_ = 0;
  std::string write_error_;
  std::string sync_error_;
  std::uint64_t failure_count_ = 0;
  /// sync_text() requests these.
  bool needs_retry_ = false;
  bool needs_verification_ = false;
  /// When each thread began its present work, or Clock::time_point::max().
  Clock::time_point write_start_time_ = Clock::time_point::max();
  Clock::time_point sync_start_time_ = Clock::time_point::max();
  std::jthread write_thread_;
  std::jthread sync_thread_;
};

}  // namespace peerex
