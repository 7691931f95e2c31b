#include "core/parallel_tasks.h"

#include <atomic>
#include <thread>
#include <vector>

namespace peerex {

void run_parallel_tasks(std::size_t task_count, int job_count, const std::function<void(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::exception_ptr> errors(task_count);
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        run_task(index);
      } catch (...) {
        errors[index] = std::current_exception();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min<std::size_t>(job_count, task_count)) threads.emplace_back(run_worker);
    run_worker();
  }
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace peerex
