#pragma once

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
    if (free_buffers_.empty()) return {allocate_rows(), {this}};
    Buffer buffer(free_buffers_.back(), {this});
    free_buffers_.pop_back();
    return buffer;
  }

 private:
  [[nodiscard]] ComtradeRow* allocate_rows() {
    if (void* const memory = storage_.allocate_buffer(buffer_row_count_ * sizeof(ComtradeRow))) {
      return static_cast<ComtradeRow*>(memory);
    }
    return heap_buffers_.emplace_back(std::make_unique_for_overwrite<ComtradeRow[]>(buffer_row_count_)).get();
  }

  StorageQueue& storage_;
  std::size_t buffer_row_count_;
  std::vector<ComtradeRow*> free_buffers_;
  std::vector<std::unique_ptr<ComtradeRow[]>> heap_buffers_;
};

using RowBuffer = RowBufferPool::Buffer;

}  // namespace peerex
