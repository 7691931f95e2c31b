#pragma once

#include <deque>
#include <mutex>

#include "core/file.h"
#include "core/shared_memory.h"
#include "core/time.h"
#include "executor/process/fork_server.h"

namespace peerex {

/// Starts, signals and watches child processes through single-threaded fork servers, so that a threaded caller can
/// start a child at any time. No child, running or stopped, outlives the supervisor or the thread that constructed it.
///
/// Member functions are thread-safe, and throw std::runtime_error if a fork server has died.
class ProcessSupervisor {
 public:
  /// Forks the servers, so no other thread may hold a lock that the children need.
  explicit ProcessSupervisor(const SupervisorOptions& options);
  /// Returns once every child is killed and reaped.
  ~ProcessSupervisor();

  /// Requires that the child does not exist. Returns without waiting for the fork.
  void start_child(std::size_t index, std::uint64_t argument);
  /// Declares that start_child() has been called for each initial child. No process table is written before, so the
  /// first one is complete. Later calls have no effect.
  void publish_process_table();
  /// Sends SIGKILL and returns once the process is gone. Valid in every state.
  void kill_child(std::size_t index) { send_command(ForkServerAction::kKill, index); }
  /// Sends SIGSTOP or SIGCONT, if the child exists.
  void set_paused(std::size_t index, bool is_paused) {
    send_command(is_paused ? ForkServerAction::kPause : ForkServerAction::kResume, index);
  }
  /// Lets a stopped child run until restore_stop(), which stops it again unless it was continued from outside.
  void suspend_stop(std::size_t index) { send_command(ForkServerAction::kSuspendStop, index); }
  void restore_stop(std::size_t index) { send_command(ForkServerAction::kRestoreStop, index); }

  /// Returns what waitpid() last reported. Costs one load from memory.
  [[nodiscard]] ChildState get_state(std::size_t index) const {
    return statuses_.get_pointer<ChildStatus>()[index].state;
  }
  /// See ChildStatus.
  [[nodiscard]] std::chrono::steady_clock::time_point get_sigterm_time(std::size_t index) const {
    return statuses_.get_pointer<ChildStatus>()[index].sigterm_time;
  }
  /// These two return 0 if the child does not exist.
  [[nodiscard]] pid_t get_process_id(std::size_t index) const {
    return statuses_.get_pointer<ChildStatus>()[index].process_id;
  }
  [[nodiscard]] TimeNs get_cpu_time_ns(std::size_t index) const;
  /// Throws if the child's fork server has died.
  void check_server(std::size_t index) const;

 private:
  struct Server {
    FileDescriptor socket;
    pid_t process_id = 0;
    std::mutex mutex;
  };

  void send_command(ForkServerAction action, std::size_t index, std::uint64_t argument = 0);

  SharedMemory statuses_;
  std::deque<Server> servers_;
  std::once_flag publish_flag_;
};

}  // namespace peerex
