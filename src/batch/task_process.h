#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "core/file.h"

// The two ends of the socket between a process that runs tasks and its parent.

namespace peerex {

/// kInterrupted: a signal from outside killed or stopped the process, or it lacked resources. That says nothing about
/// its task.
enum class TaskStatus : std::uint8_t { kCompleted, kCrashed, kTimedOut, kInterrupted };

struct TaskResult {
  TaskStatus status = TaskStatus::kCompleted;
  /// The task's result or, if it did not complete, the cause and the start of its standard error.
  std::string text;
  /// With kInterrupted: the machine has refused memory, a process, a descriptor or disk space.
  bool lacks_resources = false;
};

/// Ends a process that runs tasks. Its parent gets kInterrupted if `error` is a lack of resources, and else kCrashed.
[[noreturn]] void exit_with_error(const std::exception& error);
/// Ends a process that runs tasks if `result` is kInterrupted, so that its parent gets the same status.
void propagate_interruption(const TaskResult& result);

/// The child's end. Results and messages have no control characters.
class TaskChannel {
 public:
  /// Redirects standard error to `socket`, and makes this process end with its parent.
  TaskChannel(FileDescriptor socket, pid_t parent_id);

  /// Returns the next task's index, or nullopt if the parent has closed its end.
  [[nodiscard]] std::optional<int> receive_task() const;
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Restarts the task's timeout. Frequent calls cost little.
  void send_heartbeat();
  void send_message(const std::string& text) const;
  void send_result(const std::string& text) const;
  /// The parent gets this result once the process has released its memory.
  [[noreturn]] void exit_with_result(const std::string& text) const;

 private:
  void send_text(const std::string& text) const;

  FileDescriptor socket_;
  std::chrono::steady_clock::time_point heartbeat_time_ = std::chrono::steady_clock::now();
};

/// The parent's end. It runs one task at a time, and its destruction kills the child.
class TaskProcess {
 public:
  TaskProcess() = default;
  TaskProcess(const TaskProcess&) = delete;
  ~TaskProcess();

  /// Returns the channel in the child, and nullopt in the parent. Requires that the caller has only one thread.
  [[nodiscard]] std::optional<TaskChannel> fork_process();
  /// For a copy of this object in another child: its destruction then kills nothing.
  void detach_process() { process_id_ = 0; }
  /// Lets several children release their memory concurrently. The destructor still waits for the child.
  void send_kill_signal() const;
  [[nodiscard]] bool has_process() const { return process_id_ != 0; }

  /// Starts the timeout of a task that the child already runs.
  void expect_task(int index, int timeout_s) { task_ = Task{index, timeout_s}; }
  /// The child gets `index` from TaskChannel::receive_task().
  void send_task(int index) const;
  [[nodiscard]] bool has_task() const { return task_.has_value(); }

  using MessageHandler = std::function<void(const std::string&)>;
  /// Waits up to `max_wait_time` for output, and returns the tasks that ended, by index. A task that has sent no
  /// heartbeat during its timeout_s of such waits is killed, so time in which the caller is suspended does not count.
  /// Input on `wake_descriptor` ends the wait too.
  [[nodiscard]] static std::vector<std::pair<int, TaskResult>> poll_processes(std::list<TaskProcess>& processes,
                                                                              std::chrono::milliseconds max_wait_time,
                                                                              const MessageHandler& on_message,
                                                                              int wake_descriptor = -1);

 private:
  struct Task {
    int index = 0;
    int timeout_s = 0;
    std::chrono::steady_clock::duration idle_time{};
    std::string diagnostics;
    /// The marker that began `text`, or 0 outside a message or a result.
    char marker = 0;
    std::string text;
  };

  [[nodiscard]] std::optional<TaskResult> read_output(Task& task, const MessageHandler& on_message);
  [[nodiscard]] TaskResult reap_process(Task& task);
  [[nodiscard]] bool is_stopped() const;
  void kill_process();

  FileDescriptor socket_;
  pid_t process_id_ = 0;
  std::optional<Task> task_;
};

}  // namespace peerex
