#include "core/shared_memory.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "core/error.h"
#include "core/time.h"

namespace peerex {

SharedMemory::SharedMemory(std::size_t size) : data_(nullptr, Unmapper{size}) {
  void* data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_system_call(data == MAP_FAILED ? -1 : 0, "cannot map shared memory");
  data_.reset(static_cast<std::byte*>(data));
}

void SharedMemory::Unmapper::operator()(std::byte* data) const { munmap(data, size); }

void SharedMemory::unmap_except(std::span<const std::byte> kept_bytes) const {
  const auto page_size = static_cast<std::ptrdiff_t>(getpagesize());
  const auto size = static_cast<std::ptrdiff_t>(data_.get_deleter().size);
  const auto offset = reinterpret_cast<std::intptr_t>(kept_bytes.data()) - reinterpret_cast<std::intptr_t>(data_.get());
  const bool is_inside = offset >= 0 && offset < size;
  const std::ptrdiff_t start = is_inside ? offset / page_size * page_size : 0;
  const std::ptrdiff_t end = is_inside ? ceil_div(offset + std::ssize(kept_bytes), page_size) * page_size : 0;
  if (start > 0) munmap(data_.get(), start);
  if (end < size) munmap(data_.get() + end, size - end);
}

void populate_pages(std::span<std::byte> bytes) {
  const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(bytes.data()) % getpagesize();
  madvise(bytes.data() - page_offset, page_offset + bytes.size(), MADV_POPULATE_WRITE);
}

void wait_on_futex(const FutexWord& word, std::uint32_t value) {
  syscall(SYS_futex, &word, FUTEX_WAIT, value, nullptr);
}

void wait_on_futex(const FutexWord& word, std::uint32_t value, std::chrono::nanoseconds timeout) {
  const timespec relative_timeout = to_timespec(timeout);
  syscall(SYS_futex, &word, FUTEX_WAIT, value, &relative_timeout);
}

void wake_futex(const FutexWord& word, int waiter_count) { syscall(SYS_futex, &word, FUTEX_WAKE, waiter_count); }

timespec to_timespec(std::chrono::nanoseconds duration) {
  return {duration.count() / kSecond, duration.count() % kSecond};
}

}  // namespace peerex
