#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "core/cpus.h"
#include "operator/runner/backup_file.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Serves one run's requests for a backup or a snapshot, one at a time. Each takes the plant's state at one instant,
/// and is answered from another thread.
class SaveService {
 public:
  /// Adds itself to options.checkpoints. `write_state_files` brings the state directory up to date. The arguments
  /// outlive the run.
  SaveService(const Scenario& scenario, RunOptions& options, std::function<void(bool is_backup)> write_state_files);
  SaveService(const SaveService&) = delete;
  SaveService& operator=(const SaveService&) = delete;
  /// Waits for a backup while its client reads it. During an exception, it ends the backup at once.
  ~SaveService();

  /// Takes a request for kBackup or kSaveSnapshot. Throws InputError if too many are waiting.
  void add_request(nlohmann::json arguments, FileDescriptor& socket);
  /// Call it in each callback until refuse_requests().
  void advance(SimulationControl& control);
  /// Prevents all further checkpoints: a run that continued from one would not know that it has been stopped.
  void refuse_requests();

 private:
  struct Request {
    nlohmann::json arguments;
    FileDescriptor socket;
    BackupFiles files;

    [[nodiscard]] bool is_backup() const { return arguments.contains("path"); }
  };

  /// Returns whether a checkpoint must be saved now, given whether the run would save one by itself.
  [[nodiscard]] bool should_save(bool is_selected);
  /// Returns whether the next request is a backup that needs no stored checkpoint.
  [[nodiscard]] bool has_direct_backup() const;
  void begin_request(TimeNs time_ns);
  /// Calls `save` for the request in progress, if there is one, and answers it.
  void finish_request(TimeNs time_ns, const std::function<void(Request&)>& save);
  void start_backup(const Checkpoint& checkpoint);
  void send_bytes(const FileDescriptor& stream, ByteView bytes) const;

  const Scenario& scenario_;
  PlantDirectory directory_;
  std::function<void(bool is_backup)> write_state_files_;
  /// Such a run has a copy of each record among its checkpoints anyway.
  bool has_periodic_checkpoints_;
  std::vector<int> cpus_ = get_allowed_cpus();
  std::deque<Request> waiting_requests_;
  bool is_stopped_ = false;
  /// From a checkpoint's instant until its request is answered. Only the writing thread uses request_ meanwhile.
  std::atomic<bool> is_writing_ = false;
  std::optional<Request> request_;
  /// How long a client may leave its backup unread.
  std::atomic<TimeNs> client_timeout_ns_ = kNever;
  std::future<void> backup_;
};

}  // namespace peerex
