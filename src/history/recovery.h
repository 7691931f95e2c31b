#pragma once

#include <filesystem>
#include <vector>

#include "history/block_codec.h"
#include "history/segment.h"
#include "history/time_interval.h"

// Reads a history that was written with HistoryOptions::is_recoverable and never finished. See docs/formats.md.

namespace peerex {

/// In the buffer file, precedes the kMaxBlockRowCount rows of each of kBufferLaneCount streams. Stored as bytes.
struct RowBufferHeader {
  /// Also the version of the index logs, and of the stream ids and rows in both.
  static constexpr std::uint32_t kFormatVersion = 1;
  static_assert(kHistoryFormatVersion == 2, "an unfinished history has no manifest, so kFormatVersion must change too");

  std::uint32_t format_version = 0;
  /// 0 until the buffer is initialised.
  std::uint32_t stream_count = 0;
  std::array<StreamId, kBufferLaneCount> streams{};
  /// Aligns the rows to a cache line.
  std::array<std::byte, 40> padding{};

  /// Includes the header.
  [[nodiscard]] static constexpr std::size_t get_buffer_size(std::size_t row_size) {
    return sizeof(RowBufferHeader) + kBufferLaneCount * kMaxBlockRowCount * row_size;
  }
};

/// Fills the unused rows of the buffer file, which therefore have a negative time.
inline constexpr std::byte kUnusedRowByte{0xff};

/// Holds the buffer file and the segments of the event stream until the history is finished.
[[nodiscard]] std::filesystem::path get_recovery_directory(const std::filesystem::path& run_directory);
[[nodiscard]] std::filesystem::path get_row_buffer_path(const std::filesystem::path& run_directory);
void remove_recovery_files(const std::filesystem::path& run_directory);

struct RecoveredHistory {
  std::vector<RecoveredSegment> segments;
  /// From the retention limit to just after the newest row.
  TimeInterval window;
  std::int64_t row_count = 0;
};

/// Changes no file. Throws EvidenceError if the writer is still running or a file is unreadable.
[[nodiscard]] RecoveredHistory recover_history(const std::filesystem::path& run_directory);

}  // namespace peerex
