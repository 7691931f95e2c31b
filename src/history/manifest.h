#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "history/checksum.h"
#include "history/run_info.h"
#include "history/segment.h"

namespace peerex {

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
  /// Empty unless retention has deleted rows.
  std::string overview_checksum;
  /// False before release 0.3.0, whose records all have the same scale of the field voltage.
  bool has_scaled_field_voltage = true;
};

/// What a history without HistoryOptions::is_recoverable has on the disk while it has no manifest.
struct WriteProgress {
  /// The closed segments, without a digest.
  HistoryContent content;
  /// The segments from this one on have only their index logs.
  std::string next_file_name;
  /// Later rows can be missing, because they were in the writer's buffers.
  TimeNs complete_until_ns = 0;
};

[[nodiscard]] std::filesystem::path get_history_directory(const std::filesystem::path& run_directory);
/// The file in which a running plant keeps what its checks have found.
[[nodiscard]] std::filesystem::path get_findings_path(const std::filesystem::path& run_directory);
/// The file with the minima and maxima of the rows that retention has deleted.
[[nodiscard]] std::filesystem::path get_overview_path(const std::filesystem::path& run_directory);

/// Writes history/NAME.json and returns its checksum. The file is not synced: a torn write fails the checksum, and
/// replay.toml repeats the run.
std::string write_history_json(const std::filesystem::path& run_directory, const std::string& name,
                               std::string_view text);
void write_manifest(const std::filesystem::path& run_directory, const HistoryManifest& manifest);
/// Replaces the file atomically, without a sync.
void store_write_progress(const std::filesystem::path& history_directory, const WriteProgress& progress);

// These functions throw EvidenceError if the file is missing, altered or of another format version.

[[nodiscard]] HistoryManifest read_manifest(const std::filesystem::path& run_directory);
/// Returns nullopt, and does not throw, if the history has none.
[[nodiscard]] std::optional<WriteProgress> read_write_progress(const std::filesystem::path& history_directory);
/// Returns the content of a file whose compute_checksum_text() must equal `checksum`.
[[nodiscard]] std::string read_verified_file(const std::filesystem::path& path, std::string_view checksum);

}  // namespace peerex
