#include "history/stored_run.h"

#include "core/error.h"
#include "history/manifest.h"

namespace peerex {
namespace {

Scenario read_scenario(const std::filesystem::path& path, std::optional<std::string_view> checksum) {
  try {
    return parse_scenario(checksum ? read_verified_file(path, *checksum) : read_file(path));
  } catch (const InputError& error) {
    throw EvidenceError("{}: {}", path.string(), error.what());
  }
}

/// No checksum covers a recovered window, and a reader's work is proportional to its length. Every cycle has a row.
void validate_window(const RecoveredHistory& history, TimeNs cycle_ns) {
  if (history.window.end_ns - history.row_count * cycle_ns <= history.window.start_ns) return;
  throw EvidenceError("the unfinished history has a damaged time: {} rows cannot cover {:.3f} to {:.3f} ms",
                      history.row_count, to_ms(history.window.start_ns), to_ms(history.window.end_ns));
}

}  // namespace

StoredRun::StoredRun(const std::filesystem::path& run_directory, UnfinishedRun policy)
    : directory_(run_directory),
      is_recovered_(policy == UnfinishedRun::kRecover && exists(get_row_buffer_path(run_directory))),
      manifest_(std::make_unique<HistoryManifest>(is_recovered_ ? HistoryManifest() : read_manifest(run_directory))) {
  const std::filesystem::path history_directory = get_history_directory(run_directory);
  if (is_recovered_) {
    RecoveredHistory history = recover_history(run_directory);
    manifest_->content.retained_from_ns = history.window.start_ns;
    manifest_->run.duration_ns = history.window.end_ns;
    scenario_ = read_scenario(run_directory / "replay.toml", std::nullopt);
    validate_window(history, from_us(get_plant().timing.cycle_us));
    history_ = std::make_unique<HistoryReader>(std::move(history), history_directory);
  } else {
    scenario_ = read_scenario(run_directory / "replay.toml", manifest_->scenario_checksum);
    history_ =
        std::make_unique<HistoryReader>(history_directory, manifest_->content.segments, manifest_->format_version);
  }
  const TimeInterval window = get_window();
  if (window.start_ns < 0 || window.end_ns <= window.start_ns || window.end_ns >= kNever) {
    throw EvidenceError("the history covers no plant time: retained_from_ns is {} and duration_ns is {}",
                        window.start_ns, window.end_ns);
  }
}

StoredRun::~StoredRun() = default;

const RunInfo& StoredRun::get_info() const { return manifest_->run; }

RunDetails StoredRun::read_details() const {
  return split_run_details(
      read_verified_file(get_history_directory(directory_) / "details.json", manifest_->details_checksum));
}

std::string StoredRun::get_digest() const { return manifest_->content.digest.format_text(); }

TimeInterval StoredRun::get_window() const { return {manifest_->content.retained_from_ns, manifest_->run.duration_ns}; }

}  // namespace peerex
