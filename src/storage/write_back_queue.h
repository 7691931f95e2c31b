#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace peerex {

/// Writes the dirty pages of files to the device in the background, so that their final syncs are short. It writes few
/// files at a time, because a setpoint's sync waits behind all that the device has been given; see
/// journal/dump-cost.md. Thread-safe.
class WriteBackQueue {
 public:
  /// Does nothing if the file is already queued or being written.
  void add_file(const std::string& path);
  /// Cancels or awaits the file's write-back, and returns its errno, or 0. Call it before syncing the file: Linux does
  /// not report an error again that the write-back has received.
  int remove_file(const std::string& path);

 private:
  enum class FileState : std::uint8_t { kQueued, kWriting };

  void run_thread(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any file_added_;
  std::condition_variable file_written_;
  std::deque<std::string> queued_paths_;
  std::map<std::string, FileState> states_;
  std::map<std::string, int> errors_;
  std::vector<std::jthread> threads_;
};

}  // namespace peerex
