#include "history/row_buffers.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "core/error.h"
#include "history/block_codec.h"
#include "history/recovery.h"

namespace peerex {
namespace {

/// A small plant stays within this prefix, and does not pay for clearing a huge page.
constexpr std::size_t kSmallPageBytes = 4 << 20;

}  // namespace

RowBuffers::RowBuffers(std::size_t stream_count, const std::filesystem::path& path)
    : size_(kSmallPageBytes + stream_count * (sizeof(RowBufferHeader) + kMaxBlockRowCount * kMaxRowBytes)) {
  if (!path.empty()) {
    create_directories(path.parent_path());
    file_ = open_file(path, O_RDWR | O_CREAT | O_TRUNC);
    check_system_call(flock(file_.get(), LOCK_EX), "flock");
  }
  const int flags = has_file() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const memory = mmap(nullptr, size_, PROT_READ | PROT_WRITE, flags, file_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map the history's buffers");
  memory_ = static_cast<std::byte*>(memory);
  // Each cycle appends to some 800 buffers, so with ordinary pages nearly every append misses the TLB
  // (journal/history-encoding.md).
  if (!has_file()) madvise(memory_ + kSmallPageBytes, size_ - kSmallPageBytes, MADV_HUGEPAGE);
}

RowBuffers::~RowBuffers() { munmap(memory_, size_); }

std::byte* RowBuffers::allocate_buffer(StreamId stream) {
  const std::size_t rows_size = kMaxBlockRowCount * get_row_size(stream);
  const std::size_t size = sizeof(RowBufferHeader) + rows_size;
  const std::scoped_lock lock(mutex_);
  const std::size_t offset = std::exchange(used_bytes_, used_bytes_ + size);
  if (has_file()) {
    // A write reports a full disk as an error, whereas a store to a hole would raise SIGBUS.
    constexpr std::string_view kOperation = "write the history's buffers";
    write_at(file_, offset + sizeof(RowBufferHeader), std::vector(rows_size, kUnusedRowByte), kOperation);
    write_at(file_, offset, get_bytes(RowBufferHeader{RowBufferHeader::kFormatVersion, stream}), kOperation);
  }
  return memory_ + offset + sizeof(RowBufferHeader);
}

void RowBuffers::mark_unused(std::span<std::byte> rows) const {
  if (!has_file() || rows.empty()) return;
  // One store hides every row, whatever the order of the other stores.
  std::memcpy(rows.data(), get_bytes(TimeNs{-1}).data(), sizeof(TimeNs));
  std::atomic_signal_fence(std::memory_order_release);
  std::ranges::fill(rows, kUnusedRowByte);
}

}  // namespace peerex
