#pragma once

#include <optional>

#include "core/file.h"

namespace peerex {

/// Keeps the size and checksum of a growing replay.toml beside an unfinished history, which has no manifest yet.
class ScenarioChecksumWriter {
 public:
  /// Requires a history that is written with HistoryOptions::is_recoverable.
  explicit ScenarioChecksumWriter(const std::filesystem::path& run_directory);

  /// Call after `text` has been appended to replay.toml.
  void add_text(std::string_view text);
  /// Call before any other change of replay.toml, and pass its whole new text to add_text() afterwards.
  void clear_text();

  /// Returns a message unless replay.toml begins with the added text. A history of recovery format version 1 passes.
  [[nodiscard]] static std::optional<std::string> find_damage(const std::filesystem::path& run_directory);

 private:
  /// Stored as bytes.
  struct Content {
    std::uint64_t text_size = 0;
    std::uint64_t crc32c = 0;
  };

  FileDescriptor file_;
  Content content_;
};

}  // namespace peerex
