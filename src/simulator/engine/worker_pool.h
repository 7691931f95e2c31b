#pragma once

#include <sched.h>

#include <atomic>
#include <chrono>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "core/time.h"

namespace peerex {

/// A part of the simulation that advances whenever its inputs allow.
class Task {
 public:
  virtual ~Task() = default;
  /// Does some of the work that is possible now, and returns whether there was any.
  virtual bool poll() = 0;
  /// Returns whether the task has reached the end of the current segment.
  [[nodiscard]] virtual bool is_finished() const = 0;
  /// Called before the worker sleeps. A task that expects input from outside the pool, which would not wake the worker,
  /// waits briefly for it and returns true.
  virtual bool wait_for_outside_input() { return false; }
};

/// Threads that each poll their own tasks. An idle thread spins briefly and then sleeps until a task on which it
/// depends has advanced. The calling thread is worker 0.
class WorkerPool {  // NOLINT(clang-analyzer-optin.performance.Padding): the padding prevents false sharing.
 public:
  /// Has one worker for each entry of `worker_cpus`, pinned to that CPU unless it is -1.
  WorkerPool(std::span<const int> worker_cpus, std::chrono::nanoseconds max_spin_time);
  ~WorkerPool();

  /// The progress of a central task wakes every worker, and that of another task wakes those with a central one.
  void add_task(int worker_index, Task& task, bool is_central);

  /// Polls until every task is finished or interrupt() is called. Rethrows the first exception of a task.
  void run_segment();
  /// Between segments: calls `run_job` with each index below `job_count`, in order, on whichever worker is free.
  /// Rethrows the first exception.
  void run_jobs(std::size_t job_count, const std::function<void(std::size_t)>& run_job);
  void interrupt();
  /// For a task that has made progress possible for a task of that worker, if neither is central.
  void wake_worker(int worker_index) { wake_worker(workers_[worker_index], Sleep::kInSegment); }

  /// Returns the time that the worker has spent without work.
  [[nodiscard]] std::chrono::nanoseconds get_idle_time(int worker_index) const {
    return workers_[worker_index].idle_time;
  }

  /// Moves a worker from the next segment on. On a contended CPU it sleeps as soon as it is idle. Only between
  /// segments.
  void set_cpu(int worker_index, int cpu, bool is_contended) {
    workers_[worker_index].cpu = cpu;
    workers_[worker_index].is_contended = is_contended;
  }
  /// Applies from the next segment on. Only between segments.
  void set_time_slice(int worker_index, TimeNs slice_ns) { workers_[worker_index].requested_slice_ns = slice_ns; }
  /// See gang_schedule.h.
  void set_gang_scheduled(bool is_gang_scheduled) { is_gang_scheduled_ = is_gang_scheduled; }
  [[nodiscard]] TimeNs get_cpu_time_ns(int worker_index);
  /// Returns the time that the worker has spent on central tasks since the last call. Only between segments.
  [[nodiscard]] std::chrono::nanoseconds take_central_time(int worker_index) {
    return std::exchange(workers_[worker_index].central_time, {});
  }

 private:
  /// What a worker sleeps for. It is a futex word.
  enum class Sleep : std::uint32_t { kNone, kInSegment, kBetweenSegments };

  struct Worker {
    alignas(64) std::atomic<Sleep> sleep = Sleep::kNone;
    bool is_central = false;
    std::atomic<bool> is_contended = false;
    int cpu = -1;
    /// 0 once the thread has passed it to the kernel.
    TimeNs requested_slice_ns = 0;
    std::vector<Task*> tasks;
    std::vector<Task*> central_tasks;
    alignas(64) std::chrono::nanoseconds spin_time{};
    std::chrono::nanoseconds central_time{};
    std::atomic<std::chrono::nanoseconds> idle_time{};
  };

  void run_tasks(Worker& worker);
  /// Returns when `poll` has returned true.
  void wait_until(Worker& worker, Sleep sleep, const std::function<bool()>& poll) const;
  static void wake_worker(Worker& worker, Sleep sleep);
  void wake_workers(Sleep sleep, bool only_central = false);

  std::deque<Worker> workers_;
  cpu_set_t original_affinity_{};
  /// While it is set, each worker calls it instead of polling its tasks.
  std::function<void()> take_jobs_;
  std::mutex error_mutex_;
  std::exception_ptr error_;
  alignas(64) std::atomic<std::uint64_t> segment_count_ = 0;
  std::atomic<bool> is_interrupted_ = false;
  std::atomic<bool> is_closing_ = false;
  std::atomic<bool> is_gang_scheduled_ = false;
  std::chrono::nanoseconds max_spin_time_;
  alignas(64) std::atomic<std::size_t> running_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace peerex
