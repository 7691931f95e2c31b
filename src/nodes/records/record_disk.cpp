#include "nodes/records/record_disk.h"

namespace peerex {
namespace {

constexpr std::uint64_t kProbeTag = RecordDisk::kIgnoredTag + 1;
constexpr int kProbeIntervalSteps = 200;
constexpr int kMaxCompletionDelaySteps = 500;
constexpr std::string_view kProbePath = "disk_probe";
constexpr std::array<std::byte, 4096> kProbeData{};

/// A grid fault triggers all units together, so the number of requests that can share a sync grows with the station.
TimeNs get_write_back_ns(const Layout& layout) { return (10 + 4 * layout.unit_count) * kMillisecond; }

}  // namespace

RecordDisk::RecordDisk(const BootContext& context, NodeCore& core)
    : node_(context.node),
      write_back_ns_(get_write_back_ns(context.plant.layout)),
      stall_timeout_steps_(write_back_ns_ / from_us(context.plant.timing.cycle_us) + kMaxCompletionDelaySteps),
      storage_(context.storage),
      core_(core) {}

bool RecordDisk::submit(StorageRequest request) {
  if (request.operation == StorageOperation::kRead) return submit_to_queue(request);
  request.write_back_ns = write_back_ns_;
  // A removal may be what a full disk needs.
  return (!is_failing_ || request.operation == StorageOperation::kRemove) && submit_to_queue(request);
}

bool RecordDisk::submit_to_queue(const StorageRequest& request) {
  if (!storage_.submit(request)) return false;
  ++pending_request_count_;
  return true;
}

bool RecordDisk::is_unavailable() const { return is_failing_ || steps_without_completion_ > stall_timeout_steps_; }

void RecordDisk::remove_file(std::string_view path) {
  std::ignore = submit({.tag = kIgnoredTag, .operation = StorageOperation::kRemove, .path = path});
}

void RecordDisk::step(std::span<const StorageCompletion> completions) {
  pending_request_count_ -= static_cast<int>(completions.size());
  steps_without_completion_ = completions.empty() && pending_request_count_ > 0 ? steps_without_completion_ + 1 : 0;
  const bool had_alarm = has_alarm();
  is_stalled_ |= steps_without_completion_ > stall_timeout_steps_;
  for (const StorageCompletion& completion : completions) {
    if (completion.tag == kProbeTag) {
      is_probe_pending_ = false;
      is_failing_ = completion.status != StorageStatus::kOk;
      is_stalled_ = std::exchange(steps_since_probe_, 0) > stall_timeout_steps_;
      if (!is_failing_) remove_file(kProbePath);
    } else if (completion.status == StorageStatus::kNoSpace || completion.status == StorageStatus::kIoError) {
      is_failing_ = true;
    }
  }
  if (has_alarm() != had_alarm) core_.set_alarm(Alarm::kDiskError, node_, has_alarm());
  if (has_alarm() && ++steps_since_probe_ >= kProbeIntervalSteps && !is_probe_pending_) {
    steps_since_probe_ = 0;
    is_probe_pending_ = submit_to_queue({.tag = kProbeTag, .path = kProbePath, .data = kProbeData});
  }
}

}  // namespace peerex
