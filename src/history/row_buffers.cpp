#include "history/row_buffers.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/align/align_down.hpp>
#include <boost/align/align_up.hpp>

#include "core/error.h"
#include "core/shared_memory.h"
#include "history/block_codec.h"

namespace peerex {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
/// Further threads share the buffers of earlier ones, which bounds the number of partly used buffers.
constexpr std::size_t kMaxThreadCount = 64;

/// Returns how many streams of a row type get a row in every cycle.
std::size_t count_periodic_streams(const Layout& layout, StreamId row_type) {
  const std::size_t unit_count = layout.unit_count;
  switch (row_type) {
    case get_stream_id<Firing>(0):
      return unit_count * layout.get_role_count(NodeRole::kBridge);
    case get_stream_id<ControllerObservation>(0):
      return unit_count * layout.get_role_count(NodeRole::kController);
    case get_stream_id<WaveformChecksum>(0):
      return unit_count * layout.get_role_count(NodeRole::kSensor);
    case get_stream_id<MachineObservation>(0):
    case get_stream_id<DeliverySummary>(0):
      return unit_count;
    default:
      return 0;
  }
}

/// Returns the size of all buffers if every stream has a lane.
std::size_t compute_max_buffer_bytes(const Layout& layout) {
  const std::size_t source_count = layout.get_node_count() + 1;
  const std::size_t buffer_count = std::min(source_count, source_count / kBufferLaneCount + kMaxThreadCount);
  std::size_t size = 0;
  for (StreamId row_type = 0; row_type < kRowTypeCount; ++row_type)
    size += buffer_count * RowBufferHeader::get_buffer_size(get_row_size(row_type));
  return boost::alignment::align_up(size, kHugePageBytes);
}

}  // namespace

RowBuffers::RowBuffers(const Layout& layout, const std::filesystem::path& path)
    : layout_(layout), spare_offset_(compute_max_buffer_bytes(layout)), size_(2 * spare_offset_) {
  if (!path.empty()) {
    create_directories(path.parent_path());
    file_ = open_file(path, O_RDWR | O_CREAT | O_TRUNC);
    check_system_call(flock(file_.get(), LOCK_EX), "flock");
  }
  const int flags = has_file() ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  void* const memory = mmap(nullptr, size_, PROT_READ | PROT_WRITE, flags, file_.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map the history's buffers");
  memory_ = static_cast<std::byte*>(memory);
  if (has_file()) guard_.emplace(std::span(memory_, size_), file_.get());
  // Each cycle appends to some 200 buffers, and huge pages shorten the page walks
  // (journal/history-encoding.md).
  if (has_file()) return;
  const std::size_t huge_size = boost::alignment::align_down(compute_periodic_bytes(), kHugePageBytes);
  for (const std::size_t offset : {std::size_t{0}, spare_offset_}) madvise(memory_ + offset, huge_size, MADV_HUGEPAGE);
}

std::size_t RowBuffers::compute_periodic_bytes() const {
  std::size_t size = 0;
  for (StreamId row_type = 0; row_type < kRowTypeCount; ++row_type) {
    size += count_periodic_streams(layout_, row_type) / kBufferLaneCount *
            RowBufferHeader::get_buffer_size(get_row_size(row_type));
  }
  return size;
}

void RowBuffers::populate_periodic_buffers(bool includes_spare_rows) const {
  if (has_file() || memory_ == nullptr) return;
  populate_pages({memory_, compute_periodic_bytes()});
  if (includes_spare_rows) populate_pages({memory_ + spare_offset_, compute_periodic_bytes()});
}

RowBuffers::~RowBuffers() {
  guard_.reset();
  if (memory_ != nullptr) munmap(memory_, size_);
}

RowBufferHeader* RowBuffers::allocate_heap_buffer(std::size_t size) {
  std::byte* const buffer = heap_buffers_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size)).get();
  return new (buffer) RowBufferHeader{kRecoveryFormatVersion};
}

RowBufferHeader* RowBuffers::allocate_buffer(StreamId row_type) {
  const std::size_t size = RowBufferHeader::get_buffer_size(get_row_size(row_type));
  if (memory_ == nullptr || (guard_ && !guard_->is_shared())) return allocate_heap_buffer(size);
  if (!has_file() && count_periodic_streams(layout_, row_type) == 0) {
    // Most pages of such a buffer stay untouched, so it lies at the far end from the huge pages.
    used_end_bytes_ += size;
    return new (memory_ + spare_offset_ - used_end_bytes_) RowBufferHeader{kRecoveryFormatVersion};
  }
  if (has_file()) {
    // A write reports a full disk as an error, whereas a store to a hole would raise SIGBUS.
    try {
      write_at(file_, used_bytes_ + sizeof(RowBufferHeader),
               std::vector(size - sizeof(RowBufferHeader), kUnusedRowByte));
      write_at(file_, used_bytes_, get_bytes(RowBufferHeader{}));
    } catch (const std::system_error&) {
      std::ignore = ftruncate(file_.get(), static_cast<off_t>(used_bytes_));
      return allocate_heap_buffer(size);
    }
  }
  const std::size_t offset = std::exchange(used_bytes_, used_bytes_ + size);
  return new (memory_ + offset) RowBufferHeader{kRecoveryFormatVersion};
}

RowBuffers::Lane RowBuffers::allocate_lane(StreamId stream) {
  const std::scoped_lock lock(mutex_);
  const std::size_t thread_index =
      thread_indices_.try_emplace(std::this_thread::get_id(), thread_indices_.size() % kMaxThreadCount).first->second;
  RowBufferHeader*& header = open_buffers_[{thread_index, stream % kRowTypeCount}];
  if (header == nullptr || header->stream_count == kBufferLaneCount) header = allocate_buffer(stream % kRowTypeCount);
  header->streams[header->stream_count] = stream;
  header->inverted_streams[header->stream_count] = ~stream;
  std::atomic_signal_fence(std::memory_order_release);
  std::byte* const rows = reinterpret_cast<std::byte*>(header + 1) + header->stream_count++ * get_row_size(stream);
  std::atomic_signal_fence(std::memory_order_release);
  if (used_bytes_ > 0)
    reinterpret_cast<RowBufferHeader*>(memory_)->initialised_size = static_cast<std::uint32_t>(used_bytes_);
  return {rows, has_file() || memory_ == nullptr ? nullptr : rows + spare_offset_, header->streams[0],
          &header->row_crc32cs[header->stream_count - 1]};
}

void RowBuffers::set_last_block(std::uint64_t checksum) {
  if (!has_file()) return;
  const std::scoped_lock lock(mutex_);
  if (used_bytes_ > 0)
    reinterpret_cast<RowBufferHeader*>(memory_)->last_block_checksum = static_cast<std::uint32_t>(checksum);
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
