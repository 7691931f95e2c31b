#pragma once

#include <cstddef>
#include <functional>

namespace peerex {

/// Calls run_task(index) for each index below `task_count`, on up to `job_count` threads, the calling one included.
/// If tasks throw, it rethrows the exception of the lowest index.
void run_parallel_tasks(std::size_t task_count, int job_count, const std::function<void(std::size_t)>& run_task);

/// Likewise for tasks of different kinds.
inline void run_parallel_tasks(std::initializer_list<std::function<void()>> tasks, int job_count) {
  run_parallel_tasks(tasks.size(), job_count, [&](std::size_t index) { std::data(tasks)[index](); });
}

}  // namespace peerex
