#pragma once

#include <sys/types.h>

#include "core/file.h"
#include "core/temporary_directory.h"

namespace peerex {

/// Holds a campaign's run directories. A forked process deletes it once this process and its later children have
/// ended, however they end. Requires that the caller has only one thread.
class WorkDirectory {
 public:
  /// Uses memory if that has room for `job_count` runs, because concurrent syncs on one disk do not scale
  /// (journal/campaign-design.md). Otherwise it uses `output_directory`.
  WorkDirectory(const std::filesystem::path& output_directory, int job_count);
  ~WorkDirectory();

  [[nodiscard]] std::filesystem::path get_run_directory(int run_index) const {
    return directory_.get_path() / std::to_string(run_index);
  }

 private:
  TemporaryDirectory directory_;
  FileDescriptor lifetime_pipe_;
  pid_t cleanup_process_id_ = 0;
};

}  // namespace peerex
