#include "storage/node_disk.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "core/error.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Data whose sync is deferred goes to the device in chunks of this size, so that the final sync is short.
constexpr std::uint64_t kWriteBackBytes = 128 << 10;
/// Synced writes of this size, such as a spool's, leave the page cache: reusing its pages is cheaper than touching
/// more.
constexpr std::size_t kUncachedWriteBytes = 64 << 10;
/// Waking a thread costs about as much as a write that does not wait for the device.
constexpr std::int64_t kUnsyncedFilesPerTask = 16;
/// Logged for a failure that the node did not receive, so that a replay does not deliver it either.
constexpr std::uint32_t kNoSequenceNumber = UINT32_MAX;

/// Each file's chunks have their own phase, so that files which grow together load the device evenly.
bool ends_write_back_chunk(const QueuedRequest& request, std::string_view path) {
  const std::uint64_t phase = std::hash<std::string_view>()(path);
  return (request.file_offset + phase) % kWriteBackBytes + request.data_size >= kWriteBackBytes;
}

/// Returns the number of bytes read, which is less than buffer.size() only at the end of the file.
std::size_t read_at(const FileDescriptor& file, std::uint64_t offset, std::span<std::byte> buffer) {
  return check_system_call(
      TEMP_FAILURE_RETRY(pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset))), "pread");
}

std::string read_range(const FileDescriptor& file, std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(read_at(file, offset, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

/// Returns a closed descriptor if the file does not exist.
FileDescriptor open_existing_file(const fs::path& path, int access_mode) {
  const int descriptor = open(path.c_str(), access_mode | O_CLOEXEC);
  return descriptor < 0 && errno == ENOENT ? FileDescriptor() : FileDescriptor(check_system_call(descriptor, "open"));
}

std::uint64_t get_file_size(const FileDescriptor& file) {
  return check_system_call(lseek(file.get(), 0, SEEK_END), "lseek");
}

/// Keeps the last page, which an append would otherwise read from the device.
void drop_cached_pages(const FileDescriptor& file) {
  posix_fadvise(file.get(), 0, static_cast<off_t>(get_file_size(file) - 1), POSIX_FADV_DONTNEED);
}

/// Returns null for an empty file.
std::shared_ptr<const void> map_file(const FileDescriptor& file, std::size_t size) {
  if (size == 0) return nullptr;
  void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {address, [size](void* mapping) { munmap(mapping, size); }};
}

template <typename Operation>
std::optional<std::system_error> catch_error(const Operation& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const std::system_error& error) {
    return error;
  } catch (const DamagedFileError& error) {
    return std::system_error(EIO, std::generic_category(), error.what());
  }
}

}  // namespace

NodeDisk::NodeDisk(const HostEnvironment& environment, NodeId node, const DiskQueue& queue, WriteBackQueue& write_back,
                   ParallelFor run_in_parallel)
    : verifier_(find_file_verifier(environment, node)),
      directory_(DataDirectory(environment, node).get_path()),
      node_(node),
      syncs_files_(environment.syncs_node_files),
      errors_(environment.disk_errors),
      queue_(queue),
      write_back_(write_back),
      run_in_parallel_(std::move(run_in_parallel)) {}

void NodeDisk::execute_started_requests() {
  const std::lock_guard lock(mutex_);
  const std::uint32_t retired_count = queue_.counters->retired_count;
  while (!keeps_undo_records_ && !undo_log_.empty() &&
         is_request_before(undo_log_.front().request_number, retired_count)) {
    undo_log_.pop_front();
  }
  populate_buffer_memory();
  execute_until(queue_.counters->started_count);
}

void NodeDisk::populate_buffer_memory() {
  const std::size_t allocated_bytes = queue_.counters->allocated_buffer_bytes;
  const std::size_t end = std::min(allocated_bytes + 2 * kBufferPopulationBytes, queue_.buffer_memory.size());
  if (allocated_bytes == 0 || end <= populated_buffer_bytes_) return;
  populate_pages(queue_.buffer_memory.first(end).subspan(std::exchange(populated_buffer_bytes_, end)));
}

void NodeDisk::roll_back(TimeNs time_ns) {
  if (snapshot_.valid()) snapshot_.wait();
  const std::lock_guard lock(mutex_);
  const std::uint32_t kept_count = queue_.count_completed_requests(time_ns);
  execute_until(kept_count);
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    if (!is_request_before(undo_log_.back().request_number, kept_count))
      catch_error([&] { restore_file(undo_log_.back()); });
  }
  while (!lost_writes_.empty()) {
    auto& [path, writes] = *lost_writes_.begin();
    std::erase_if(writes, [&](const LostWrite& write) { return !is_request_before(write.request_number, kept_count); });
    repeat_lost_writes(std::string(path));
  }
  // The caller may delete these directories next.
  std::ignore = sync_directories(std::exchange(unsynced_directories_, {}));
  queue_.counters->reset_counts();
}

