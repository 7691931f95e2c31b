#pragma once

#include <set>

#include "batch/batch_document.h"
#include "batch/isolated_tasks.h"
#include "queue/queue_options.h"

namespace peerex {

struct BatchProgress {
  /// What is counted, such as "runs".
  std::string_view unit_name;
  int finished_count = 0;
  int total_count = 0;
  /// The share of the work, from 0 to 1, that is done of what remained at the first report for `unit_name`.
  double work_ratio = 0;
};

/// The options that all kinds of batch share.
struct BatchOptions {
  std::filesystem::path output_directory;
  bool replace_existing = false;
  /// Continues the batch that the directory holds, if it holds one.
  bool resume_existing = false;
  Shard shard;
  int job_count = 1;
  /// A run has hung if its plant time stands still for this long.
  int timeout_s = 300;
  std::function<void(const BatchProgress&)> on_progress = [](const BatchProgress&) {};
  /// Receives a line without its newline.
  std::function<void(const std::string&)> on_warning = [](const std::string&) {};
  /// With a URL, workers run the tasks.
  QueueOptions queue;
  /// From limit_jobs_by_memory(), for the workers.
  double run_bytes = 0;

  [[nodiscard]] bool has_queue() const { return !queue.url.empty(); }
};

/// Holds a batch's output directory, runs its tasks, and saves the document every few seconds. After a kill or a power
/// loss the directory has a whole document, and the scenario files that it names.
class BatchRun {
 public:
  /// `document` has no finished task. It is replaced by the stored one if the options resume that. Throws InputError,
  /// before it changes a file, if the directory is unusable or holds what the options do not allow it to replace.
  BatchRun(BatchOptions options, BatchDocument document);

  [[nodiscard]] const BatchDocument& get_document() const { return document_; }
  /// The shard's tasks that have not finished.
  [[nodiscard]] IndexSet get_pending_tasks() const;
  /// Each save calls `format_results`, which must describe exactly the finished tasks.
  void set_result_source(std::function<BatchJson()> format_results) { format_results_ = std::move(format_results); }

  /// Sets job_count and timeout_s of `tasks`, extends its on_poll, and runs it. Their time counts in wall_s if
  /// `is_timed`. on_result never gets kInterrupted: such a task stays unfinished, and so does the batch.
  /// After SIGINT or SIGTERM it returns at once, and the batch stays unfinished too.
  void run_tasks(IsolatedTasks& tasks, bool is_timed = true);
  void mark_finished(int first_index, int last_index) { document_.finished_tasks.add_range(first_index, last_index); }
  void mark_finished(int index) { mark_finished(index, index); }
  void mark_unfinished(int index);
  /// Removes the runs without a verdict from `runs`, which is by task, and marks them unfinished. The machine on which
  /// they ran, or --timeout-s, may have been the cause.
  void repeat_missing_verdicts(std::map<int, BatchJson>& runs);
  /// Returns the path of the scenario file of a point or a case, relative to the output directory.
  [[nodiscard]] std::string get_task_path(int index) const;
  /// Writes a file below the batch's scenario directory. `path` is relative to the output directory.
  void write_scenario_file(const std::filesystem::path& path, std::string_view text);
  /// Deletes the file once the stored document no longer names it, unless it has been written again by then.
  void remove_scenario_file(const std::filesystem::path& path);

  void save_document();
  /// Writes the page and then the final document, which it returns.
  BatchDocument finish_batch(bool is_complete, const std::function<std::string(const BatchDocument&)>& format_page);

 private:
  void run_on_workers(const IsolatedTasks& tasks);

  BatchOptions options_;
  FileDescriptor lock_;
  BatchDocument document_;
  std::function<BatchJson()> format_results_;
  std::set<std::filesystem::path> obsolete_paths_;
  bool has_interrupted_task_ = false;
};

/// Lowers options.job_count to the number of runs of `run_bytes` that the memory holds, and warns if it does.
/// Throws InputError if it holds none. With a queue, each worker does so for itself.
void limit_jobs_by_memory(BatchOptions& options, double run_bytes);

/// Throws InputError if a new batch of `kind` would delete `input_path` with the scenario files of an earlier one.
void reject_input_in_batch(const std::filesystem::path& input_path, const BatchOptions& options, BatchKind kind);

/// Returns the key of "section.key=value" without surrounding blanks.
[[nodiscard]] std::string get_override_key(const std::string& assignment);

/// Returns the finite decimal number that is all of `text`.
[[nodiscard]] std::optional<double> parse_number(std::string_view text);

}  // namespace peerex
