#pragma once

#include <vector>

#include "history/event_files.h"

namespace peerex {

/// Holds the text of one event file in memory, and writes its changes.
class EventFileWriter {
 public:
  /// `has_checksum` requires a history that is written with HistoryOptions::is_recoverable.
  EventFileWriter(const std::filesystem::path& run_directory, std::uint32_t first_index, bool has_checksum);

  [[nodiscard]] const std::string& get_text() const { return text_; }
  void append_text(std::string_view text) { text_ += text; }
  /// Replaces `size` bytes at `offset`.
  void replace_text(std::size_t offset, std::size_t size, std::string_view text);

  /// Throws std::system_error. The file then ends with a whole event, and the next call repeats the write.
  void write_changes();
  void remove_file() const;

 private:
  void write_text(std::size_t offset, std::size_t size) const;
  void write_checksum() const;

  std::filesystem::path path_;
  /// Empty if the file has no checksum.
  std::filesystem::path checksum_path_;
  std::string text_;
  /// Of the text that has been written.
  EventFileChecksum checksum_;
  /// The offsets and sizes of the parts of that text which have changed since.
  std::vector<std::pair<std::size_t, std::size_t>> edits_;
  bool has_moved_text_ = false;
};

}  // namespace peerex