void NodeDisk::execute_until(std::uint32_t end_number) {
  FutexWord& synced_count = queue_.counters->synced_count;
  while (is_request_before(synced_count, end_number)) {
    synced_count = execute_batch(synced_count, end_number);
    wake_futex(synced_count);
  }
}

std::uint32_t NodeDisk::execute_batch(std::uint32_t first_number, std::uint32_t end_number) {
  // Renames and removals follow the batch's data syncs, so that a real power loss cannot expose a name before its
  // data. That reordering is invisible as long as the batch ends before any request that uses one of their paths.
  std::vector<Job> jobs;
  std::map<std::string_view, std::size_t> job_indices;
  Job unlink_job;
  std::set<std::string_view> unlinked_paths;
  bool has_data_sync = false;
  std::uint32_t next_number = first_number;
  for (; next_number != end_number; ++next_number) {
    const QueuedRequest& request = queue_.get_request(next_number);
    if (request.status != StorageStatus::kOk) continue;
    const std::string_view path = queue_.get_path(request);
    if (unlinked_paths.contains(path)) break;
    repeat_lost_writes(path);
    repeat_lost_writes(queue_.get_new_path(request));
    if (request.operation != StorageOperation::kRead && !unchanged_files_.empty()) {
      unchanged_files_.erase(std::string(path));
      unchanged_files_.erase(std::string(queue_.get_new_path(request)));
    }
    if (request.operation == StorageOperation::kRename || request.operation == StorageOperation::kRemove) {
      unlinked_paths.insert({path, queue_.get_new_path(request)});
      unlink_job.request_numbers.push_back(next_number);
    } else {
      const auto [entry, is_new] = job_indices.try_emplace(path, jobs.size());
      if (is_new) jobs.emplace_back();
      has_data_sync |= request.operation == StorageOperation::kWrite && !request.defers_sync;
      jobs[entry->second].request_numbers.push_back(next_number);
    }
  }

  const std::size_t task_count =
      has_data_sync && syncs_files_ ? jobs.size() : ceil_div(std::ssize(jobs), kUnsyncedFilesPerTask);
  run_in_parallel_(task_count, [&](std::size_t task_index) {
    for (std::size_t index = task_index; index < jobs.size(); index += task_count) execute_transfers(jobs[index]);
  });
  for (const std::uint32_t number : unlink_job.request_numbers) {
    if (const auto error = catch_error([&] { execute_unlink(number, unlink_job); })) fail_request(number, *error);
  }
  jobs.push_back(std::move(unlink_job));

  std::set<fs::path> changed_directories;
  const std::ptrdiff_t old_record_count = std::ssize(undo_log_);
  for (Job& job : jobs) {
    if (job.has_failed) record_lost_writes(job);
    changed_directories.merge(job.changed_directories);
    std::ranges::move(job.undo_records, std::back_inserter(undo_log_));
  }
  std::ranges::sort(undo_log_.begin() + old_record_count, undo_log_.end(), is_request_before,
                    &UndoRecord::request_number);
  if (!changed_directories.empty()) changed_directories.merge(std::exchange(unsynced_directories_, {}));
  if (const auto error = sync_directories(changed_directories)) {
    // Like an injected failure, it changes no file.
    for (; std::ssize(undo_log_) > old_record_count; undo_log_.pop_back())
      catch_error([&] { restore_file(undo_log_.back()); });
    if (error->code().value() != ENOENT) unsynced_directories_ = std::move(changed_directories);
    for (std::uint32_t number = first_number; number != next_number; ++number) {
      if (queue_.get_request(number).status == StorageStatus::kOk) fail_request(number, *error);
    }
  }
  return next_number;
}

