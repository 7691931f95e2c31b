#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "history/checksum.h"
#include "history/run_info.h"
#include "history/segment.h"

namespace peerex {

struct HistoryContent {
  std::vector<SegmentInfo> segments;
  HistoryDigest digest;
  TimeNs retained_from_ns = 0;
};

/// The root of a run's evidence: it holds the checksums of replay.toml, details.json and each segment's index, and each
/// index holds the checksums of its blocks.
struct HistoryManifest {
  /// Without its details, which are large and which only the reports need.
  RunInfo run;
  std::string scenario_checksum;
  std::string details_checksum;
  HistoryContent content;
  int format_version = kHistoryFormatVersion;
  /// By the index of the log's first event.
  std::map<std::uint32_t, std::string> event_log_checksums;
  /// Empty unless a running plant checked rows before it deleted them.
  std::string findings_checksum;
  /// False before release 0.3.0, whose records all have the same scale of the field voltage.
  bool has_scaled_field_voltage = true;
};

[[nodiscard]] std::filesystem::path get_history_directory(const std::filesystem::path& run_directory);
/// The file in which a running plant keeps what its checks have found.
[[nodiscard]] std::filesystem::path get_findings_path(const std::filesystem::path& run_directory);

/// Writes history/NAME.json and returns its checksum. The file is not synced: a torn write fails the checksum, and
/// replay.toml repeats the run.
std::string write_history_json(const std::filesystem::path& run_directory, const std::string& name,
                               std::string_view text);
void write_manifest(const std::filesystem::path& run_directory, const HistoryManifest& manifest);

// These functions throw EvidenceError if the file is missing, altered or of another format version.

[[nodiscard]] HistoryManifest read_manifest(const std::filesystem::path& run_directory);
/// Returns the content of a file whose compute_checksum_text() must equal `checksum`.
[[nodiscard]] std::string read_verified_file(const std::filesystem::path& path, std::string_view checksum);

}  // namespace peerex
