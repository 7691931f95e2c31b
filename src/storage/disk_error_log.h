#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>

#include "config/event.h"
#include "nodes/interface/storage.h"

namespace peerex {

/// Turns the failures of the host's disk into disk_fault events, and repeats those that a scenario lists. Thread-safe.
class DiskErrorLog {
 public:
  /// The event fails the node's later requests for this long, which bounds the number of events on a full disk.
  static constexpr TimeNs kFaultDurationNs = kSecond;

  explicit DiskErrorLog(std::span<const Event> scripted_events);

  /// Returns the status with which the request failed in the run that the scenario repeats, or kOk.
  [[nodiscard]] StorageStatus find_replayed_status(NodeId node, FailedRequest request) const;
  /// `status` is kNoSpace or kIoError.
  void add_failure(NodeId node, FailedRequest request, StorageStatus status, std::string_view cause);
  /// Returns one event, without a start time, for each node and status of the failures since the last call.
  [[nodiscard]] std::vector<Event> take_events();
  [[nodiscard]] bool has_events();

  /// Records that a request failed for lack of a file descriptor. Call it before add_failure().
  void mark_open_file_limit() { has_reached_open_file_limit_ = true; }
  [[nodiscard]] bool has_reached_open_file_limit() const { return has_reached_open_file_limit_; }

 private:
  std::atomic<bool> has_reached_open_file_limit_ = false;
  std::map<std::pair<NodeId, FailedRequest>, StorageStatus> replayed_statuses_;
  std::mutex mutex_;
  std::map<std::pair<NodeId, StorageStatus>, Event> events_;
};

}  // namespace peerex
