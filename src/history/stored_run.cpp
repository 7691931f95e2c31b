#include "history/stored_run.h"

#include <fmt/format.h>

#include "core/error.h"
#include "history/manifest.h"
#include "history/scenario_checksum.h"

namespace peerex {
namespace {

Scenario read_scenario(const std::filesystem::path& path, std::optional<std::string_view> checksum) {
  try {
    return parse_scenario(checksum ? read_verified_file(path, *checksum) : read_file(path));
  } catch (const InputError& error) {
    throw EvidenceError("{}: {}", path.string(), error.what());
  }
}

void validate_window(TimeInterval window) {
  if (window.start_ns >= 0 && window.end_ns > window.start_ns && window.end_ns < kNever) return;
  throw EvidenceError("the history covers no plant time: retained_from_ns is {} and duration_ns is {}", window.start_ns,
                      window.end_ns);
}

/// Finds a segment that was deleted together with its index log: a machine has a row in every cycle.
std::optional<TimeInterval> find_missing_interval(const RecoveredHistory& history, TimeNs cycle_ns) {
  TimeNs covered_ns = history.window.start_ns;
  for (const RecoveredSegment& segment : history.segments) {
    for (const BlockEntry& entry : segment.index) {
      if (entry.stream != get_stream_id<MachineObservation>(0)) continue;
      if (entry.first_time_ns >= covered_ns + 2 * cycle_ns) return TimeInterval{covered_ns, entry.first_time_ns};
      covered_ns = std::clamp(entry.last_time_ns, covered_ns, kNever);
    }
  }
  return std::nullopt;
}

}  // namespace

StoredRun::StoredRun(const std::filesystem::path& run_directory, UnfinishedRun policy)
    : directory_(run_directory),
      is_recovered_(policy == UnfinishedRun::kRecover && has_unfinished_history(run_directory)),
      manifest_(std::make_unique<HistoryManifest>(is_recovered_ ? HistoryManifest() : read_manifest(run_directory))) {
  if (is_recovered_) {
    recover_run();
    return;
  }
  scenario_ = read_scenario(run_directory / "replay.toml", manifest_->scenario_checksum);
  history_ = std::make_unique<HistoryReader>(get_history_directory(run_directory), manifest_->content.segments,
                                             manifest_->format_version);
  validate_window(get_window());
}

void StoredRun::recover_run() try {
  RecoveredHistory history = recover_history(directory_);
  damage_ = history.damage;
  if (const auto message = ScenarioChecksumWriter::find_damage(directory_)) damage_.push_back(*message);
  scenario_ = read_scenario(directory_ / "replay.toml", std::nullopt);
  const auto [start_ns, end_ns] = history.window;
  manifest_->content.retained_from_ns = start_ns;
  manifest_->run.duration_ns = end_ns;
  validate_window(history.window);
  // No checksum covers the buffered times, and a reader's work is proportional to the window. Every cycle has a row.
  const TimeNs cycle_ns = from_us(get_plant().timing.cycle_us);
  if (end_ns - history.row_count * cycle_ns > std::max(start_ns, history.written_end_ns)) {
    throw EvidenceError(
        "{} has a damaged time: {} rows cannot cover {:.3f} to {:.3f} ms. Without that file the other rows can be read",
        get_row_buffer_path(directory_).string(), history.row_count, to_ms(start_ns), to_ms(end_ns));
  }
  if (const auto missing = find_missing_interval(history, cycle_ns); missing && damage_.empty()) {
    damage_.push_back(fmt::format("{} lacks a segment or a part of one. Missing: rows between {:.3f} and {:.3f} ms",
                                  get_history_directory(directory_).string(), to_ms(missing->start_ns),
                                  to_ms(missing->end_ns)));
  }
  history_ = std::make_unique<HistoryReader>(std::move(history), get_history_directory(directory_));
} catch (const std::runtime_error& error) {
  damage_.emplace_back(error.what());
  throw EvidenceError("{}", fmt::join(damage_, "\n"));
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
