#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <set>

#include "checkpoint/checkpoint.h"
#include "core/file.h"
#include "storage/data_directory.h"
#include "storage/disk_error_log.h"
#include "storage/disk_queue.h"
#include "storage/file_verifier.h"
#include "storage/write_back_queue.h"

namespace peerex {

/// Calls a function with each index below a count, possibly on several threads, and returns when all calls have.
using ParallelFor = std::function<void(std::size_t, const std::function<void(std::size_t)>&)>;

/// Executes one node's DiskQueue on real files, ahead of the completion times, and keeps undo records until the node
/// retires the requests. Thread-safe. Holds one file descriptor for each thread that works for it, and none when idle.
class NodeDisk {
 public:
  NodeDisk(const HostEnvironment& environment, NodeId node, const DiskQueue& queue, WriteBackQueue& write_back,
           ParallelFor run_in_parallel);

  /// Executes and syncs the requests that the node has started.
  void execute_started_requests();
  /// Leaves the effects of exactly the requests that complete by `time_ns`, and resets the queue.
  /// The node must no longer run. A request that a failing disk cannot undo keeps its effect.
  void roll_back(TimeNs time_ns);
  /// Call it after roll_back() if the directory's content is then replaced.
  void forget_saved_files();

  /// Returns the files as they are before the first request that is not retired. It does no I/O: the first wait for the
  /// result reads the files, while the node may run on, and the undo records are kept until then. Requires that the
  /// previous result is ready, and that the node runs no step during the call.
  [[nodiscard]] std::shared_future<SavedFiles> take_snapshot(std::shared_ptr<ContentStore> contents);

 private:
  /// The state of one file before a request.
  struct UndoRecord {
    std::uint32_t request_number = 0;
    std::filesystem::path path;
    /// For a rename, where the file at `path` came from.
    std::filesystem::path renamed_from;
    /// nullopt if the file did not exist.
    std::optional<std::uint64_t> file_size;
    std::uint64_t offset = 0;
    std::string overwritten_bytes;
    /// The content of a file that the request unlinked. The mapping keeps it without a copy or a file descriptor.
    std::shared_ptr<const void> unlinked_content;
    FileVerifier::Blocks checksums;
  };

  /// Requests that one thread executes in order, and what they changed.
  struct Job {
    std::vector<std::uint32_t> request_numbers;
    std::vector<UndoRecord> undo_records;
    std::set<std::filesystem::path> changed_directories;
    bool has_failed = false;
  };

  /// A write that has failed after the node stopped waiting and took it as complete. A replay has its data.
  struct LostWrite {
    std::uint32_t request_number = 0;
    std::uint64_t offset = 0;
    std::vector<std::byte> data;
  };

  /// Where the content is now that a file had before a request.
  struct FileHistory {
    std::filesystem::path path;
    /// The later writes to the file, in order, and then the request that unlinked it, if any.
    std::vector<const UndoRecord*> changes;
  };

  // node_disk_snapshot.cpp. Each function describes the files before request `number`.

  [[nodiscard]] SavedFiles save_files(std::uint32_t number, const std::shared_ptr<ContentStore>& contents);
  [[nodiscard]] SavedFile save_earlier_file(const std::filesystem::path& path, std::uint32_t number,
                                            ContentStore& contents);
  /// These two require mutex_.
  [[nodiscard]] std::set<std::filesystem::path> list_earlier_files(std::uint32_t number) const;
  [[nodiscard]] FileHistory trace_file(const std::filesystem::path& path, std::uint32_t number) const;

  // node_disk.cpp

  void populate_buffer_memory();
  void execute_until(std::uint32_t end_number);
  /// Executes as many requests from `first_number` as can share syncs, and returns the number of the next one.
  [[nodiscard]] std::uint32_t execute_batch(std::uint32_t first_number, std::uint32_t end_number);
  /// Executes the reads and writes of one file, and syncs it.
  void execute_transfers(Job& job) const;
  void execute_write(std::uint32_t number, const std::filesystem::path& path, FileDescriptor& file, Job& job) const;
  void record_lost_writes(const Job& job);
  /// Tries the lost writes of the relative `path` once more, and forgets them.
  void repeat_lost_writes(std::string_view path);
  /// Executes a rename or a removal.
  void execute_unlink(std::uint32_t number, Job& job) const;
  void create_parent_directories(std::filesystem::path path, Job& job) const;
  [[nodiscard]] std::optional<std::system_error> sync_directories(
      const std::set<std::filesystem::path>& directories) const;
  /// A failure of the real disk reaches the node as an injected one does.
  void fail_request(std::uint32_t number, const std::system_error& error) const;
  void restore_file(const UndoRecord& record) const;
  void restore_content(const UndoRecord& record) const;

  /// May be null.
  FileVerifier* verifier_;
  std::mutex own_mutex_;
  std::mutex& mutex_ = verifier_ != nullptr ? verifier_->get_change_mutex() : own_mutex_;
  std::filesystem::path directory_;
  NodeId node_;
  bool syncs_files_;
  /// May be null.
  DiskErrorLog* errors_;
  const DiskQueue& queue_;
  WriteBackQueue& write_back_;
  ParallelFor run_in_parallel_;
  std::size_t populated_buffer_bytes_ = 0;
  /// Of a batch whose directory sync failed. The subdirectories that it created remain, so a retry syncs these too.
  std::set<std::filesystem::path> unsynced_directories_;
  /// By relative path, in request order. They are repeated before the next use of their file, which includes a boot.
  std::map<std::string, std::vector<LostWrite>, std::less<>> lost_writes_;
  /// In request order.
  std::deque<UndoRecord> undo_log_;
  /// Only the thread that calls roll_back() and take_snapshot() uses it.
  std::shared_future<SavedFiles> snapshot_;
  std::atomic<bool> keeps_undo_records_ = false;
  /// Of the latest snapshot.
  std::weak_ptr<ContentStore> contents_;
  /// By relative path: the large files that no request has changed since a snapshot read them.
  std::map<std::string, SavedFile, std::less<>> unchanged_files_;
};

}  // namespace peerex
