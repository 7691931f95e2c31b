#pragma once

#include <mutex>

#include "core/file.h"
#include "history/stream.h"

namespace peerex {

/// The rows that each stream has yet to write as a block. Pages that no stream reaches are never committed.
class RowBuffers {
 public:
  /// Unless `path` is empty, the buffers are a mapping of that file, which is locked while they exist.
  RowBuffers(std::size_t stream_count, const std::filesystem::path& path);
  RowBuffers(const RowBuffers&) = delete;
  RowBuffers& operator=(const RowBuffers&) = delete;
  ~RowBuffers();

  /// Returns memory for kMaxBlockRowCount rows. Thread-safe; at most one call for each stream.
  [[nodiscard]] std::byte* allocate_buffer(StreamId stream);
  /// Hides `rows`, which begin a buffer, from recovery.
  void mark_unused(std::span<std::byte> rows) const;

 private:
  [[nodiscard]] bool has_file() const { return file_.get() >= 0; }

  FileDescriptor file_;
  std::size_t size_;
  std::byte* memory_ = nullptr;
  std::mutex mutex_;
  std::size_t used_bytes_ = 0;
};

}  // namespace peerex
