#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace peerex {

enum class TaskStatus : std::uint8_t { kCompleted, kCrashed, kTimedOut };

struct TaskResult {
  TaskStatus status = TaskStatus::kCompleted;
  /// The task's return value or, if it did not complete, the cause and the start of its standard error.
  std::string text;
};

using Heartbeat = std::function<void()>;

struct IsolatedTasks {
  int task_count = 1;
  int job_count = 1;
  /// A task that sends no heartbeat for this long is killed. Time in which the caller is suspended does not count.
  int timeout_s = 0;
  /// Runs in a child process. Its result has no control characters.
  std::function<std::string(int index, const Heartbeat& send_heartbeat)> run_task;
  /// Runs in the caller's process, in index order.
  std::function<void(int index, const TaskResult&)> on_result;
  /// Runs in the caller's process, at least once a second.
  std::function<void(int finished_count)> on_poll = [](int) {};
  /// A permutation: returns the index of the task that starts after `started_count` others.
  std::function<int(int started_count)> select_task = std::identity();
};

/// Runs the tasks in `job_count` forked processes, one at a time in each, so that a crash or a hang affects no other
/// task. No child outlives the call or the caller. Requires that the caller has only one thread.
void run_isolated_tasks(const IsolatedTasks& tasks);

}  // namespace peerex