void NodeDisk::execute_transfers(Job& job) const {
  const fs::path path = directory_ / queue_.get_path(queue_.get_request(job.request_numbers.front()));
  const std::optional<std::system_error> failure = catch_error([&] {
    const bool has_write = std::ranges::any_of(job.request_numbers, [&](std::uint32_t number) {
      return queue_.get_request(number).operation == StorageOperation::kWrite;
    });
    FileDescriptor file = open_existing_file(path, has_write ? O_RDWR : O_RDONLY);
    if (verifier_ != nullptr) verifier_->verify_range(path, file);
    bool needs_sync = false;
    bool needs_write_back = false;
    std::size_t synced_bytes = 0;
    for (const std::uint32_t number : job.request_numbers) {
      QueuedRequest& request = queue_.get_request(number);
      if (request.operation == StorageOperation::kWrite) {
        execute_write(number, path, file, job);
        needs_sync |= !request.defers_sync;
        needs_write_back |= syncs_files_ && ends_write_back_chunk(request, queue_.get_path(request));
        if (!request.defers_sync) synced_bytes += request.data_size;
      } else if (file.get() < 0) {
        request.status = StorageStatus::kNotFound;
      } else {
        request.result_size = read_at(file, request.file_offset, queue_.get_data(request));
        if (verifier_ != nullptr) verifier_->verify_range(path, file, request.file_offset, request.data_size);
      }
    }
    if (needs_sync && syncs_files_) {
      if (const int error = write_back_.remove_file(path)) throw std::system_error(error, std::generic_category());
      check_system_call(fdatasync(file.get()), "fdatasync");
      if (synced_bytes >= kUncachedWriteBytes) drop_cached_pages(file);
    } else if (needs_write_back) {
      write_back_.add_file(path);
    }
  });
  if (!failure) return;
  job.has_failed = true;
  for (const std::uint32_t number : job.request_numbers) fail_request(number, *failure);
  // Like an injected failure, it changes nothing. A write that has already completed remains, as it does in a replay.
  for (; !job.undo_records.empty(); job.undo_records.pop_back()) {
    if (queue_.get_request(job.undo_records.back().request_number).status == StorageStatus::kOk) break;
    catch_error([&] { restore_file(job.undo_records.back()); });
  }
}

void NodeDisk::record_lost_writes(const Job& job) {
  // A host whose files are verified stops at a failure of its disk.
  if (verifier_ != nullptr) return;
  for (const std::uint32_t number : job.request_numbers) {
    const QueuedRequest& request = queue_.get_request(number);
    if (request.operation != StorageOperation::kWrite || request.status != StorageStatus::kOk) continue;
    const std::span<const std::byte> data = queue_.get_data(request);
    lost_writes_[std::string(queue_.get_path(request))].push_back(
        {number, request.file_offset, {data.begin(), data.end()}});
  }
}

void NodeDisk::repeat_lost_writes(std::string_view path) {
  const auto entry = lost_writes_.find(path);
  if (entry == lost_writes_.end()) return;
  unchanged_files_.erase(entry->first);
  for (const LostWrite& write : entry->second)
    catch_error([&] { write_at(open_file(directory_ / path, O_WRONLY | O_CREAT), write.offset, write.data); });
  lost_writes_.erase(entry);
}

void NodeDisk::fail_request(std::uint32_t number, const std::system_error& error) const {
  QueuedRequest& request = queue_.get_request(number);
  const int code = error.code().value();
  StorageStatus status = code == ENOSPC || code == EDQUOT ? StorageStatus::kNoSpace : StorageStatus::kIoError;
  if (code == ENOENT) status = StorageStatus::kNotFound;
  const bool is_delivered = request.claim_status(StatusOwner::kDisk);
  if (is_delivered) {
    request.result_size = 0;
    request.status = status;
  }
  if (code == ENOENT || errors_ == nullptr) return;
  if (code == EMFILE || code == ENFILE) errors_->mark_open_file_limit();
  errors_->add_failure(node_, {request.completion_ns, is_delivered ? request.sequence_number : kNoSequenceNumber},
                       status, fmt::format("{}: {}", queue_.get_path(request), error.what()));
}

void NodeDisk::execute_write(std::uint32_t number, const fs::path& path, FileDescriptor& file, Job& job) const {
  const QueuedRequest& request = queue_.get_request(number);
  UndoRecord record{.request_number = number, .path = path, .offset = request.file_offset};
  if (file.get() < 0) {
    create_parent_directories(path, job);
    file = open_file(path, O_RDWR | O_CREAT);
  } else {
    record.file_size = get_file_size(file);
    if (record.offset < *record.file_size)
      record.overwritten_bytes = read_range(file, record.offset, request.data_size);
  }
  if (verifier_ != nullptr) {
    record.checksums = verifier_->add_write(path, record.offset, std::as_bytes(std::span(record.overwritten_bytes)),
                                            queue_.get_data(request));
  }
  job.undo_records.push_back(std::move(record));
  write_at(file, request.file_offset, queue_.get_data(request));
}

