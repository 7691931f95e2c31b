#pragma once

#include <optional>

#include "batch/batch_run.h"
#include "cli/command.h"
#include "cli/progress_bar.h"

namespace peerex {

/// The options and the progress display that `campaign`, `sweep` and `contingency` share.
class BatchArguments {
 public:
  void add_options(std::vector<Option>& options, bool requires_output = true);
  /// The result reports its progress to this object. Throws InputError.
  [[nodiscard]] BatchOptions get_batch_options();
  /// Erases the progress display, prints the summary, and returns the exit status.
  [[nodiscard]] int report_batch(const BatchDocument& document);

 private:
  void show_progress(const BatchProgress& progress);

  BatchOptions options_;
  std::string shard_ = "1/1";
  std::optional<ProgressBar> progress_bar_;
  std::string_view unit_name_;
};

/// Prints the summary of a batch, and returns the exit status.
[[nodiscard]] int print_batch_summary(const BatchDocument& document, const std::filesystem::path& output_directory);

}  // namespace peerex
