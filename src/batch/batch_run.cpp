#include "batch/batch_run.h"

#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <fstream>
#include <regex>

#include "batch/job_memory.h"
#include "batch/remote_tasks.h"
#include "batch/run_result.h"
#include "config/text_input.h"
#include "core/error.h"
#include "core/stop_signal.h"
#include "history/checksum.h"
#include "history/run_origin.h"
#include "simulator/runner/run_directory.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinSaveInterval{2};
/// No task starts during a save, so a slow disk or a large document makes them rarer.
constexpr int kSaveIntervalFactor = 50;
/// The workers of a killed batch hold its lock until they have exited.
constexpr std::chrono::seconds kResumeLockTimeout{5};
constexpr std::streamsize kMaxHeadingBytes = 256;

BatchDocument read_resumed_document(const fs::path& directory, const BatchDocument& expected) {
  BatchDocument stored = read_document(directory, expected.kind);
  std::string difference = find_definition_difference(stored, expected);
  if (difference.empty() && stored.shard != expected.shard)
    difference = fmt::format("--shard {} instead of {}", stored.shard.format_text(), expected.shard.format_text());
  if (difference.empty()) return stored;
  const bool is_same_program = stored.definition.value("program", "") == expected.definition.value("program", "");
  throw InputError("cannot resume {}: it has {}; {}, or choose another --output",
                   get_document_path(directory, expected.kind).string(), difference,
                   is_same_program ? "repeat its command" : "finish it with that program");
}

/// Returns whether `path` has the name that its first line gives it. A user's copy has another.
bool is_written_by_batch(const fs::path& path) {
  static const std::regex kPointHeading(R"(# (?:Point|Case) (\d+) of a (?:sweep|contingency study):.*)");
  static const std::regex kFailureHeading(R"(# Run (\d+) of the campaign with seed \d+: (\S+))");
  std::string heading(kMaxHeadingBytes, '\0');
  std::ifstream(path).read(heading.data(), kMaxHeadingBytes);
  heading.erase(std::min(heading.find_first_of(std::string_view("\n\0", 2)), heading.size()));
  const std::string name = (path.extension() == ".tmp" ? path.stem() : path.filename()).string();
  std::smatch match;
  if (std::regex_match(heading, match, kPointHeading)) return name == match.format("$1.toml");
  return std::regex_match(heading, match, kFailureHeading) && name == match.format("$2-$1.toml");
}

void remove_scenario_files(const fs::path& scenario_directory) {
  for (const fs::path& directory : {scenario_directory / "original", scenario_directory}) {
    if (!is_directory(directory)) continue;
    const std::vector<fs::path> paths{fs::directory_iterator(directory), fs::directory_iterator()};
    for (const fs::path& path : paths) {
      if (is_regular_file(path) && is_written_by_batch(path)) fs::remove(path);
    }
    if (!is_symlink(directory) && fs::is_empty(directory)) fs::remove(directory);
  }
}

}  // namespace

BatchRun::BatchRun(BatchOptions options, BatchDocument document)
    : options_(std::move(options)), document_(std::move(document)) {
  if (options_.replace_existing && options_.resume_existing)
    throw InputError("--force and --resume exclude each other");
  const fs::path& directory = options_.output_directory;
  const BatchKind kind = document_.kind;
  document_.shard = options_.shard;
  document_.job_count = options_.has_queue() ? 0 : options_.job_count;
  lock_ = lock_output_directory(directory, options_.resume_existing ? kResumeLockTimeout : std::chrono::seconds());
  // The document marks the directory as a batch's, whose entries may be replaced.
  const bool holds_batch = exists(get_document_path(directory, kind));
  if (holds_batch && options_.resume_existing) {
    document_ = read_resumed_document(directory, document_);
    return;
  }
  if (holds_batch && !options_.replace_existing) {
    throw InputError(
        "output directory {} already holds a {}; choose another, or pass --force to replace it or --resume to continue "
        "it",
        directory.string(), describe_kind(kind));
  }
  std::vector entries{directory / get_scenario_directory_name(kind), get_page_path(directory, kind)};
  if (kind == BatchKind::kContingency) entries.push_back(get_csv_path(directory, kind));
  for (const fs::path& entry : entries) {
    if (holds_batch || !exists(entry)) continue;
    throw InputError("output directory {0} holds no {1}, but a {1} would overwrite its entry {2}", directory.string(),
                     describe_kind(kind), entry.filename().string());
  }
  // No stored document may name a deleted file, or stand beside the page of another batch.
  for (const fs::path& report_path : std::span(entries).subspan(1)) remove(report_path);
  write_document(directory, document_);
  remove_scenario_files(entries.front());
  sync_directory(directory / "..");
}

IndexSet BatchRun::get_pending_tasks() const {
  return document_.shard.select_tasks(document_.task_count).subtract_set(document_.finished_tasks);
}

