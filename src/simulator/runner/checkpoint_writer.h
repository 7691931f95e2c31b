#pragma once

#include <chrono>

#include "simulator/runner/network_monitor.h"
#include "simulator/runner/restore_point.h"

namespace peerex {

/// Returns the default wall time until the next checkpoint, from the last one's `stall` of the plant and its `write`.
[[nodiscard]] std::chrono::nanoseconds compute_checkpoint_interval(const CheckpointOptions& options,
                                                                   std::chrono::nanoseconds stall,
                                                                   std::chrono::nanoseconds write);

/// Saves a station's checkpoints while it runs, and keeps the history that the newest two need.
class CheckpointWriter {
 public:
  /// Call it before any thread is pinned. `checker` and `start` may be null. The arguments outlive the writer.
  CheckpointWriter(const RunOptions& options, const NetworkMonitor& network_monitor, const HistoryChecker* checker,
                   const RestorePoint* start);

  /// Call it last in SimulationOptions::on_cycle. Saves a checkpoint if one is due, or if `is_last` is set.
  void advance(SimulationControl& control, bool is_last);
  /// Waits until the last checkpoint is on the disk.
  void finish() { directory_.wait_for_write(); }

 private:
  using Clock = std::chrono::steady_clock;
  using SegmentNames = std::set<std::string>;

  [[nodiscard]] bool is_due(TimeNs time_ns) const;
  void save_checkpoint(SimulationControl& control);
  /// See CheckpointOptions::on_written.
  [[nodiscard]] std::vector<std::string> list_paths(const Checkpoint& checkpoint,
                                                    const SegmentNames& segment_names) const;
  /// Waits for the write in progress, if there is one.
  void complete_write(HistoryWriter& history);
  void pin_segments(HistoryWriter& history) const;

  const RunOptions& options_;
  const NetworkMonitor& network_monitor_;
  const HistoryChecker* checker_;
  std::vector<int> cpus_ = get_allowed_cpus();
  CheckpointDirectory directory_;
  /// Of the newest two checkpoints, and of the one that is being written.
  std::deque<SegmentNames> segment_names_;
  bool is_writing_ = false;
  TimeNs last_time_ns_ = 0;
  std::uint64_t event_change_count_ = 0;
  /// When the plant went on after the last checkpoint, how long it had stood, and how long the write then took.
  Clock::time_point last_end_time_ = Clock::now();
  Clock::duration stall_duration_{};
  Clock::duration write_duration_{};
};

/// Deletes the segments that only the checkpoints of a finished run have kept.
void remove_unlisted_segments(const std::filesystem::path& run_directory);

}  // namespace peerex
