#pragma once

#include <map>
#include <optional>

#include "core/file.h"

// The files that define a run's events. replay.toml holds the scenario and the first unscripted events. A running plant
// continues in event logs, history/events-N.toml, where N is the index of the log's first event.

namespace peerex {

/// The texts of the files by the index of their first event. Key 0 is replay.toml.
using EventFileTexts = std::map<std::uint32_t, std::string>;

[[nodiscard]] std::filesystem::path get_event_file_path(const std::filesystem::path& run_directory,
                                                        std::uint32_t first_index);
/// Returns the paths of the existing event logs by the index of their first event.
[[nodiscard]] std::map<std::uint32_t, std::filesystem::path> list_event_logs(
    const std::filesystem::path& run_directory);

/// Describes a prefix of an event file while the history is unfinished and has no manifest. Stored as bytes.
struct EventFileChecksum {
  std::uint64_t text_size = 0;
  std::uint64_t crc32c = 0;
};

[[nodiscard]] std::filesystem::path get_event_checksum_path(const std::filesystem::path& run_directory,
                                                            std::uint32_t first_index);
/// Returns a message unless the event file has a checksum, and begins with the text that it describes.
[[nodiscard]] std::optional<std::string> find_event_file_damage(const std::filesystem::path& run_directory,
                                                                std::uint32_t first_index);

}  // namespace peerex