void BatchRun::run_tasks(IsolatedTasks& tasks, bool is_timed) {
  if (tasks.task_count == 0) return;
  tasks.job_count = options_.job_count;
  if (!options_.has_queue()) document_.job_count = options_.job_count;
  document_.program_checksums.insert(get_program_checksum());
  tasks.timeout_s = options_.timeout_s;
  Clock::time_point poll_time = Clock::now();
  Clock::time_point save_time = poll_time + kMinSaveInterval;
  tasks.on_poll = [&, on_poll = std::move(tasks.on_poll)] {
    const Clock::time_point previous_time = std::exchange(poll_time, Clock::now());
    if (is_timed) document_.wall_s += std::chrono::duration<double>(poll_time - previous_time).count();
    on_poll();
    if (poll_time < save_time) return;
    save_document();
    save_time =
        poll_time + std::max<Clock::duration>(kMinSaveInterval, kSaveIntervalFactor * (Clock::now() - poll_time));
  };
  tasks.on_repetition = [&](int, const TaskResult& result) {
    options_.on_warning(fmt::format("a worker ended without a result ({}); repeating its task",
                                    result.text.substr(0, result.text.find('\n'))));
  };
  tasks.on_result = [&, on_result = std::move(tasks.on_result)](int index, const TaskResult& result) {
    if (result.status != TaskStatus::kInterrupted) return on_result(index, result);
    has_interrupted_task_ = true;
    options_.on_warning(
        fmt::format("the workers of one task were killed or stopped {} times ({}), and it stays unfinished; if memory "
                    "ran out, repeat the command with --resume and fewer --jobs",
                    kMaxInterruptionCount, result.text));
  };
  install_stop_handlers(true);
  tasks.is_cancelled = has_stop_signal;
  if (options_.has_queue()) {
    run_on_workers(tasks);
  } else {
    run_isolated_tasks(tasks);
  }
  has_interrupted_task_ |= has_stop_signal();
}

void BatchRun::run_on_workers(const IsolatedTasks& tasks) try {
  run_remote_tasks(
      tasks, {options_.queue,
              fmt::format("{} {}", describe_kind(document_.kind), abbreviate_text(options_.output_directory.string())),
              options_.run_bytes, options_.on_warning,
              [this](int job_count) { document_.job_count = std::max(document_.job_count, job_count); }});
} catch (const ResultConflict& error) {
  // Any result of either worker can be wrong.
  document_.conflict = error.what();
  save_document();
  throw;
}

void BatchRun::mark_unfinished(int index) {
  document_.finished_tasks = document_.finished_tasks.subtract_set({index, index});
  document_.is_complete = false;
}

void BatchRun::repeat_missing_verdicts(std::map<int, BatchJson>& runs) {
  std::erase_if(runs, [this](const auto& entry) {
    const auto& [index, run] = entry;
    if (get_json_verdict(run) != Verdict::kNoVerdict) return false;
    mark_unfinished(index);
    remove_scenario_file(get_task_path(index));
    return true;
  });
}

std::string BatchRun::get_task_path(int index) const {
  return fmt::format("{}/{}.toml", get_scenario_directory_name(document_.kind), index);
}

void BatchRun::write_scenario_file(const fs::path& path, std::string_view text) {
  obsolete_paths_.erase(path);
  create_directories((options_.output_directory / path).parent_path());
  replace_file(options_.output_directory / path, text);
  document_.file_checksums[path] = compute_checksum_text(text);
}

void BatchRun::remove_scenario_file(const fs::path& path) {
  obsolete_paths_.insert(path);
  document_.file_checksums.erase(path);
}

void BatchRun::save_document() {
  document_.results = format_results_();
  write_document(options_.output_directory, document_);
  for (const fs::path& path : std::exchange(obsolete_paths_, {})) remove(options_.output_directory / path);
}

BatchDocument BatchRun::finish_batch(bool is_complete,
                                     const std::function<std::string(const BatchDocument&)>& format_page) {
  document_.is_complete = is_complete && !has_interrupted_task_;
  document_.results = format_results_();
  replace_file(get_page_path(options_.output_directory, document_.kind), format_page(document_));
  save_document();
  return document_;
}

void limit_jobs_by_memory(BatchOptions& options, double run_bytes) {
  options.run_bytes = run_bytes;
  if (options.has_queue()) return;
  const int job_count = count_fitting_jobs(run_bytes, options.job_count);
  if (job_count == options.job_count) return;
  options.on_warning(fmt::format("using {} of {} jobs, because each run needs about {:.1f} GB of memory", job_count,
                                 options.job_count, run_bytes / 1e9));
  options.job_count = job_count;
}

void reject_input_in_batch(const fs::path& input_path, const BatchOptions& options, BatchKind kind) {
  const fs::path directory = options.output_directory / get_scenario_directory_name(kind);
  std::error_code error;
  for (fs::path path = weakly_canonical(input_path, error); path.has_relative_path(); path = path.parent_path()) {
    if (!equivalent(path, directory, error)) continue;
    throw InputError("{} is inside what a {} writes to output directory {}; choose another --output",
                     input_path.string(), describe_kind(kind), options.output_directory.string());
  }
}

std::string get_override_key(const std::string& assignment) {
  return boost::trim_copy(assignment.substr(0, assignment.find('=')));
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const char* const end = text.data() + text.size();
  const bool is_number = std::from_chars(text.data(), end, value) == std::from_chars_result{end, std::errc()};
  return is_number && std::isfinite(value) ? std::optional(value) : std::nullopt;
}

}  // namespace peerex
