#pragma once

#include <algorithm>
#include <memory>

#include "nodes/records/record.h"

namespace peerex {

/// The newest samples of a converter, addressed by sample index. Skipped samples read as kMissingSample.
class SampleRing {
 public:
  explicit SampleRing(std::size_t capacity)
      : samples_(std::make_unique_for_overwrite<WaveformSample[]>(capacity)),
        capacity_(static_cast<std::int64_t>(capacity)) {}

  /// samples[0] has the index `first_index`. Ignores samples below get_end_index().
  void append_samples(std::int64_t first_index, std::span<const WaveformSample> samples) {
    if (first_index != end_index_) [[unlikely]] {
      if (first_index - end_index_ >= capacity_) first_index_ = end_index_ = first_index;
      while (end_index_ < first_index) push_samples({&kMissingSample, 1});
      samples = samples.subspan(std::min(end_index_ - first_index, std::ssize(samples)));
    }
    push_samples(samples);
    // The next block goes to memory that left every cache long ago; see journal/record-cost.md.
    for (std::int64_t offset = 0; offset < 16; offset += 4) {
      __builtin_prefetch(samples_.get() + std::min(write_offset_ + offset, capacity_), 1, 1);
    }
  }

  [[nodiscard]] std::int64_t get_first_index() const { return std::max(first_index_, end_index_ - capacity_); }
  [[nodiscard]] std::int64_t get_end_index() const { return end_index_; }

  /// Calls handle(first_index, samples) for the ring's content, oldest first, in two contiguous parts.
  template <typename Handler>
  void for_each_part(Handler handle) const {
    const std::int64_t count = end_index_ - get_first_index();
    const std::int64_t newer_count = std::min(count, write_offset_);
    const std::span<const WaveformSample> storage(samples_.get(), capacity_);
    handle(end_index_ - count, storage.last(count - newer_count));
    handle(end_index_ - newer_count, storage.first(write_offset_).last(newer_count));
  }

 private:
  void push_samples(std::span<const WaveformSample> samples) {
    end_index_ += std::ssize(samples);
    while (!samples.empty()) {
      const std::int64_t count = std::min(std::ssize(samples), capacity_ - write_offset_);
      std::copy_n(samples.data(), count, samples_.get() + write_offset_);
      write_offset_ = write_offset_ + count == capacity_ ? 0 : write_offset_ + count;
      samples = samples.subspan(count);
    }
  }

  std::unique_ptr<WaveformSample[]> samples_;
  std::int64_t capacity_;
  std::int64_t write_offset_ = 0;
  std::int64_t first_index_ = kNoCycle;
  std::int64_t end_index_ = kNoCycle;
};

}  // namespace peerex
