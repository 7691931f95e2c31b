#include "nodes/gateway/best_effort_writer.h"

namespace peerex {
namespace {

constexpr std::uint64_t kWriteTag = 0xa1a3;
constexpr std::int64_t kRetryDelayCycles = 50;
/// Beyond the configured sync time. A write can queue for this long behind those of the alarm log.
constexpr TimeNs kWriteTimeoutNs = 100 * kMillisecond;

}  // namespace

BestEffortWriter::BestEffortWriter(const BootContext& context)
    : storage_(context.storage),
      timeout_cycles_(ceil_div(kWriteTimeoutNs + from_us(context.plant.timing.disk_sync_us),
                               from_us(context.plant.timing.cycle_us))) {}

void BestEffortWriter::handle_completions(std::span<const StorageCompletion> completions, std::int64_t now) {
  now_ = now;
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != kWriteTag) continue;
    has_failed_ = completion.status != StorageStatus::kOk;
    next_write_time_ = has_failed_ ? now + kRetryDelayCycles : now;
  }
}

bool BestEffortWriter::submit_write(std::string_view path, std::uint64_t offset, ByteView data) {
  if (!storage_.submit({.tag = kWriteTag, .path = path, .offset = offset, .data = data, .is_best_effort = true}))
    return false;
  has_submitted_write_ = true;
  next_write_time_ = kNever;
  last_write_time_ = now_;
  return true;
}

}  // namespace peerex
