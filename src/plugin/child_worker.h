#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "core/file.h"

namespace peerex {

/// Runs a function that calls plug-ins in a child process, for a caller that must outlive their failure. The child sees
/// the caller's memory as it was at the fork, so arguments and results must be in shared memory.
class ChildWorker {
 public:
  ChildWorker(std::string process_name, std::function<void()> work)
      : process_name_(std::move(process_name)), work_(std::move(work)) {}
  ~ChildWorker() { stop_child(); }
  ChildWorker(const ChildWorker&) = delete;
  ChildWorker& operator=(const ChildWorker&) = delete;

  /// Runs the function once, and forks first if there is no child. Returns false if the child ended meanwhile.
  [[nodiscard]] bool run_work();

 private:
  void start_child();
  void stop_child();
  [[noreturn]] void serve_requests(int socket) const noexcept;

  std::string process_name_;
  std::function<void()> work_;
  pid_t process_id_ = 0;
  FileDescriptor socket_;
};

}  // namespace peerex
