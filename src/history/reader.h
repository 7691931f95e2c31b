#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "history/block_codec.h"
#include "history/evidence_error.h"
#include "history/memory_history.h"
#include "history/recovery.h"
#include "history/time_interval.h"

namespace peerex {

/// Random access to the blocks of a history. Thread-safe. Every function throws EvidenceError if what it reads is
/// damaged. It keeps 24 bytes for each stream and segment, 1 for each block, and no rows.
class HistoryReader {
 public:
  /// Verifies the size and the index of each segment.
  HistoryReader(std::filesystem::path directory, std::vector<SegmentInfo> segments,
                int format_version = kHistoryFormatVersion);
  HistoryReader(RecoveredHistory history, std::filesystem::path directory);
  /// `memory` outlives the reader, which then has no segments.
  explicit HistoryReader(const MemoryHistory& memory) : memory_(&memory) {}

  [[nodiscard]] int get_format_version() const { return format_version_; }
  [[nodiscard]] std::size_t get_segment_count() const { return segments_.size(); }
  /// Verifies the checksum of every block of a segment that no cursor has read.
  void verify_segment(std::size_t segment_index, int job_count = 1) const;

 private:
  friend class BlockCursor;

  /// The entries of one stream in one segment's index.
  struct IndexRange {
    std::uint32_t segment_index = 0;
    std::uint32_t first_entry = 0;
    std::uint32_t entry_count = 0;
    TimeNs last_time_ns = 0;
  };

  void add_segment(std::uint32_t segment_index);
  void add_stream_ranges(std::uint32_t segment_index, std::span<const BlockEntry> index);
  [[nodiscard]] std::string get_segment_path(std::size_t segment_index) const;
  /// Cursors share descriptors, so that many threads stay within the limit of open files.
  [[nodiscard]] std::shared_ptr<const FileDescriptor> open_segment(std::size_t segment_index) const;
  [[nodiscard]] std::vector<BlockEntry> read_entries(const FileDescriptor& file, const IndexRange& range) const;
  /// The result is valid until the calling thread reads another block.
  ByteView read_block(const FileDescriptor& file, std::size_t segment_index, std::size_t entry_index,
                      const BlockEntry& entry) const;

  const MemoryHistory* memory_ = nullptr;
  std::filesystem::path directory_;
  std::vector<SegmentInfo> segments_;
  int format_version_ = kHistoryFormatVersion;
  /// Empty, or parallel to segments_.
  std::vector<RecoveredSegment> recovered_segments_;
  std::unordered_map<StreamId, std::vector<IndexRange>> stream_ranges_;
  /// For each segment, in the order of its index.
  mutable std::vector<std::vector<std::atomic<bool>>> verified_blocks_;
  mutable std::mutex mutex_;
  mutable std::vector<std::weak_ptr<const FileDescriptor>> open_files_;
  mutable std::shared_ptr<const FileDescriptor> last_opened_file_;
};

/// Visits the blocks of one stream that have rows in a time window.
class BlockCursor {
 public:
  BlockCursor(const HistoryReader& reader, StreamId stream, TimeInterval window);

  /// Moves to the next block and returns its row count, or 0 at the end.
  [[nodiscard]] std::size_t find_next_block();
  /// Decodes that block into `rows`, and returns the index range of the rows in the window.
  [[nodiscard]] std::pair<std::size_t, std::size_t> read_rows(std::span<std::byte> rows);

 private:
  void decode_rows(std::span<std::byte> rows) const;

  const HistoryReader* reader_;
  StreamId stream_;
  TimeInterval window_;
  std::span<const HistoryReader::IndexRange> remaining_ranges_;
  HistoryReader::IndexRange range_;
  std::shared_ptr<const FileDescriptor> file_;
  std::vector<BlockEntry> entries_;
  /// Replaces the ranges and entries if the history is in memory.
  std::span<const MemoryHistory::Block> memory_blocks_;
  std::size_t next_entry_ = 0;
  TimeNs last_time_ns_ = 0;
};

/// Reads the rows of one stream in a time window, holding one block at a time.
template <typename Row>
class RowCursor {
 public:
  static_assert(sizeof(Timed<Row>) <= kMaxRowBytes);

  RowCursor(const HistoryReader& reader, int source, TimeInterval window = {})
      : blocks_(reader, get_stream_id<Row>(source), window) {}

  /// Returns nullptr at the end. The row is valid until the next call.
  [[nodiscard]] const Timed<Row>* read_next() {
    while (next_index_ == end_index_) {
      const std::size_t row_count = blocks_.find_next_block();
      if (row_count == 0) return nullptr;
      rows_.resize(row_count);
      std::tie(next_index_, end_index_) = blocks_.read_rows(std::as_writable_bytes(std::span(rows_)));
    }
    return &rows_[next_index_++];
  }

 private:
  BlockCursor blocks_;
  std::vector<Timed<Row>> rows_;
  std::size_t next_index_ = 0;
  std::size_t end_index_ = 0;
};

/// Calls visit(time_ns, row) for each row of a stream in `window`.
template <typename Row, typename Visitor>
void visit_rows(const HistoryReader& reader, int source, TimeInterval window, Visitor&& visit) {
  RowCursor<Row> cursor(reader, source, window);
  while (const Timed<Row>* const timed = cursor.read_next()) visit(timed->time_ns, timed->row);
}

template <typename Row>
[[nodiscard]] std::vector<Timed<Row>> read_rows(const HistoryReader& reader, int source, TimeInterval window = {}) {
  std::vector<Timed<Row>> rows;
  visit_rows<Row>(reader, source, window, [&](TimeNs time_ns, const Row& row) { rows.push_back({time_ns, row}); });
  return rows;
}

}  // namespace peerex
