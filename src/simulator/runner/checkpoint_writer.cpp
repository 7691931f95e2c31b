#include "simulator/runner/checkpoint_writer.h"

#include <fcntl.h>

#include "core/state_archive.h"
#include "history/manifest.h"
#include "simulator/timeline/replay_log.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kResumableCount = 2;
// The default interval, in wall time. journal/long-runs.md has the measurements.
constexpr std::chrono::seconds kMinInterval{15};
constexpr int kIntervalsPerStall = 50;
constexpr int kIntervalsPerWrite = 5;

std::set<std::string> list_names(const std::vector<SegmentInfo>& segments) {
  std::set<std::string> names;
  for (const SegmentInfo& segment : segments) names.insert(segment.file_name);
  return names;
}

void write_inputs(const RunOptions& options) {
  create_directories(get_checkpoint_directory(options.output_directory));
  // A snapshot or a replicated checkpoint can have a hard link to the old file, so that must not change.
  const fs::path path = get_run_inputs_path(options.output_directory);
  if (exists(path)) return replace_file(path, options.checkpoints.inputs);
  // A short run has no checkpoint, and need not wait for a sync.
  write_all(open_file(path, O_WRONLY | O_CREAT | O_EXCL), std::as_bytes(std::span(options.checkpoints.inputs)));
}

}  // namespace

std::chrono::nanoseconds compute_checkpoint_interval(const CheckpointOptions& options, std::chrono::nanoseconds stall,
                                                     std::chrono::nanoseconds write) {
  return std::min<std::chrono::nanoseconds>(
      options.max_wall_interval,
      std::max<std::chrono::nanoseconds>({kMinInterval, kIntervalsPerStall * stall, kIntervalsPerWrite * write}));
}

CheckpointWriter::CheckpointWriter(const RunOptions& options, const NetworkMonitor& network_monitor,
                                   const HistoryChecker* checker, const RestorePoint* start)
    : options_(options),
      network_monitor_(network_monitor),
      checker_(checker),
      directory_(get_checkpoint_directory(options.output_directory),
                 {identify_inputs(options.checkpoints.inputs), options.checkpoints.max_count,
                  options.checkpoints.max_bytes, options.job_count, options.on_warning}) {
  if (start != nullptr) {
    segment_names_.push_back(list_names(start->history.catalog.describe_content().segments));
    last_time_ns_ = start->checkpoint->time_ns;
  } else if (!options.history.is_recoverable) {
    // Only `--resume` reads it without a checkpoint, and a running plant must start on a full disk too.
    write_inputs(options);
  }
}

void CheckpointWriter::advance(SimulationControl& control, bool is_last) {
  if (is_writing_ && !directory_.is_writing()) complete_write(control.get_history());
  const std::uint64_t change_count = control.get_replay_log().get_change_count();
  // A batch system's SIGTERM also kills the nodes, whose crashes must not enter the resumed run.
  const bool has_new_fault = std::exchange(event_change_count_, change_count) != change_count;
  if (control.get_time_ns() <= 0) return;
  const bool is_selected = is_last ? !has_new_fault : is_due(control.get_time_ns());
  const auto& should_save = options_.checkpoints.should_save;
  if (should_save ? should_save(is_selected) : is_selected) save_checkpoint(control);
}

bool CheckpointWriter::is_due(TimeNs time_ns) const {
  if (const std::optional<TimeNs> interval_ns = options_.checkpoints.interval_ns)
    return time_ns / *interval_ns > last_time_ns_ / *interval_ns;
  return !is_writing_ && Clock::now() - last_end_time_ >=
                             compute_checkpoint_interval(options_.checkpoints, stall_duration_, write_duration_);
}

void CheckpointWriter::save_checkpoint(SimulationControl& control) {
  HistoryWriter& history = control.get_history();
  complete_write(history);
  const Clock::time_point start_time = Clock::now();
  std::optional<Checkpoint> checkpoint =
      control.save_checkpoint(directory_.open_contents(options_.checkpoints.verifies_contents));
  if (!checkpoint) return;
  network_monitor_.save_traces(*checkpoint);
  if (options_.checkpoints.add_sections) options_.checkpoints.add_sections(*checkpoint);
  const UnpinnedThread unpinned(cpus_);
  HistoryPosition position = history.save_position(options_.job_count);
  segment_names_.push_back(list_names(position.catalog.describe_content().segments));
  pin_segments(history);
  directory_.write_checkpoint(
      std::move(*checkpoint),
      [this, run_directory = options_.output_directory, position = std::move(position),
       checker = checker_ != nullptr ? std::optional(checker_->get_state()) : std::nullopt](Checkpoint& written) {
        written.sections[kHistorySection] = save_state_bytes(position);
        if (checker) written.sections[kCheckerSection] = encode_checker_state(*checker);
        for (const ClosedSegment& segment : position.catalog.segments)
          sync_file(get_history_directory(run_directory) / segment.info.file_name);
        if (try_read_file(get_run_inputs_path(run_directory)) != options_.checkpoints.inputs) write_inputs(options_);
        sync_file(get_run_inputs_path(run_directory));
        sync_file(run_directory / "replay.toml");
        for (const fs::path& path : {get_history_directory(run_directory), run_directory, run_directory / ".."})
          sync_directory(path);
      },
      [this, segment_names = segment_names_.back()](const Checkpoint& written) {
        if (options_.checkpoints.on_written)
          options_.checkpoints.on_written(written, list_paths(written, segment_names));
      });
  is_writing_ = true;
  last_time_ns_ = control.get_time_ns();
  last_end_time_ = Clock::now();
  stall_duration_ = last_end_time_ - start_time;
}

std::vector<std::string> CheckpointWriter::list_paths(const Checkpoint& checkpoint,
                                                      const SegmentNames& segment_names) const {
  std::vector<std::string> paths{
      get_run_inputs_path({}), get_checkpoint_directory({}) / directory_.get_file_path(checkpoint.time_ns).filename()};
  for (const auto& [id, size] : checkpoint.list_contents())
    paths.push_back(get_checkpoint_directory({}) / "contents" / format_content_id(id));
  for (const std::string& name : segment_names) paths.push_back(get_history_directory({}) / name);
  return paths;
}

void CheckpointWriter::complete_write(HistoryWriter& history) {
  if (!std::exchange(is_writing_, false)) return;
  if (!directory_.wait_for_write()) {
    segment_names_.pop_back();
    if (options_.checkpoints.on_failure) options_.checkpoints.on_failure();
  }
  write_duration_ = Clock::now() - last_end_time_;
  if (segment_names_.size() > kResumableCount) segment_names_.pop_front();
  pin_segments(history);
}

void CheckpointWriter::pin_segments(HistoryWriter& history) const {
  SegmentNames all_names;
  for (const SegmentNames& names : segment_names_) all_names.insert(names.begin(), names.end());
  history.pin_segments(std::move(all_names));
}

void remove_unlisted_segments(const fs::path& run_directory) {
  const std::set<std::string> names = list_names(read_manifest(run_directory).content.segments);
  for (const fs::path& path : list_run_files(get_history_directory(run_directory))) {
    if (path.extension() == ".segment" && !names.contains(path.filename())) remove(path);
  }
}

}  // namespace peerex
