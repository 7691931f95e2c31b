#include "storage/disk_error_log.h"

#include <utility>

namespace peerex {

DiskErrorLog::DiskErrorLog(std::span<const Event> scripted_events) {
  for (const Event& event : scripted_events) {
    const bool is_full = event.disk_fault_mode == DiskFaultMode::kFull;
    for (const FailedRequest& request : event.failed_requests)
      replayed_statuses_[{event.target, request}] = is_full ? StorageStatus::kNoSpace : StorageStatus::kIoError;
  }
}

StorageStatus DiskErrorLog::find_replayed_status(NodeId node, FailedRequest request) const {
  const auto found = replayed_statuses_.find({node, request});
  return found == replayed_statuses_.end() ? StorageStatus::kOk : found->second;
}

void DiskErrorLog::add_failure(NodeId node, FailedRequest request, StorageStatus status, std::string_view cause) {
  const DiskFaultMode mode = status == StorageStatus::kNoSpace ? DiskFaultMode::kFull : DiskFaultMode::kSyncError;
  const Event event{.type = EventType::kDiskFault,
                    .duration_ns = kFaultDurationNs,
                    .target = node,
                    .disk_fault_mode = mode,
                    .cause = std::string(cause)};
  const std::scoped_lock lock(mutex_);
  events_.try_emplace({node, status}, event).first->second.failed_requests.push_back(request);
}

std::vector<Event> DiskErrorLog::take_events() {
  const std::scoped_lock lock(mutex_);
  std::vector<Event> events;
  for (auto& [key, event] : std::exchange(events_, {})) events.push_back(std::move(event));
  return events;
}

bool DiskErrorLog::has_events() {
  const std::scoped_lock lock(mutex_);
  return !events_.empty();
}

}  // namespace peerex
