#include "batch/isolated_tasks.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <map>

#include "batch/job_memory.h"
#include "core/heap.h"
#include "core/shared_memory.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};
/// A task is deterministic, so its own crash or hang repeats.
constexpr int kMaxFailureCount = 2;

[[noreturn]] void run_worker(const IsolatedTasks& tasks, TaskContext context) {
  try {
    retain_freed_memory();
    while (const std::optional<int> index = context.channel.receive_task()) {
      const std::string result = tasks.run_task(*index, context);
      if (!tasks.reuses_processes) context.channel.exit_with_result(result);
      context.channel.send_result(result);
      release_excess_memory();
    }
  } catch (const std::exception& error) {
    exit_with_error(error);
  }
  _exit(EXIT_FAILURE);
}

class WorkerProcesses {
 public:
  explicit WorkerProcesses(const IsolatedTasks& tasks)
      : tasks_(tasks), workers_(tasks.job_count), job_shares_(tasks.job_count * sizeof(std::atomic<int>)) {}
  WorkerProcesses(WorkerProcesses&&) = delete;

  ~WorkerProcesses() {
    for (const TaskProcess& worker : workers_) worker.send_kill_signal();
  }

  [[nodiscard]] bool has_task() const { return !job_counts_.empty(); }

  /// Starts the next tasks for which there are jobs, and divides the idle jobs among the running tasks.
  void start_tasks() {
    auto* job_share = job_shares_.get_pointer<std::atomic<int>>();
    for (TaskProcess& worker : workers_) start_task(worker, *job_share++);
    const int idle_count = std::max(tasks_.job_count - busy_job_count_, 0);
    job_share = job_shares_.get_pointer<std::atomic<int>>();
    for (int rank = 0; const TaskProcess& worker : workers_) {
      if (worker.has_task()) *job_share = 1 + (idle_count + rank++) / static_cast<int>(job_counts_.size());
      ++job_share;
    }
  }

  [[nodiscard]] std::vector<std::pair<int, TaskResult>> poll_workers() {
    auto results = TaskProcess::poll_processes(workers_, kPollInterval, tasks_.on_message);
    // A terminal's Ctrl-C has ended the workers too.
    if (tasks_.is_cancelled()) return {};
    for (const auto& [index, result] : results) busy_job_count_ -= job_counts_.extract(index).mapped();
    std::erase_if(results, [this](const auto& entry) { return queue_repetition(entry.first, entry.second); });
    return results;
  }

 private:
  /// Returns false if `result` is the task's final one.
  bool queue_repetition(int index, const TaskResult& result) {
    if (!repetitions_.needs_repetition(index, result.status)) return false;
    repeated_tasks_.push_back(index);
    tasks_.on_repetition(index, result);
    return true;
  }

  void start_task(TaskProcess& worker, std::atomic<int>& job_share) {
    const bool is_repetition = !repeated_tasks_.empty();
    if (worker.has_task() || (!is_repetition && started_count_ == tasks_.task_count)) return;
    const int index = is_repetition ? repeated_tasks_.front() : tasks_.select_task(started_count_);
    const int job_count = tasks_.count_jobs(index);
    if (has_task() && busy_job_count_ + job_count > tasks_.job_count) return;
    job_share = 1;
    if (!worker.has_process()) {
      if (std::optional<TaskChannel> channel = worker.fork_process())
        run_worker(tasks_, {std::move(*channel), job_share});
    }
    worker.expect_task(index, tasks_.timeout_s);
    worker.send_task(index);
    if (is_repetition) {
      repeated_tasks_.pop_front();
    } else {
      ++started_count_;
    }
    busy_job_count_ += job_counts_[index] = job_count;
  }

  const IsolatedTasks& tasks_;
  std::list<TaskProcess> workers_;
  SharedMemory job_shares_;
  /// Of the running tasks, by index.
  std::map<int, int> job_counts_;
  RepetitionCounter repetitions_;
  std::deque<int> repeated_tasks_;
  int busy_job_count_ = 0;
  int started_count_ = 0;
};

}  // namespace

bool RepetitionCounter::needs_repetition(int index, TaskStatus status) {
  const int max_count = status == TaskStatus::kInterrupted ? kMaxInterruptionCount : kMaxFailureCount;
  return status != TaskStatus::kCompleted && ++failure_counts_[{index, status}] < max_count;
}

void run_isolated_tasks(const IsolatedTasks& tasks) {
  WorkerProcesses workers(tasks);
  for (std::vector<std::pair<int, TaskResult>> results; !tasks.is_cancelled();) {
    // The workers get their next tasks before the results are handled, which may add tasks.
    workers.start_tasks();
    for (const auto& [index, result] : results) tasks.on_result(index, result);
    tasks.on_poll();
    workers.start_tasks();
    if (!workers.has_task()) return;
    results = workers.poll_workers();
  }
}

ForkedTasks::ForkedTasks(TaskContext& context, int timeout_s, ResultHandler on_result)
    : context_(context), timeout_s_(timeout_s), on_result_(std::move(on_result)) {}

bool ForkedTasks::fork_task(int index) {
  if (std::optional<TaskChannel> channel = processes_.emplace_back().fork_process()) {
    for (TaskProcess& sibling : processes_) sibling.detach_process();
    processes_.clear();
    context_.channel = std::move(*channel);
    return true;
  }
  processes_.back().expect_task(index, timeout_s_);
  while (std::ssize(processes_) >= context_.job_share) poll_processes(kPollInterval);
  return false;
}

void ForkedTasks::wait_for_tasks() {
  while (!processes_.empty()) poll_processes(kPollInterval);
}

std::optional<int> ForkedTasks::wait_for_next_task() {
  pollfd request{context_.channel.get_descriptor(), POLLIN, 0};
  while (poll(&request, 1, 0) <= 0) poll_processes(kPollInterval, request.fd);
  return context_.channel.receive_task();
}

void ForkedTasks::poll_processes(std::chrono::milliseconds max_wait_time, int wake_descriptor) {
  context_.channel.send_heartbeat();
  if (processes_.empty() && wake_descriptor < 0) return;
  for (const auto& [index, result] : TaskProcess::poll_processes(processes_, max_wait_time, {}, wake_descriptor))
    on_result_(index, result);
  processes_.remove_if([](const TaskProcess& process) { return !process.has_task(); });
}

}  // namespace peerex
