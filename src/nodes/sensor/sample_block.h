#pragma once

#include <boost/intrusive_ptr.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "nodes/records/record.h"

namespace peerex {

/// Block n holds the samples from index n * kBlockSampleCount.
inline constexpr std::int64_t kBlockSampleCount = 2048;

[[nodiscard]] constexpr std::int64_t get_block_number(std::int64_t sample_index) {
  return floor_div(sample_index, kBlockSampleCount);
}

/// Returns the index of the first sample of the block that holds `sample_index`.
[[nodiscard]] constexpr std::int64_t get_block_start(std::int64_t sample_index) {
  return get_block_number(sample_index) * kBlockSampleCount;
}

/// Returns the most blocks that `sample_count` consecutive samples can span.
[[nodiscard]] constexpr std::size_t get_max_block_count(std::size_t sample_count) {
  return sample_count / kBlockSampleCount + 2;
}

/// A sensor's sample memory. The ring and the captures share its blocks, so a sample is stored once.
class SampleBlockPool {
 public:
  class Block {
   public:
    Block(SampleBlockPool& pool, WaveformSample* samples) : pool_(&pool), samples_(samples) {}

    /// Returns the samples from `first_index` to `end_index` or the end of the block, whichever comes first.
    [[nodiscard]] std::span<WaveformSample> get_samples(std::int64_t first_index, std::int64_t end_index) const {
      const std::int64_t offset = floor_mod(first_index, kBlockSampleCount);
      return {samples_ + offset, samples_ + std::min(offset + (end_index - first_index), kBlockSampleCount)};
    }

   private:
    friend void intrusive_ptr_add_ref(Block* block) { ++block->reference_count_; }
    friend void intrusive_ptr_release(Block* block) {
      if (--block->reference_count_ == 0) block->return_to_pool();
    }
    void return_to_pool() { pool_->free_blocks_.push_back(this); }

    SampleBlockPool* pool_;
    WaveformSample* samples_;
    int reference_count_ = 0;
  };

  SampleBlockPool() = default;
  SampleBlockPool(SampleBlockPool&&) = delete;

  /// The samples are not initialised, so a block uses no memory until it is first written.
  void add_blocks(std::size_t block_count) {
    const auto& samples =
        allocations_.emplace_back(std::make_unique_for_overwrite<WaveformSample[]>(block_count * kBlockSampleCount));
    free_blocks_.reserve(blocks_.size() + block_count);
    for (std::size_t index = block_count; index-- > 0;) {
      free_blocks_.push_back(&blocks_.emplace_back(*this, samples.get() + index * kBlockSampleCount));
    }
  }

  /// Returns the most recently freed block, with any content. Requires a free one. The pool outlives the result.
  [[nodiscard]] boost::intrusive_ptr<Block> acquire_block() {
    Block* const block = free_blocks_.back();
    free_blocks_.pop_back();
    return block;
  }

 private:
  std::vector<std::unique_ptr<WaveformSample[]>> allocations_;
  std::deque<Block> blocks_;
  std::vector<Block*> free_blocks_;
};

using SampleBlockPointer = boost::intrusive_ptr<SampleBlockPool::Block>;

}  // namespace peerex
