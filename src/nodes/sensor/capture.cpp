#include "nodes/sensor/capture.h"

#include <fmt/core.h>

#include <algorithm>

namespace peerex {
namespace {

/// 1 MiB, well within a sensor's storage queue.
constexpr std::uint32_t kMaxSegmentSampleCount = 65'536;

}  // namespace

Capture::Capture(std::size_t slot_index, std::size_t sample_capacity, const BootDisk& disk)
    : path_(fmt::format("spool{}.bin", slot_index)) {
  const auto file = disk.read_file(path_);
  const SpoolContent content = (file ? decode_spool(*file) : std::nullopt).value_or(SpoolContent{});
  info_ = content.info;
  // The buffer is not initialised, so its pages use no memory until a record needs them.
  samples_ = std::make_unique_for_overwrite<WaveformSample[]>(
      std::max<std::size_t>(sample_capacity, info_.buffer_sample_count));
  std::ranges::copy(content.samples, samples_.get());
  filled_count_ = content.samples.size();
  synced_ = {filled_count_, static_cast<std::uint32_t>(content.valid_size)};
}

void Capture::open(const CaptureInfo& info) {
  info_ = info;
  filled_count_ = 0;
  upload_ = {};
  synced_ = {};
  pending_request_count_ = 0;
  is_segment_due_ = true;
}

void Capture::close(RecordDisk& disk) {
  info_ = {};
  disk.remove_file(path_);
}

void Capture::assign_trigger(Cycle trigger_cycle, const RecordExtent& extent) {
  info_.trigger_cycle = trigger_cycle;
  info_.extent = extent;
  info_.is_provisional = 0;
  is_segment_due_ = true;
}

void Capture::append_samples(std::int64_t first_index, std::span<const WaveformSample> samples,
                             RecordLossReason gap_reason) {
  const std::int64_t first_offset = first_index - info_.buffer_first_index;
  const auto clamp_offset = [this](std::int64_t offset) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(offset, filled_count_, info_.buffer_sample_count));
  };
  const std::uint32_t begin = clamp_offset(first_offset);
  const std::uint32_t end = clamp_offset(first_offset + std::ssize(samples));
  if (begin > filled_count_) {
    std::fill(samples_.get() + filled_count_, samples_.get() + begin, kMissingSample);
    set_gap_reason(gap_reason);
  }
  if (end > begin) std::ranges::copy(samples.subspan(begin - first_offset, end - begin), samples_.get() + begin);
  filled_count_ = end;
}

void Capture::set_gap_reason(RecordLossReason reason) {
  if (info_.gap_reason == RecordLossReason::kNone) info_.gap_reason = reason;
}

std::span<const WaveformSample> Capture::get_record_samples() const {
  const std::int64_t offset = info_.extent.first_sample_index - info_.buffer_first_index;
  const auto count = std::clamp<std::int64_t>(filled_count_ - offset, 0, info_.extent.sample_count);
  return {samples_.get() + offset, static_cast<std::size_t>(count)};
}

void Capture::spool_samples(std::span<const StorageCompletion> completions, RecordDisk& disk) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != info_.capture_id) continue;
    has_write_failed_ |= completion.status != StorageStatus::kOk;
    is_segment_due_ |= has_write_failed_;
    if (--pending_request_count_ == 0 && !has_write_failed_) synced_ = submitted_;
  }
  const std::uint32_t unsynced_count = filled_count_ - synced_.sample_count;
  const std::uint32_t due_count = is_filled() ? 1 : std::min(info_.extent.sample_rate_hz, kMaxSegmentSampleCount);
  if (pending_request_count_ == 0 && (is_segment_due_ || unsynced_count >= due_count) && !disk.is_failing()) {
    submit_segment(disk);
  }
}

void Capture::submit_segment(RecordDisk& disk) {
  const std::span<const WaveformSample> samples(samples_.get() + synced_.sample_count,
                                                std::min(filled_count_ - synced_.sample_count, kMaxSegmentSampleCount));
  const auto submit_bytes = [&](std::uint64_t offset, ByteView bytes) {
    const bool is_submitted = disk.submit({.tag = info_.capture_id, .path = path_, .offset = offset, .data = bytes});
    pending_request_count_ += is_submitted ? 1 : 0;
    return is_submitted;
  };
  const std::uint32_t data_offset = synced_.file_size + sizeof(SpoolHeader);
  if (!submit_bytes(data_offset, std::as_bytes(samples))) return;
  has_write_failed_ =
      !submit_bytes(synced_.file_size, get_bytes(make_spool_header(info_, synced_.sample_count, samples)));
  is_segment_due_ = false;
  submitted_ = {static_cast<std::uint32_t>(synced_.sample_count + samples.size()),
                static_cast<std::uint32_t>(data_offset + samples.size_bytes())};
}

}  // namespace peerex
