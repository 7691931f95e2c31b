#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "core/file.h"
#include "history/checksum.h"
#include "history/stream.h"
#include "history/writer.h"

// A segment file holds encoded blocks followed by their index, which is sorted by stream and then by row order.

namespace peerex {

/// An entry of a segment's index. Stored as bytes.
struct BlockEntry {
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;
  TimeNs first_time_ns = 0;
  TimeNs last_time_ns = 0;
  StreamId stream = 0;
  std::uint32_t size = 0;
  std::uint64_t row_count = 0;
};

inline constexpr std::uint64_t kMaxSegmentBlockCount = 1 << 22;

/// A segment's entry in the manifest.
struct SegmentInfo {
  std::string file_name;
  std::uint64_t index_offset = 0;
  std::uint64_t block_count = 0;
  std::string index_checksum;
};

struct HistoryContent {
  std::vector<SegmentInfo> segments;
  HistoryDigest digest;
  TimeNs retained_from_ns = 0;
  /// The intervals before retained_from_ns of which the segments have every row, in time order.
  std::vector<TimeInterval> kept_intervals;
};

struct ClosedSegment {
  SegmentInfo info;
  std::uint64_t size = 0;
  /// Contains the times of its rows, and begins no later than the end of the preceding segment's.
  TimeInterval span;
  /// See HistoryWriter::keep_detail().
  int priority = 0;
  /// Null if the segment is on the disk.
  std::shared_ptr<const FileDescriptor> memory_file{};

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(info, size, span, priority);
  }
};

/// The state of a SegmentWriter that has no open segment.
struct SegmentCatalog {
  /// Oldest first.
  std::deque<ClosedSegment> segments;
  std::uint64_t opened_count = 0;
  /// Later than every row of the segments that were ever closed.
  TimeNs closed_until_ns = 0;
  /// The union of the deleted segments' spans, in time order.
  std::vector<TimeInterval> deleted_intervals;

  [[nodiscard]] TimeNs get_retained_from_ns() const {
    return deleted_intervals.empty() ? 0 : deleted_intervals.back().end_ns;
  }
  /// Its digest is 0.
  [[nodiscard]] HistoryContent describe_content() const;
};

/// What a HistoryWriter needs to continue a history. Its segments never change.
struct HistoryPosition {
  SegmentCatalog catalog;
  std::map<StreamId, StreamHasher> hashers;
  std::vector<Timed<EventRow>> event_rows;
};

/// A segment of an unfinished history, whose index is in memory.
struct RecoveredSegment {
  std::string file_name;
  std::shared_ptr<const FileDescriptor> file;
  std::vector<BlockEntry> index;
};

/// Until the history is finished, each segment has an index log, whose name is the segment's plus this.
inline constexpr std::string_view kIndexLogExtension = ".index";

/// Of the index logs and the buffer file, and of the stream ids and rows in both.
inline constexpr std::uint32_t kRecoveryFormatVersion = 5;
static_assert(kHistoryFormatVersion == 4, "kRecoveryFormatVersion must change too");

/// An index log holds one for each block, in the order of the blocks. Stored as bytes.
struct IndexRecord {
  BlockEntry entry;
  /// Later than every row of the earlier segments.
  TimeNs start_ns = 0;
  std::uint32_t format_version = kRecoveryFormatVersion;
  /// Of the preceding members.
  std::uint32_t crc32c = 0;
};

[[nodiscard]] std::uint32_t compute_index_record_crc(const IndexRecord& record);
[[nodiscard]] IndexRecord make_index_record(const BlockEntry& entry, TimeNs start_ns);
[[nodiscard]] std::string get_segment_name(std::uint64_t number);
[[nodiscard]] std::filesystem::path get_index_log_path(std::filesystem::path segment_path);

[[nodiscard]] std::shared_ptr<const FileDescriptor> create_memory_file();
/// Reads the index of a closed segment, from `file` unless that is null. Throws EvidenceError or std::system_error.
[[nodiscard]] RecoveredSegment open_closed_segment(const std::filesystem::path& directory, const SegmentInfo& info,
                                                   std::shared_ptr<const FileDescriptor> file = nullptr);

/// Returns whether the row count and size are within the limits of a block.
[[nodiscard]] bool is_valid_entry(const BlockEntry& entry);

/// Returns the entry, without its offset, of the `block` that encodes `rows`.
[[nodiscard]] BlockEntry describe_block(StreamId stream, ByteView rows, ByteView block);

/// Appends blocks to the segment files, and applies the retention limit. Thread-safe.
class SegmentWriter {
 public:
  SegmentWriter(std::filesystem::path directory, HistoryOptions options);

  /// Sets the offset of `entry`. Unless the history is recoverable, blocks are written in batches.
  void write_block(BlockEntry entry, ByteView block);
  /// Writes the batch, and records that no row before `time_ns` is missing.
  void confirm_rows(TimeNs time_ns);
  /// Closes the open segment, and returns the state.
  SegmentCatalog end_segment();
  /// Closes the last segment, and stores those that are in memory.
  [[nodiscard]] HistoryContent finish();

  // HistoryWriter describes these.
  void limit_deletion(TimeNs time_ns);
  void keep_detail(TimeInterval interval, int priority);
  void pin_segments(std::set<std::string> file_names);
  [[nodiscard]] RetentionState get_retention_state() const;
  [[nodiscard]] const std::string& get_write_error() const { return write_error_; }
  /// Returns the segments that can have rows at or after `start_ns`.
  [[nodiscard]] std::vector<RecoveredSegment> open_segments(TimeNs start_ns);

 private:
  /// A segment that is in memory. Its first blocks may be on the disk too.
  struct UnstoredSegment {
    std::string file_name;
    std::shared_ptr<const FileDescriptor> memory_file;
    /// Of the blocks that are not on the disk, in the order of their offsets.
    std::deque<IndexRecord> records;
    std::uint64_t stored_block_count = 0;
  };

  void open_segment();
  void close_segment();
  void write_batch();
  void store_progress() const;
  /// If `write` fails in a recoverable history, copies the open segment to memory and calls it again. The blocks that
  /// are on the disk stay there.
  void write_or_move_to_memory(const std::function<void()>& write);
  /// Writes the segments that are in memory to the disk, oldest first, until a write fails.
  void retry_unstored_segments();
  void store_segment(UnstoredSegment& segment);
  [[nodiscard]] bool exceeds_retention() const;
  /// Returns the end of the segments if none may be deleted.
  [[nodiscard]] std::deque<ClosedSegment>::iterator select_deleted_segment();
  void apply_retention();
  void remove_files(const std::string& file_name) const;

  std::filesystem::path directory_;
  HistoryOptions options_;
  mutable std::mutex mutex_;
  std::shared_ptr<const FileDescriptor> file_;
  std::shared_ptr<const FileDescriptor> index_log_;
  std::string file_name_;
  std::uint64_t file_size_ = 0;
  /// The last bytes of the open segment, which are not in its file yet.
  std::vector<std::byte> unwritten_bytes_;
  std::vector<IndexRecord> unwritten_records_;
  std::vector<BlockEntry> index_;
  SegmentCatalog catalog_;
  std::uint64_t closed_bytes_ = 0;
  std::set<std::string> pinned_names_;
  TimeNs confirmed_ns_ = 0;
  TimeNs deletion_limit_ns_ = kNever;
  bool is_in_memory_ = false;
  /// Of the open segment.
  std::uint64_t stored_block_count_ = 0;
  std::deque<UnstoredSegment> unstored_segments_;
  std::chrono::steady_clock::time_point retry_time_;
  std::string write_error_;
};

}  // namespace peerex
