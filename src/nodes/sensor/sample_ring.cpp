#include "nodes/sensor/sample_ring.h"

namespace peerex {

SampleRing::SampleRing(std::size_t capacity)
    : capacity_(static_cast<std::int64_t>(capacity)), blocks_(get_max_block_count(capacity)) {
  pool_->add_blocks(blocks_.capacity());
}

void SampleRing::append_across_blocks(std::int64_t first_index, std::span<const WaveformSample> samples) {
  if (first_index - end_index_ >= capacity_) {
    first_index_ = end_index_ = first_index;
    free_samples_ = {};
    blocks_.clear();
  }
  while (end_index_ < first_index) push_samples({&kMissingSample, 1});
  push_samples(samples.subspan(std::min(end_index_ - first_index, std::ssize(samples))));
}

void SampleRing::push_samples(std::span<const WaveformSample> samples) {
  while (!samples.empty()) {
    if (free_samples_.empty()) {
      if (blocks_.full()) blocks_.pop_front();
      blocks_.push_back(pool_->acquire_block());
      free_samples_ = blocks_.back()->get_samples(end_index_, end_index_ + kBlockSampleCount);
    }
    const std::size_t count = std::min(samples.size(), free_samples_.size());
    write_to_block(samples.first(count));
    samples = samples.subspan(count);
  }
}

}  // namespace peerex
