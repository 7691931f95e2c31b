#include "history/scenario_checksum.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "history/recovery.h"

namespace peerex {
namespace {

std::filesystem::path get_checksum_path(const std::filesystem::path& run_directory) {
  return get_recovery_directory(run_directory) / "replay-checksum.v2";
}

}  // namespace

ScenarioChecksumWriter::ScenarioChecksumWriter(const std::filesystem::path& run_directory)
    : file_(open_file(get_checksum_path(run_directory), O_WRONLY | O_CREAT | O_TRUNC)) {}

void ScenarioChecksumWriter::add_text(std::string_view text) {
  content_ = {content_.text_size + text.size(), compute_crc32c(std::as_bytes(std::span(text)), content_.crc32c)};
  write_at(file_, 0, get_bytes(content_), "write the checksum of replay.toml");
}

void ScenarioChecksumWriter::clear_text() {
  content_ = {};
  add_text("");
}

std::optional<std::string> ScenarioChecksumWriter::find_damage(const std::filesystem::path& run_directory) {
  const std::string checksum_path = get_checksum_path(run_directory);
  if (!std::filesystem::exists(checksum_path)) return std::nullopt;
  const std::string stored = read_file(checksum_path);
  if (stored.size() != sizeof(Content)) {
    return fmt::format("{} has {} bytes; expected {}. Missing: the checksum of replay.toml", checksum_path,
                       stored.size(), sizeof(Content));
  }
  const auto expected = load_value<Content>(std::as_bytes(std::span(stored)).data());
  const std::string path = run_directory / "replay.toml";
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
