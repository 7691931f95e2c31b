#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "history/block_codec.h"
#include "history/segment.h"
#include "history/time_interval.h"

// Reads a history that was never finished. See docs/formats.md.

namespace peerex {

/// In the buffer file, precedes the kMaxBlockRowCount rows of each of kBufferLaneCount streams. Stored as bytes.
struct RowBufferHeader {
  std::uint32_t format_version = 0;
  /// 0 until the buffer is initialised.
  std::uint32_t stream_count = 0;
  std::array<StreamId, kBufferLaneCount> streams{};
  /// These two reveal damage, and are 0 in format version 1.
  std::array<StreamId, kBufferLaneCount> inverted_streams{};
  /// In the file's first header, the size of the initialised buffers.
  std::uint32_t initialised_size = 0;
  /// In the file's first header, the low half of the newest written block's checksum; 0 before format version 4.
  std::uint32_t last_block_checksum = 0;
  /// The CRC-32C of each lane's used rows, from kRowChecksumFormatVersion on. It is stored after each row.
  std::array<std::uint32_t, kBufferLaneCount> row_crc32cs{};

  /// Includes the header.
  [[nodiscard]] static constexpr std::size_t get_buffer_size(std::size_t row_size) {
    return sizeof(RowBufferHeader) + kBufferLaneCount * kMaxBlockRowCount * row_size;
  }
};

static_assert(sizeof(RowBufferHeader) == 64);

inline constexpr std::uint32_t kRowChecksumFormatVersion = 4;

/// Fills the unused rows of the buffer file, which therefore have a negative time.
inline constexpr std::byte kUnusedRowByte{0xff};
inline constexpr TimeNs kUnusedRowTimeNs = -1;

/// Holds the buffer file and the segments of the event stream until the history is finished.
[[nodiscard]] std::filesystem::path get_recovery_directory(const std::filesystem::path& run_directory);
[[nodiscard]] std::filesystem::path get_row_buffer_path(const std::filesystem::path& run_directory);
[[nodiscard]] bool has_unfinished_history(const std::filesystem::path& run_directory);
void remove_recovery_files(const std::filesystem::path& run_directory);

struct RecoveredHistory {
  std::vector<RecoveredSegment> segments;
  /// From the retention limit to just after the newest row.
  TimeInterval window;
  /// The time of the newest row that is not from the buffer file.
  TimeNs written_end_ns = 0;
  std::int64_t row_count = 0;
  /// For each damaged file, a message with its path, the cause and the rows that `segments` therefore lack.
  std::vector<std::string> damage;
  /// No index log has the block that the buffer file names as the newest.
  bool lacks_newest_blocks = false;
  /// Set unless the history was written with HistoryOptions::is_recoverable. Rows from this time on can be missing.
  std::optional<TimeNs> complete_until_ns;
  /// See HistoryContent.
  std::vector<TimeInterval> kept_intervals;
  /// Of the buffer file or, if that is unreadable, of the index logs; 0 without either.
  std::uint32_t format_version = 0;
};

/// Verifies every block, and changes no file. Throws EvidenceError if the writer is still running or a file is
/// unreadable.
[[nodiscard]] RecoveredHistory recover_history(const std::filesystem::path& run_directory);

}  // namespace peerex
