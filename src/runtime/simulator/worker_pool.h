#pragma once

#include <sched.h>

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

namespace peerex {

/// Threads that run one task together, thousands of times a second. The calling thread is worker 0.
class WorkerPool {
 public:
  /// Has one worker for each entry of `worker_cpus`, pinned to that CPU unless it is -1.
  explicit WorkerPool(std::span<const int> worker_cpus);
  ~WorkerPool();

  /// Calls task(worker_index) on every worker, waits for all, and rethrows the first exception.
  void run_task(const std::function<void(int)>& task);

 private:
  /// A counter whose waiters spin briefly and then sleep.
  class alignas(64) Counter {
   public:
    void increment();
    void wait_for(std::uint32_t expected);

   private:
    std::atomic<std::uint32_t> value_ = 0;
  };

  void run_share(int worker_index);

  Counter start_count_;
  Counter finish_count_;
  /// nullptr ends the threads.
  const std::function<void(int)>* task_ = nullptr;
  std::uint32_t expected_finish_count_ = 0;
  std::mutex error_mutex_;
  std::exception_ptr error_;
  cpu_set_t original_affinity_{};
  std::vector<std::jthread> threads_;
};

}  // namespace peerex
