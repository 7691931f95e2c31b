#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "core/file.h"
#include "history/mapping_guard.h"
#include "history/recovery.h"

namespace peerex {

/// The rows that each stream has yet to write as a block. Pages that no stream reaches are never committed.
class RowBuffers {
 public:
  /// Unless `path` is empty, the buffers are a mapping of that file, which is locked while they exist.
  RowBuffers(const Layout& layout, const std::filesystem::path& path);
  /// The buffers are on the heap, whose pages the next run can reuse, and have no spare rows.
  RowBuffers() = default;
  RowBuffers(const RowBuffers&) = delete;
  RowBuffers& operator=(const RowBuffers&) = delete;
  ~RowBuffers();

  struct Lane {
    /// Memory for kMaxBlockRowCount rows, each kBufferLaneCount rows after the preceding one.
    std::byte* rows;
    /// As much again, or nullptr if the buffers are in a file or on the heap.
    std::byte* spare_rows;
    /// The stream in the first lane of the same buffer.
    StreamId first_stream;
    /// Its element of RowBufferHeader::row_crc32cs.
    std::uint32_t* crc32c;
  };

  /// Thread-safe; at most one call for each stream. Up to 64 threads get buffers of their own.
  [[nodiscard]] Lane allocate_lane(StreamId stream);
  /// See HistoryWriter::populate_buffers().
  void populate_periodic_buffers(bool includes_spare_rows) const;
  /// Thread-safe. Lets recovery detect the loss of the newest segment.
  void set_last_block(std::uint64_t checksum);
  /// Hides the rows that begin a lane from recovery.
  void mark_unused(std::span<std::byte> lane, std::size_t row_size) const;
  [[nodiscard]] bool has_file() const { return file_.get() >= 0; }

 private:
  [[nodiscard]] std::size_t compute_periodic_bytes() const;
  [[nodiscard]] RowBufferHeader* allocate_buffer(StreamId row_type);
  [[nodiscard]] RowBufferHeader* allocate_heap_buffer(std::size_t size);

  Layout layout_;
  FileDescriptor file_;
  /// The spare rows lie apart, so that their huge pages stay untouched in a run without a flush thread.
  std::size_t spare_offset_ = 0;
  std::size_t size_ = 0;
  std::byte* memory_ = nullptr;
  std::optional<MappingGuard> guard_;
  std::mutex mutex_;
  /// From the start of the memory, and from spare_offset_ downwards.
  std::size_t used_bytes_ = 0;
  std::size_t used_end_bytes_ = 0;
  /// With a file, the buffers for which the disk had no space. A kill loses their rows.
  std::vector<std::unique_ptr<std::byte[]>> heap_buffers_;
  std::map<std::thread::id, std::size_t> thread_indices_;
  /// The newest buffer of each thread index and row type.
  std::map<std::pair<std::size_t, std::size_t>, RowBufferHeader*> open_buffers_;
};

/// Returns the rows in `lane` back to back. The result is valid until the thread's next call.
[[nodiscard]] ByteView gather_rows(ByteView lane, std::size_t row_size);

}  // namespace peerex
