#include "storage/write_back_queue.h"

#include <fcntl.h>

#include "core/file.h"

namespace peerex {
namespace {

constexpr std::size_t kThreadCount = 6;

/// Returns errno, or 0. A file that cannot be opened is left to its sync.
int write_dirty_pages(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() < 0) return 0;
  return sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) == 0 ? 0 : errno;
}

}  // namespace

void WriteBackQueue::add_file(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (!states_.try_emplace(path, FileState::kQueued).second) return;
  queued_paths_.push_back(path);
  if (threads_.size() < std::min(states_.size(), kThreadCount)) {
    try {
      threads_.emplace_back([this](const std::stop_token& stop_token) { run_thread(stop_token); });
    } catch (const std::system_error&) {
      // The process limit is no error of the node's disk, and the file's sync writes what no thread has.
    }
  }
  file_added_.notify_one();
}

int WriteBackQueue::remove_file(const std::string& path) {
  std::unique_lock lock(mutex_);
  if (const auto state = states_.find(path); state != states_.end() && state->second == FileState::kQueued) {
    states_.erase(state);
    std::erase(queued_paths_, path);
  }
  file_written_.wait(lock, [&] { return !states_.contains(path); });
  const auto error = errors_.extract(path);
  return error ? error.mapped() : 0;
}

void WriteBackQueue::run_thread(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (file_added_.wait(lock, stop_token, [this] { return !queued_paths_.empty(); }) &&
         !stop_token.stop_requested()) {
    const std::string path = std::move(queued_paths_.front());
    queued_paths_.pop_front();
    states_[path] = FileState::kWriting;
    lock.unlock();
    const int error = write_dirty_pages(path);
    lock.lock();
    if (error != 0) errors_[path] = error;
    states_.erase(path);
    file_written_.notify_all();
  }
}

}  // namespace peerex
