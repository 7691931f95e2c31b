#include "runtime/simulator/worker_pool.h"

#include <chrono>
#include <utility>

#include "core/cpus.h"

namespace peerex {
namespace {

/// Longer than a typical phase of a window, because waking a sleeping core takes about as long as the phase itself.
constexpr std::chrono::microseconds kMaxSpinTime{300};

}  // namespace

void WorkerPool::Counter::increment() {
  ++value_;
  value_.notify_all();
}

void WorkerPool::Counter::wait_for(std::uint32_t expected) {
  if (value_ == expected) return;
  const auto spin_end = std::chrono::steady_clock::now() + kMaxSpinTime;
  for (std::uint32_t value = value_; value != expected; value = value_) {
    if (std::chrono::steady_clock::now() > spin_end) value_.wait(value);
  }
}

WorkerPool::WorkerPool(std::span<const int> worker_cpus) {
  sched_getaffinity(0, sizeof original_affinity_, &original_affinity_);
  for (int worker_index = 1; worker_index < std::ssize(worker_cpus); ++worker_index) {
    threads_.emplace_back([this, worker_index, cpu = worker_cpus[worker_index]] {
      pin_thread(cpu);
      for (std::uint32_t generation = 1;; ++generation) {
        start_count_.wait_for(generation);
        if (!task_) return;
        run_share(worker_index);
        finish_count_.increment();
      }
    });
  }
  pin_thread(worker_cpus.front());
}

WorkerPool::~WorkerPool() {
  task_ = nullptr;
  start_count_.increment();
  sched_setaffinity(0, sizeof original_affinity_, &original_affinity_);
}

void WorkerPool::run_task(const std::function<void(int)>& task) {
  if (threads_.empty()) return task(0);
  task_ = &task;
  start_count_.increment();
  run_share(0);
  expected_finish_count_ += threads_.size();
  finish_count_.wait_for(expected_finish_count_);
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void WorkerPool::run_share(int worker_index) {
  try {
    (*task_)(worker_index);
  } catch (...) {
    const std::scoped_lock lock(error_mutex_);
    if (!error_) error_ = std::current_exception();
  }
}

}  // namespace peerex
