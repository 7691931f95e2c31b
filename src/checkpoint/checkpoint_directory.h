#pragma once

#include <functional>
#include <optional>

#include "checkpoint/checkpoint_format.h"
#include "core/cpus.h"

namespace peerex {

struct CheckpointDirectoryOptions {
  /// As in Checkpoint. Each written checkpoint gets them. Unless they are empty, a read one must have the same.
  std::map<std::string, std::string> inputs;
  /// Beyond either limit, older checkpoints are deleted so that the others stay evenly spread. The newest two always
  /// stay. The bytes include the contents to which the newest checkpoint does not refer.
  std::size_t max_count = 2;
  std::uint64_t max_bytes = UINT64_MAX;
  int job_count = 1;
  /// Receives whole lines, on the thread that calls the directory.
  std::function<void(const std::string&)> on_warning = [](const std::string&) {};
};

/// The checkpoint files of one station, named by plant time, and their ContentStore. One thread uses it.
class CheckpointDirectory {
 public:
  /// Starts no thread and writes nothing. Its background thread will use the CPUs of the calling one.
  CheckpointDirectory(std::filesystem::path path, CheckpointDirectoryOptions options);
  CheckpointDirectory(CheckpointDirectory&&) = delete;
  /// Calls wait_for_write().
  ~CheckpointDirectory() { wait_for_write(); }

  /// Calls wait_for_write(), and returns the store for the next checkpoint. With `verifies_contents`, that one does
  /// not trust the files that earlier ones have written.
  [[nodiscard]] std::shared_ptr<ContentStore> open_contents(bool verifies_contents = false);
  /// On a background thread: calls `before_commit`, writes the file atomically and durably, calls `after_commit`, and
  /// applies the limits. Both may be null. Requires that checkpoint.contents is the result of open_contents().
  void write_checkpoint(Checkpoint checkpoint, std::function<void(Checkpoint&)> before_commit = {},
                        std::function<void(const Checkpoint&)> after_commit = {});
  [[nodiscard]] bool is_writing() const;
  /// Warns, and returns false, if the write in progress fails. The earlier checkpoints then remain.
  bool wait_for_write();

  /// Returns the plant times of the files, ascending.
  [[nodiscard]] std::vector<TimeNs> list_times() const;
  [[nodiscard]] std::filesystem::path get_file_path(TimeNs time_ns) const;
  /// Returns the newest checkpoint up to `max_time_ns` whose file and contents are intact, and warns of each newer one.
  /// Throws ForeignCheckpointError, naming the difference, if that one has another program or other inputs.
  [[nodiscard]] std::optional<Checkpoint> read_newest(TimeNs max_time_ns = kNever) const;
  /// Durably deletes the checkpoints that are later than `time_ns`.
  void remove_after(TimeNs time_ns);

 private:
  [[nodiscard]] Checkpoint read_checkpoint(TimeNs time_ns) const;
  void commit_checkpoint(const Checkpoint& checkpoint) const;
  /// Deletes the checkpoints beyond the limits, and the contents that no other one needs.
  void apply_limits() const;

  std::filesystem::path path_;
  CheckpointDirectoryOptions options_;
  std::shared_ptr<DirectoryContentStore> contents_;
  std::vector<int> cpus_ = get_allowed_cpus();
  TimeNs write_time_ns_ = 0;
  std::future<void> write_;
};

}  // namespace peerex
