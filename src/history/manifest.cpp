#include "history/manifest.h"

#include <fcntl.h>

#include "history/evidence_error.h"

namespace peerex {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentInfo, file_name, index_offset, block_count, index_checksum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryDigest, words)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeInterval, start_ns, end_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HistoryContent, segments, digest, retained_from_ns, kept_intervals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunInfo, runtime, clock, duration_ns, process_count,
                                                planned_duration_ns, replayed_run, replay_start_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriteProgress, content, next_file_name, complete_until_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HistoryManifest, run, scenario_checksum, details_checksum, content, format_version)

namespace {

constexpr std::uintmax_t kMaxDocumentBytes = std::uintmax_t{256} << 20;
constexpr int kMaxDocumentDepth = 32;
constexpr std::string_view kWriteProgressPath = "unfinished/progress.json";

std::string read_evidence_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) throw EvidenceError("{}: {}", path.string(), error.message());
  if (size > kMaxDocumentBytes) {
    throw EvidenceError("{} has {} bytes; the limit is {}", path.string(), size, kMaxDocumentBytes);
  }
  return read_file(path);
}

bool exceeds_depth(const nlohmann::json& value, int max_depth) {
  if (!value.is_structured()) return false;
  return max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const nlohmann::json& child) {
           return exceeds_depth(child, max_depth - 1);
         });
}

void write_text(const std::filesystem::path& path, std::string_view text) {
  write_all(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), std::as_bytes(std::span(text)));
}

}  // namespace

void write_manifest(const std::filesystem::path& run_directory, const HistoryManifest& manifest) {
  nlohmann::json document = manifest;
  document["has_scaled_field_voltage"] = manifest.has_scaled_field_voltage;
  if (!manifest.event_log_checksums.empty()) document["event_log_checksums"] = manifest.event_log_checksums;
  if (!manifest.findings_checksum.empty()) document["findings_checksum"] = manifest.findings_checksum;
  if (!manifest.overview_checksum.empty()) document["overview_checksum"] = manifest.overview_checksum;
  const std::string text = document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  write_text(get_history_directory(run_directory) / "manifest.xxh128",
             write_history_json(run_directory, "manifest", text));
}

void store_write_progress(const std::filesystem::path& history_directory, const WriteProgress& progress) {
  const std::filesystem::path path = history_directory / kWriteProgressPath;
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  write_text(temporary_path, nlohmann::json(progress).dump() + "\n");
  rename(temporary_path, path);
}

std::optional<WriteProgress> read_write_progress(const std::filesystem::path& history_directory) {
  const std::filesystem::path path = history_directory / kWriteProgressPath;
  if (!exists(path)) return std::nullopt;
  try {
    return nlohmann::json::parse(read_evidence_file(path)).get<WriteProgress>();
  } catch (const nlohmann::json::exception& error) {
    throw EvidenceError("{}: {}", path.string(), error.what());
  }
}

HistoryManifest read_manifest(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = get_history_directory(run_directory) / "manifest.json";
  if (!std::filesystem::exists(path)) {
    throw EvidenceError("{} is missing: the run did not finish, or the file was deleted", path.string());
  }
  const std::string text = read_verified_file(path, read_evidence_file(path.parent_path() / "manifest.xxh128"));
  try {
    const auto document = nlohmann::json::parse(text);
    if (exceeds_depth(document, kMaxDocumentDepth)) {
      throw EvidenceError("{} is nested more than {} levels deep", path.string(), kMaxDocumentDepth);
    }
    if (const auto& version = document.at("format_version");
        !version.is_number_integer() || version < 1 || version > kHistoryFormatVersion) {
      throw EvidenceError("{} has format_version {}; this program reads versions 1 to {}", path.string(),
                          document.at("format_version").dump(), kHistoryFormatVersion);
    }
    auto manifest = document.get<HistoryManifest>();
    manifest.event_log_checksums = document.value("event_log_checksums", manifest.event_log_checksums);
    manifest.findings_checksum = document.value("findings_checksum", "");
    manifest.overview_checksum = document.value("overview_checksum", "");
    manifest.has_scaled_field_voltage = document.value("has_scaled_field_voltage", false);
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw EvidenceError("{}: {}", path.string(), error.what());
  }
}

std::filesystem::path get_history_directory(const std::filesystem::path& run_directory) {
  return run_directory / "history";
}

std::filesystem::path get_findings_path(const std::filesystem::path& run_directory) {
  return get_history_directory(run_directory) / "findings.cbor";
}

std::filesystem::path get_overview_path(const std::filesystem::path& run_directory) {
  return get_history_directory(run_directory) / "overview.bin";
}

std::string write_history_json(const std::filesystem::path& run_directory, const std::string& name,
                               std::string_view text) {
  write_text(get_history_directory(run_directory) / (name + ".json"), text);
  return compute_checksum_text(text);
}

std::string read_verified_file(const std::filesystem::path& path, std::string_view checksum) {
  std::string text = read_evidence_file(path);
  if (compute_checksum_text(text) != checksum) {
    throw EvidenceError("{} does not match the checksum in {}: one of them is truncated or altered", path.string(),
                        path.filename() == "manifest.json" ? "manifest.xxh128" : "manifest.json");
  }
  return text;
}

}  // namespace peerex
