#pragma once

#include "history/recovery.h"

namespace peerex {

/// The rows that an unfinished history holds in its buffer file, encoded as the blocks of a segment in memory.
class BufferRecovery {
 public:
  /// Skips what is damaged, and adds a message about it to `damage`, which outlives this object.
  BufferRecovery(std::filesystem::path path, std::vector<std::string>& damage);

  /// Returns whether the rows of a stream encode to a block with `checksum`.
  [[nodiscard]] bool has_block(std::uint64_t checksum) const;

  /// Returns the blocks that follow `last_entries`, the newest written block of each stream.
  [[nodiscard]] RecoveredSegment make_segment(const std::map<StreamId, BlockEntry>& last_entries);

  /// Returns 0 if the file has no buffer.
  [[nodiscard]] std::uint32_t get_format_version() const { return format_version_; }
  [[nodiscard]] std::uint32_t get_last_block_checksum() const { return last_block_checksum_; }

 private:
  struct Lane {
    /// Of the leading rows whose times are at least 0 and ascending. Its row_count can be 0.
    BlockEntry entry;
    /// Of the last row after those that is not marked as unused.
    std::optional<TimeNs> stray_time_ns;
    /// The rows do not match their checksum, so `entry` has none.
    bool is_altered = false;
  };

  /// Returns why `buffers` could not be read to their end, and leaves the unread part in them.
  [[nodiscard]] std::optional<std::string> add_buffers(ByteView& buffers);
  /// `expected_crc32c` is nullopt in a format version that has none.
  void add_lane(StreamId stream, ByteView rows, std::optional<std::uint32_t> expected_crc32c);

  std::filesystem::path path_;
  std::vector<std::string>& damage_;
  std::shared_ptr<const FileDescriptor> file_;
  std::uint64_t file_size_ = 0;
  std::uint32_t format_version_ = 0;
  std::uint32_t last_block_checksum_ = 0;
  std::vector<Lane> lanes_;
};

}  // namespace peerex
