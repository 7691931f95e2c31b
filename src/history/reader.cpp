#include "history/reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "core/parallel_tasks.h"
#include "history/checksum.h"

namespace peerex {
namespace {

constexpr std::size_t kBlocksPerTask = 1024;

bool try_read_at(const FileDescriptor& file, std::span<std::byte> bytes, std::uint64_t offset) {
  return pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

}  // namespace

HistoryReader::HistoryReader(std::filesystem::path directory, std::vector<SegmentInfo> segments, int format_version)
    : directory_(std::move(directory)),
      segments_(std::move(segments)),
      format_version_(format_version),
      open_files_(segments_.size()) {
  for (std::uint32_t index = 0; index < segments_.size(); ++index) add_segment(index);
}

HistoryReader::HistoryReader(RecoveredHistory history, std::filesystem::path directory)
    : directory_(std::move(directory)), recovered_segments_(std::move(history.segments)) {
  for (RecoveredSegment& segment : recovered_segments_) {
    std::ranges::stable_sort(segment.index, {}, &BlockEntry::stream);
    add_stream_ranges(segments_.size(), segment.index);
    segments_.push_back({.file_name = segment.file_name, .block_count = segment.index.size()});
    open_files_.push_back(segment.file);
  }
}

void HistoryReader::add_segment(std::uint32_t segment_index) {
  const SegmentInfo& segment = segments_[segment_index];
  if (segment.file_name.find('/') != std::string::npos || segment.block_count > kMaxSegmentBlockCount) {
    throw EvidenceError("the manifest's segment {} has an invalid file_name or block_count", segment_index);
  }
  const std::string path = get_segment_path(segment_index);
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) throw EvidenceError("{}: {}", path, error.message());
  const std::uint64_t expected_size = segment.index_offset + segment.block_count * sizeof(BlockEntry);
  if (size != expected_size) throw EvidenceError("{} has {} bytes; expected {}", path, size, expected_size);

