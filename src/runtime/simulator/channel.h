#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <span>
#include <vector>

#include "core/prefetch.h"
#include "core/time.h"

namespace peerex {

/// An unbounded queue from one thread to another, with watermarks: times by which the producer says how far its items
/// are complete. Neither side blocks or executes a locked instruction, so their cache misses overlap.
template <typename Item, std::size_t WatermarkCount>
class Channel {  // NOLINT(clang-analyzer-optin.performance.Padding): the padding prevents false sharing.
 public:
  using Watermarks = std::array<TimeNs, WatermarkCount>;

  Channel(std::size_t ring_capacity, TimeNs start_ns) : ring_(std::bit_ceil(ring_capacity)), mask_(ring_.size() - 1) {
    for (std::atomic<TimeNs>& watermark : watermarks_) watermark = start_ns;
  }

  /// The result is valid until the next call.
  Item& push(const Item& item) {
    if (write_count_ == write_limit_) [[unlikely]] {
      return overflow_.emplace_back(item);
    }
    prefetch_for_write(&ring_[(write_count_ + kPrefetchDistance) & mask_]);
    return ring_[write_count_++ & mask_] = item;
  }

  /// Takes back the cache lines for the next pushes, which the consumer's hardware prefetcher tends to have read.
  void prefetch_free_slots() const {
    for (std::size_t offset = 0; offset < kPrefetchDistance; offset += kCacheLineBytes / sizeof(Item)) {
      prefetch_for_write(&ring_[(write_count_ + offset) & mask_]);
    }
  }

  /// Makes the pushed items visible, and then the watermarks. Returns false, with the watermarks unchanged, if some
  /// items do not fit until the consumer has drained the ring.
  [[nodiscard]] bool publish(const Watermarks& watermarks) {
    if (write_limit_ - write_count_ <= mask_ / 2) {
      write_limit_ = read_count_.load(std::memory_order_acquire) + ring_.size();
      auto item = overflow_.begin();
      while (item != overflow_.end() && write_count_ != write_limit_) push(*item++);
      overflow_.erase(overflow_.begin(), item);
    }
    published_count_.store(write_count_, std::memory_order_release);
    if (!overflow_.empty()) return false;
    for (std::size_t index = 0; index < WatermarkCount; ++index)
      watermarks_[index].store(watermarks[index], std::memory_order_release);
    return true;
  }

  /// For the producer: returns whether the consumer has finished with every published item.
  [[nodiscard]] bool is_drained() const {
    return read_count_.load(std::memory_order_acquire) == published_count_.load(std::memory_order_relaxed);
  }

  /// Any thread may call it. A later drain() passes every item that the result covers.
  [[nodiscard]] Watermarks get_watermarks() const {
    Watermarks watermarks;
    for (std::size_t index = 0; index < WatermarkCount; ++index)
      watermarks[index] = watermarks_[index].load(std::memory_order_acquire);
    return watermarks;
  }

  /// Lets the consumer overlap the cache misses of several channels.
  void prefetch_items() const {
    const std::size_t end = published_count_.load(std::memory_order_relaxed);
    for (std::size_t position = read_count_.load(std::memory_order_relaxed); position != end; ++position) {
      __builtin_prefetch(&ring_[position & mask_]);
    }
  }

  /// Calls consume(std::span<const Item>) with the published items, and returns whether there were any.
  template <typename Consumer>
  bool drain(Consumer consume) {
    const std::size_t end = published_count_.load(std::memory_order_acquire);
    std::size_t position = read_count_.load(std::memory_order_relaxed);
    if (position == end) return false;
    while (position != end) {
      const std::size_t count = std::min(end - position, ring_.size() - (position & mask_));
      consume(std::span<const Item>(&ring_[position & mask_], count));
      position += count;
    }
    read_count_.store(end, std::memory_order_release);
    return true;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 768 / sizeof(Item);

  std::vector<Item> ring_;
  std::size_t mask_;

  alignas(64) std::size_t write_count_ = 0;
  std::size_t write_limit_ = ring_.size();
  std::vector<Item> overflow_;

  alignas(64) std::atomic<std::size_t> published_count_ = 0;
  std::array<std::atomic<TimeNs>, WatermarkCount> watermarks_;

  alignas(64) std::atomic<std::size_t> read_count_ = 0;
};

}  // namespace peerex
