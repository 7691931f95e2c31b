#pragma once

#include <atomic>
#include <deque>
#include <nlohmann/json.hpp>

#include "operator/runner/backup_file.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Serves one run's requests for a backup or a snapshot. Each takes a checkpoint, and is answered from the thread that
/// has written it.
class SaveService {
 public:
  /// Adds itself to options.checkpoints. `write_state_files` brings the state directory up to date. The arguments
  /// outlive the run.
  SaveService(const Scenario& scenario, RunOptions& options, std::function<void(bool is_backup)> write_state_files);

  /// Takes a request for kBackup or kSaveSnapshot. Throws InputError if too many are waiting.
  void add_request(nlohmann::json arguments, FileDescriptor& socket);

 private:
  struct Request {
    nlohmann::json arguments;
    FileDescriptor socket;
    BackupFiles files;
  };

  /// Returns whether a checkpoint must be saved now, given whether the run would save one by itself.
  [[nodiscard]] bool should_save(bool is_selected);
  void begin_request(TimeNs time_ns);
  /// Calls `save` for the request in progress, if there is one, and answers it.
  void finish_request(const std::function<nlohmann::json(Request&)>& save);
  [[nodiscard]] nlohmann::json save_files(Request& request, const Checkpoint& checkpoint,
                                          const std::vector<std::string>& paths) const;

  const Scenario& scenario_;
  PlantDirectory directory_;
  std::function<void(bool is_backup)> write_state_files_;
  std::deque<Request> waiting_requests_;
  /// From a checkpoint's instant until it has been written. Only the writing thread uses request_ meanwhile.
  std::atomic<bool> is_writing_ = false;
  std::optional<Request> request_;
};

}  // namespace peerex