void NodeDisk::execute_unlink(std::uint32_t number, Job& job) const {
  const QueuedRequest& request = queue_.get_request(number);
  const bool is_rename = request.operation == StorageOperation::kRename;
  const fs::path path = directory_ / queue_.get_path(request);
  UndoRecord record{.request_number = number, .path = is_rename ? directory_ / queue_.get_new_path(request) : path};
  const FileDescriptor file = open_existing_file(record.path, O_RDONLY);
  if (verifier_ != nullptr) verifier_->verify_range(record.path, file);
  if (verifier_ != nullptr && is_rename) verifier_->verify_range(path, open_existing_file(path, O_RDONLY));
  if (file.get() >= 0) {
    record.file_size = get_file_size(file);
    record.unlinked_content = map_file(file, *record.file_size);
    if (const auto contents = contents_.lock();
        contents && contents->reads_records() && is_record_path(record.path.lexically_relative(directory_).native()))
      contents->keep_deleted_record(std::as_bytes(std::span<const char>(read_range(file, 0, *record.file_size))));
  }
  if (is_rename) {
    create_parent_directories(record.path, job);
    fs::rename(path, record.path);
    record.renamed_from = path;
  } else {
    write_back_.remove_file(path);
    check_system_call(unlink(path.c_str()), "unlink");
  }
  if (verifier_ != nullptr)
    record.checksums = is_rename ? verifier_->rename_file(path, record.path) : verifier_->remove_file(path);
  job.changed_directories.insert(path.parent_path());
  job.undo_records.push_back(std::move(record));
}

void NodeDisk::create_parent_directories(fs::path path, Job& job) const {
  job.changed_directories.insert(path = path.parent_path());
  if (!fs::create_directories(path)) return;
  while (path != directory_.parent_path()) job.changed_directories.insert(path = path.parent_path());
}

std::optional<std::system_error> NodeDisk::sync_directories(const std::set<fs::path>& directories) const {
  if (!syncs_files_) return std::nullopt;
  const std::vector<fs::path> paths(directories.begin(), directories.end());
  std::vector<std::optional<std::system_error>> errors(paths.size());
  run_in_parallel_(paths.size(),
                   [&](std::size_t index) { errors[index] = catch_error([&] { sync_directory(paths[index]); }); });
  const auto failure = std::ranges::find_if(errors, [](const auto& error) { return error.has_value(); });
  return failure == errors.end() ? std::nullopt : *failure;
}

void NodeDisk::restore_file(const UndoRecord& record) const {
  const bool is_rename = !record.renamed_from.empty();
  // If the disk then fails to undo the request, the next use of the file shows that.
  if (verifier_ != nullptr) {
    if (is_rename) verifier_->rename_file(record.path, record.renamed_from);
    verifier_->restore_file(record.path, record.file_size, record.checksums);
  }
  if (is_rename) fs::rename(record.path, record.renamed_from);
  try {
    restore_content(record);
  } catch (const std::system_error&) {
    // The rename keeps its effect, so that record.path is a whole file.
    if (is_rename) fs::rename(record.renamed_from, record.path);
    throw;
  }
  if (!syncs_files_) return;
  if (is_rename) sync_directory(record.renamed_from.parent_path());
  sync_directory(record.path.parent_path());
}

void NodeDisk::restore_content(const UndoRecord& record) const {
  if (record.file_size) {
    const FileDescriptor file = open_file(record.path, O_WRONLY | O_CREAT);
    write_at(file, record.offset, std::as_bytes(std::span(record.overwritten_bytes)));
    if (record.unlinked_content) {
      write_at(file, 0, {static_cast<const std::byte*>(record.unlinked_content.get()), *record.file_size});
    }
    check_system_call(ftruncate(file.get(), static_cast<off_t>(*record.file_size)), "ftruncate");
    if (syncs_files_) check_system_call(fdatasync(file.get()), "fdatasync");
  } else {
    fs::remove(record.path);
  }
}

}  // namespace peerex