  const std::vector<BlockEntry> index =
      read_entries(*open_segment(segment_index), {segment_index, 0, static_cast<std::uint32_t>(segment.block_count)});
  if (compute_checksum_text(std::as_bytes(std::span(index))) != segment.index_checksum) {
    throw EvidenceError("{}: the index does not match its checksum in the manifest", path);
  }
  add_stream_ranges(segment_index, index);
}

void HistoryReader::add_stream_ranges(std::uint32_t segment_index, std::span<const BlockEntry> index) {
  verified_blocks_.emplace_back(index.size());
  IndexRange* range = nullptr;
  for (std::uint32_t entry = 0; entry < index.size(); ++entry) {
    if (entry == 0 || index[entry].stream != index[entry - 1].stream) {
      const StreamId stream = migrate_stream_id(index[entry].stream, format_version_);
      range = &stream_ranges_[stream].emplace_back(IndexRange{segment_index, entry, 0});
    }
    ++range->entry_count;
    range->last_time_ns = index[entry].last_time_ns;
  }
}

void HistoryReader::verify_segment(std::size_t segment_index, int job_count) const {
  const auto file = open_segment(segment_index);
  const IndexRange range{static_cast<std::uint32_t>(segment_index), 0,
                         static_cast<std::uint32_t>(segments_[segment_index].block_count)};
  const std::vector<BlockEntry> entries = read_entries(*file, range);
  run_parallel_tasks(entries.size() / kBlocksPerTask + 1, job_count, [&](std::size_t task) {
    const std::size_t end_index = std::min((task + 1) * kBlocksPerTask, entries.size());
    for (std::size_t index = task * kBlocksPerTask; index < end_index; ++index) {
      if (!verified_blocks_[segment_index][index]) read_block(*file, segment_index, index, entries[index]);
    }
  });
}

std::string HistoryReader::get_segment_path(std::size_t segment_index) const {
  if (memory_ != nullptr) return "the history in memory";
  return (directory_ / segments_[segment_index].file_name).string();
}

std::shared_ptr<const FileDescriptor> HistoryReader::open_segment(std::size_t segment_index) const {
  const std::scoped_lock lock(mutex_);
  if (auto file = open_files_[segment_index].lock()) return file;
  try {
    last_opened_file_ = std::make_shared<FileDescriptor>(open_file(get_segment_path(segment_index), O_RDONLY));
  } catch (const std::system_error& error) {
    throw EvidenceError("{}", error.what());
  }
  open_files_[segment_index] = last_opened_file_;
  return last_opened_file_;
}

std::vector<BlockEntry> HistoryReader::read_entries(const FileDescriptor& file, const IndexRange& range) const {
  std::vector<BlockEntry> entries(range.entry_count);
  const std::uint64_t offset = segments_[range.segment_index].index_offset + range.first_entry * sizeof(BlockEntry);
  const bool is_recovered = !recovered_segments_.empty();
  if (is_recovered) {
    std::copy_n(recovered_segments_[range.segment_index].index.begin() + range.first_entry, entries.size(),
                entries.begin());
  }
  if ((!is_recovered && !try_read_at(file, std::as_writable_bytes(std::span(entries)), offset)) ||
      !std::ranges::all_of(entries, is_valid_entry)) {
    throw EvidenceError("{}: the index at offset {} is unreadable or invalid", get_segment_path(range.segment_index),
                        offset);
  }
  return entries;
}

ByteView HistoryReader::read_block(const FileDescriptor& file, std::size_t segment_index, std::size_t entry_index,
                                   const BlockEntry& entry) const {
  thread_local std::vector<std::byte> buffer(kMaxEncodedBlockBytes);
  const std::span block(buffer.data(), entry.size);
  if (!try_read_at(file, block, entry.offset) || compute_block_checksum(block) != entry.checksum) {
    throw EvidenceError("{}: the block at offset {} does not match its checksum", get_segment_path(segment_index),
                        entry.offset);
  }
  verified_blocks_[segment_index][entry_index].store(true, std::memory_order_relaxed);
  return block;
}

BlockCursor::BlockCursor(const HistoryReader& reader, StreamId stream, TimeInterval window)
    : reader_(&reader), stream_(stream), window_(window) {
  if (reader.memory_ != nullptr) {
    const std::span blocks = reader.memory_->get_blocks(stream);
    const auto reaches_window = [&](const auto& block) { return block.last_time_ns >= window.start_ns; };
    memory_blocks_ = {std::ranges::find_if(blocks, reaches_window), blocks.end()};
  }
  if (const auto found = reader.stream_ranges_.find(stream); found != reader.stream_ranges_.end()) {
    const auto reaches_window = [&](const auto& range) { return range.last_time_ns >= window.start_ns; };
    remaining_ranges_ = {std::ranges::find_if(found->second, reaches_window), found->second.end()};
  }
}

std::size_t BlockCursor::find_next_block() {
  if (next_entry_ < memory_blocks_.size() && memory_blocks_[next_entry_].first_time_ns < window_.end_ns)
    return memory_blocks_[next_entry_++].row_count;
  while (next_entry_ < entries_.size() || !remaining_ranges_.empty()) {
    if (next_entry_ == entries_.size()) {
      range_ = remaining_ranges_.front();
      file_ = reader_->open_segment(range_.segment_index);
      entries_ = reader_->read_entries(*file_, range_);
      remaining_ranges_ = remaining_ranges_.subspan(1);
      next_entry_ = 0;
    }
    const BlockEntry& entry = entries_[next_entry_];
    if (entry.first_time_ns >= window_.end_ns) break;
    ++next_entry_;
    if (entry.last_time_ns >= window_.start_ns) return entry.row_count;
  }
  file_.reset();
  return 0;
}

void BlockCursor::decode_rows(std::span<std::byte> rows) const {
  if (!memory_blocks_.empty()) return memory_blocks_[next_entry_ - 1].read_rows(rows);
  const BlockEntry& entry = entries_[next_entry_ - 1];
  if (!decode_block(reader_->read_block(*file_, range_.segment_index, range_.first_entry + next_entry_ - 1, entry),
                    get_row_size(stream_), rows)) {
    throw EvidenceError("{}: the block at offset {} does not decode to {} rows",
                        reader_->get_segment_path(range_.segment_index), entry.offset, entry.row_count);
  }
}

std::pair<std::size_t, std::size_t> BlockCursor::read_rows(std::span<std::byte> rows) {
  decode_rows(rows);
  const std::size_t row_size = get_row_size(stream_);
  std::size_t first_index = 0;
  std::size_t end_index = 0;
  TimeNs previous_ns = last_time_ns_;
  for (std::size_t offset = 0; offset < rows.size(); offset += row_size) {
    const auto time_ns = load_value<TimeNs>(rows.data() + offset);
    if (time_ns < previous_ns) {
      throw EvidenceError("{}: in the stream of row type {} and source {}, time {} ns follows {} ns",
                          reader_->get_segment_path(range_.segment_index), stream_ % kRowTypeCount,
                          stream_ / kRowTypeCount, TimeNs{time_ns}, TimeNs{previous_ns});
    }
    previous_ns = time_ns;
    first_index += time_ns < window_.start_ns ? 1 : 0;
    end_index += time_ns < window_.end_ns ? 1 : 0;
  }
  last_time_ns_ = previous_ns;
  return {std::min(first_index, end_index), end_index};
}

}  // namespace peerex
