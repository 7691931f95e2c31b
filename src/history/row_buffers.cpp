#include "history/row_buffers.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "core/error.h"
#include "history/block_codec.h"

namespace peerex {
namespace {

/// A small plant stays within this prefix, and does not pay for clearing a huge page.
constexpr std::size_t kSmallPageBytes = 4 << 20;

}  // namespace

RowBuffers::RowBuffers(std::size_t stream_count, const std::filesystem::path& path)
    : size_(kSmallPageBytes + 2 * stream_count * RowBufferHeader::get_buffer_size(kMaxRowBytes)) {
  if (!path.empty()) {
    create_directories(path.parent_path());
    file_ = open_file(path, O_RDWR | O_CREAT | O_TRUNC);
    check_system_call(flock(file_.get(), LOCK_EX), "flock");
  }
  const int flags = has_file() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const memory = mmap(nullptr, size_, PROT_READ | PROT_WRITE, flags, file_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map the history's buffers");
  memory_ = static_cast<std::byte*>(memory);
  // Each cycle appends to some 200 buffers, and huge pages shorten the page walks
  // (journal/history-encoding.md).
  if (!has_file()) madvise(memory_ + kSmallPageBytes, size_ - kSmallPageBytes, MADV_HUGEPAGE);
}

RowBuffers::~RowBuffers() { munmap(memory_, size_); }

RowBufferHeader* RowBuffers::allocate_buffer(std::size_t row_size) {
  const std::size_t size = RowBufferHeader::get_buffer_size(row_size);
  if (has_file()) {
    // A write reports a full disk as an error, whereas a store to a hole would raise SIGBUS.
    try {
      write_at(file_, used_bytes_ + sizeof(RowBufferHeader),
               std::vector(size - sizeof(RowBufferHeader), kUnusedRowByte));
      write_at(file_, used_bytes_, get_bytes(RowBufferHeader{}));
    } catch (const std::system_error&) {
      std::ignore = ftruncate(file_.get(), static_cast<off_t>(used_bytes_));
      return new (heap_buffers_.emplace_back(size).data()) RowBufferHeader{kRecoveryFormatVersion};
    }
  }
  const std::size_t offset = std::exchange(used_bytes_, used_bytes_ + (has_file() ? size : 2 * size));
  return new (memory_ + offset) RowBufferHeader{kRecoveryFormatVersion};
}

RowBuffers::Lane RowBuffers::allocate_lane(StreamId stream) {
  const std::scoped_lock lock(mutex_);
  RowBufferHeader*& header = open_buffers_[{std::this_thread::get_id(), stream % kRowTypeCount}];
  if (header == nullptr || header->stream_count == kBufferLaneCount) header = allocate_buffer(get_row_size(stream));
  header->streams[header->stream_count] = stream;
  header->inverted_streams[header->stream_count] = ~stream;
  std::atomic_signal_fence(std::memory_order_release);
  std::byte* const rows = reinterpret_cast<std::byte*>(header + 1) + header->stream_count++ * get_row_size(stream);
  std::atomic_signal_fence(std::memory_order_release);
  if (used_bytes_ > 0) reinterpret_cast<RowBufferHeader*>(memory_)->initialised_size = used_bytes_;
  return {rows, has_file() ? nullptr : rows + RowBufferHeader::get_buffer_size(get_row_size(stream)),
          header->streams[0]};
}

void RowBuffers::mark_unused(std::span<std::byte> lane, std::size_t row_size) const {
  if (!has_file()) return;
  // The first store hides every row.
  for (std::size_t offset = 0; offset < lane.size(); offset += kBufferLaneCount * row_size) {
    std::memcpy(&lane[offset], get_bytes(kUnusedRowTimeNs).data(), sizeof(TimeNs));
    std::atomic_signal_fence(std::memory_order_release);
  }
}

ByteView gather_rows(ByteView lane, std::size_t row_size) {
  constexpr std::size_t kPrefetchRowCount = 24;
  thread_local std::vector<std::byte> rows(kMaxBlockRowCount * kMaxRowBytes);
  const std::size_t stride = kBufferLaneCount * row_size;
  auto end = rows.begin();
  for (std::size_t offset = 0; offset < lane.size(); offset += stride) {
    if (const std::size_t ahead = offset + kPrefetchRowCount * stride; ahead < lane.size())
      prefetch_bytes(lane.subspan(ahead, row_size));
    end = std::ranges::copy(lane.subspan(offset, row_size), end).out;
  }
  return {rows.begin(), end};
}

}  // namespace peerex
