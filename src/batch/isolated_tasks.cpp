#include "batch/isolated_tasks.h"

#include <unistd.h>

#include <algorithm>

#include "batch/job_memory.h"
#include "core/shared_memory.h"

namespace peerex {
namespace {

constexpr std::chrono::milliseconds kPollInterval{250};

[[noreturn]] void run_worker(const IsolatedTasks& tasks, TaskContext context) {
  try {
    prepare_job_heap();
    while (const std::optional<int> index = context.channel.receive_task()) {
      const std::string result = tasks.run_task(*index, context);
      context.channel.send_result(result);
    }
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
  }
  _exit(EXIT_FAILURE);
}

}  // namespace

void run_isolated_tasks(const IsolatedTasks& tasks) {
  const SharedMemory job_shares(tasks.job_count * sizeof(std::atomic<int>));
  std::list<TaskProcess> workers(std::min(tasks.job_count, tasks.task_count));
  int started_count = 0;
  std::vector<std::pair<int, TaskResult>> results;
  for (int running_count = 0;; running_count -= static_cast<int>(results.size())) {
    const int busy_count = std::min(static_cast<int>(workers.size()), running_count + tasks.task_count - started_count);
    int rank = 0;
    for (std::atomic<int>* job_share = job_shares.get_pointer<std::atomic<int>>(); TaskProcess & worker : workers) {
      std::atomic<int>& share = *job_share++;
      if (!worker.has_task() && started_count == tasks.task_count) continue;
      share.store((tasks.job_count + rank++) / busy_count, std::memory_order_relaxed);
      if (worker.has_task()) continue;
      if (!worker.has_process()) {
        if (std::optional<TaskChannel> channel = worker.fork_process()) run_worker(tasks, {std::move(*channel), share});
      }
      worker.start_task(tasks.select_task(started_count++));
      ++running_count;
    }
    // The workers have their next tasks before the results are handled.
    for (const auto& [index, result] : results) tasks.on_result(index, result);
    tasks.on_poll();
    if (running_count == 0) return;
    results = TaskProcess::poll_processes(workers, kPollInterval, tasks.timeout_s, tasks.on_message);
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
  processes_.back().expect_task(index);
  while (std::ssize(processes_) >= context_.job_share) poll_processes(kPollInterval);
  return false;
}

void ForkedTasks::wait_for_tasks() {
  while (!processes_.empty()) poll_processes(kPollInterval);
}

void ForkedTasks::poll_processes(std::chrono::milliseconds max_wait_time) {
  context_.channel.send_heartbeat();
  if (processes_.empty()) return;
  for (const auto& [index, result] : TaskProcess::poll_processes(processes_, max_wait_time, timeout_s_, {}))
    on_result_(index, result);
  processes_.remove_if([](const TaskProcess& process) { return !process.has_task(); });
}

}  // namespace peerex
