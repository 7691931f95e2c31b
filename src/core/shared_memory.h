#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>

namespace peerex {

/// Zero-filled anonymous memory that forked processes share. A page costs nothing until it is touched.
class SharedMemory {
 public:
  explicit SharedMemory(std::size_t size);

  /// All-zero bytes must be a valid Value.
  template <typename Value>
  [[nodiscard]] Value* get_pointer(std::size_t offset = 0) const {
    return reinterpret_cast<Value*>(data_.get() + offset);
  }

  /// Unmaps, in the calling process only, every page that holds no byte of `kept_bytes`. These may lie in other memory.
  void unmap_except(std::span<const std::byte> kept_bytes) const;

 private:
  struct Unmapper {
    std::size_t size;
    void operator()(std::byte* data) const;
  };

  std::unique_ptr<std::byte, Unmapper> data_;
};

/// Best effort: allocates and maps the pages of `bytes`, and leaves their content.
void populate_pages(std::span<std::byte> bytes);

/// std::atomic::wait() works only within one process, and has no timeout.
using FutexWord = std::atomic<std::uint32_t>;

/// Sleeps while `word` equals `value`. May return spuriously.
void wait_on_futex(const FutexWord& word, std::uint32_t value);
void wait_on_futex(const FutexWord& word, std::uint32_t value, std::chrono::nanoseconds timeout);
void wake_futex(const FutexWord& word, int waiter_count = std::numeric_limits<int>::max());

[[nodiscard]] timespec to_timespec(std::chrono::nanoseconds duration);

}  // namespace peerex
