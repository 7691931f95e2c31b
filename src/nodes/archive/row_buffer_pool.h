#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "nodes/interface/storage.h"
#include "nodes/records/comtrade.h"

namespace peerex {

/// Equal buffers of rows in the storage queue's buffer memory, so that the disk writes them without a copy. A station
/// whose receive windows exceed that memory gets the remainder from the heap.
class RowBufferPool {
 public:
  struct Releaser {
    RowBufferPool* pool;
    void operator()(ComtradeRow* rows) const { pool->free_buffers_.push_back(rows); }
  };
  using Buffer = std::unique_ptr<ComtradeRow[], Releaser>;

  RowBufferPool(StorageQueue& storage, std::size_t buffer_row_count)
      : storage_(storage), buffer_row_count_(buffer_row_count) {}
  RowBufferPool(RowBufferPool&&) = delete;

  /// The pool outlives the result, whose content is unspecified.
  [[nodiscard]] Buffer acquire_buffer() {
    if (free_buffers_.empty()) return {buffers_.emplace_back(allocate_rows()), {this}};
    Buffer buffer(free_buffers_.back(), {this});
    free_buffers_.pop_back();
    return buffer;
  }

  /// Restores which buffer is used next, because only a write from buffer memory takes no space in the storage queue.
  /// Loading requires an unused pool.
  template <typename Archive>
  void serialize(Archive& archive) {
    const std::size_t buffer_count = archive.transfer_count(buffers_.size(), kMaxLoadedBufferCount);
    if constexpr (Archive::kIsLoading) {
      while (buffers_.size() < buffer_count) buffers_.push_back(allocate_rows());
      is_claimed_.resize(buffer_count);
    }
    free_buffers_.resize(archive.transfer_count(free_buffers_.size(), buffer_count));
    for (ComtradeRow*& rows : free_buffers_) rows = transfer_index(archive, rows);
  }

  /// Transfers which buffer `buffer` owns, if any, without its rows. Call it after serialize().
  template <typename Archive>
  void transfer_owner(Archive& archive, Buffer& buffer) {
    bool has_rows = buffer != nullptr;
    archive(has_rows);
    if (!has_rows) return;
    ComtradeRow* const rows = transfer_index(archive, buffer.get());
    if constexpr (Archive::kIsLoading) buffer = Buffer(rows, {this});
  }

 private:
  /// Exceeds the receive windows of the largest station and the writes in a full storage queue together.
  static constexpr std::size_t kMaxLoadedBufferCount = 32'768;

  template <typename Archive>
  [[nodiscard]] ComtradeRow* transfer_index(Archive& archive, ComtradeRow* rows) {
    std::size_t index = Archive::kIsLoading ? 0 : std::ranges::find(buffers_, rows) - buffers_.begin();
    archive(index);
    if constexpr (Archive::kIsLoading) {
      archive.require(index < is_claimed_.size() && !is_claimed_[index], "a row buffer is missing or has two owners");
      is_claimed_[index] = true;
    }
    return buffers_[index];
  }

  [[nodiscard]] ComtradeRow* allocate_rows() {
    if (void* const memory = storage_.allocate_buffer(buffer_row_count_ * sizeof(ComtradeRow))) {
      return static_cast<ComtradeRow*>(memory);
    }
    return heap_buffers_.emplace_back(std::make_unique_for_overwrite<ComtradeRow[]>(buffer_row_count_)).get();
  }

  StorageQueue& storage_;
  std::size_t buffer_row_count_;
  /// In the order of their allocation.
  std::vector<ComtradeRow*> buffers_;
  std::vector<ComtradeRow*> free_buffers_;
  /// For each of the loaded buffers_, whether it is free or a Buffer has been loaded for it.
  std::vector<bool> is_claimed_;
  std::vector<std::unique_ptr<ComtradeRow[]>> heap_buffers_;
};

using RowBuffer = RowBufferPool::Buffer;

}  // namespace peerex
