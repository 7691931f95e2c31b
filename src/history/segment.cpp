#include "history/segment.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "core/error.h"
#include "history/block_codec.h"
#include "history/checksum.h"

namespace peerex {

IndexRecord make_index_record(const BlockEntry& entry, TimeNs start_ns) {
  IndexRecord record{entry, start_ns};
  record.crc32c = compute_crc32c(get_bytes(record).first(offsetof(IndexRecord, crc32c)));
  return record;
}

std::filesystem::path get_index_log_path(std::filesystem::path segment_path) {
  return segment_path.concat(kIndexLogExtension);
}

bool is_valid_entry(const BlockEntry& entry) {
  return entry.row_count >= 1 && entry.row_count <= kMaxBlockRowCount && entry.size <= kMaxEncodedBlockBytes;
}

BlockEntry describe_block(StreamId stream, ByteView rows, ByteView block) {
  const std::size_t row_size = get_row_size(stream);
  return {.checksum = compute_block_checksum(block),
          .first_time_ns = load_value<TimeNs>(rows.data()),
          .last_time_ns = load_value<TimeNs>(rows.last(row_size).data()),
          .stream = stream,
          .size = static_cast<std::uint32_t>(block.size()),
          .row_count = rows.size() / row_size};
}

SegmentWriter::SegmentWriter(std::filesystem::path directory, HistoryOptions options)
    : directory_(std::move(directory)), options_(options) {
  std::filesystem::create_directories(directory_);
}

void SegmentWriter::write_block(BlockEntry entry, ByteView block) {
  std::unique_lock lock(mutex_);
  if (file_size_ + index_.size() * sizeof(BlockEntry) >= options_.segment_bytes) close_segment();
  if (!file_) open_segment();
  const std::uint64_t log_offset = index_.size() * sizeof(IndexRecord);
  const TimeNs start_ns = closed_until_ns_;
  entry.offset = file_size_;
  file_size_ += block.size();
  index_.push_back(entry);
  const auto [file, index_log] = std::pair(file_, index_log_);
  lock.unlock();
  write_at(*file, entry.offset, block, "write a history segment");
  if (index_log)
    write_at(*index_log, log_offset, get_bytes(make_index_record(entry, start_ns)), "write a history index");
}

void SegmentWriter::open_segment() {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_TRUNC;
  file_name_ = fmt::format("main-{:06}.segment", segment_count_++);
  file_ = std::make_shared<FileDescriptor>(open_file(directory_ / file_name_, kFlags));
  if (!options_.is_recoverable) return;
  index_log_ = std::make_shared<FileDescriptor>(open_file(get_index_log_path(directory_ / file_name_), kFlags));
}

void SegmentWriter::close_segment() {
  if (!file_) return;
  std::ranges::stable_sort(index_, {}, &BlockEntry::stream);
  const ByteView index_bytes = std::as_bytes(std::span(index_));
  write_at(*file_, file_size_, index_bytes, "write a history segment");
  closed_segments_.push_back({.info = {file_name_, file_size_, index_.size(), compute_checksum_text(index_bytes)},
                              .size = file_size_ + index_bytes.size(),
                              .last_time_ns = std::ranges::max(index_, {}, &BlockEntry::last_time_ns).last_time_ns});
  closed_bytes_ += closed_segments_.back().size;
  closed_until_ns_ = std::max(closed_until_ns_, closed_segments_.back().last_time_ns + 1);
  file_.reset();
  file_size_ = 0;
  index_.clear();

  while (options_.retention_bytes != 0 && closed_bytes_ > options_.retention_bytes && closed_segments_.size() > 1) {
    const ClosedSegment& oldest = closed_segments_.front();
    std::filesystem::remove(get_index_log_path(directory_ / oldest.info.file_name));
    std::filesystem::remove(directory_ / oldest.info.file_name);
    retained_from_ns_ = std::max(retained_from_ns_, oldest.last_time_ns + 1);
    closed_bytes_ -= oldest.size;
    closed_segments_.pop_front();
  }
}

std::vector<SegmentInfo> SegmentWriter::finish() {
  close_segment();
  std::vector<SegmentInfo> segments;
  std::ranges::transform(closed_segments_, std::back_inserter(segments), &ClosedSegment::info);
  return segments;
}

}  // namespace peerex
