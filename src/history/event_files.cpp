#include "history/event_files.h"

#include <fmt/core.h>

#include <regex>

#include "history/manifest.h"
#include "history/recovery.h"

namespace peerex {

std::filesystem::path get_event_file_path(const std::filesystem::path& run_directory, std::uint32_t first_index) {
  if (first_index == 0) return run_directory / "replay.toml";
  return get_history_directory(run_directory) / fmt::format("events-{:010}.toml", first_index);
}

std::map<std::uint32_t, std::filesystem::path> list_event_logs(const std::filesystem::path& run_directory) {
  static const std::regex kNamePattern(R"(events-(\d{10})\.toml)");
  std::map<std::uint32_t, std::filesystem::path> paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(get_history_directory(run_directory))) {
    const std::string name = path.filename();
    if (std::smatch match; std::regex_match(name, match, kNamePattern)) paths[std::stoul(match[1])] = path;
  }
  return paths;
}

std::filesystem::path get_event_checksum_path(const std::filesystem::path& run_directory, std::uint32_t first_index) {
  return get_recovery_directory(run_directory) /
         get_event_file_path(run_directory, first_index).stem().concat("-checksum.v2");
}

std::optional<std::string> find_event_file_damage(const std::filesystem::path& run_directory,
                                                  std::uint32_t first_index) {
  const std::filesystem::path file_path = get_event_file_path(run_directory, first_index);
  const std::string path = file_path;
  const std::string name = file_path.filename();
  const std::string checksum_path = get_event_checksum_path(run_directory, first_index);
  if (!std::filesystem::exists(checksum_path))
    return fmt::format("{} is missing. Missing: the checksum of {}", checksum_path, name);
  const std::string stored = read_file(checksum_path);
  if (stored.size() != sizeof(EventFileChecksum)) {
    return fmt::format("{} has {} bytes; expected {}. Missing: the checksum of {}", checksum_path, stored.size(),
                       sizeof(EventFileChecksum), name);
  }
  const auto expected = load_value<EventFileChecksum>(std::as_bytes(std::span(stored)).data());
  const std::string text = read_file(path).substr(0, expected.text_size);
  if (text.size() < expected.text_size) {
    return fmt::format("{} is truncated: it has {} bytes, and {} states {}. Missing: its last events or settings", path,
                       text.size(), checksum_path, expected.text_size);
  }
  if (compute_crc32c(std::as_bytes(std::span(text))) == expected.crc32c) return std::nullopt;
  return fmt::format("{} does not match its checksum in {}, so its events or settings may be wrong", path,
                     checksum_path);
}

}  // namespace peerex
