#pragma once

#include <vector>

#include "network/transit_frame.h"

namespace peerex {

using FrameIndex = std::uint32_t;

/// The frames inside a LAN. Arrival lists and queues refer to them by index, so that a hop copies no frame.
class FrameTable {
 public:
  /// The result is valid until compact_frames().
  [[nodiscard]] FrameProperties& get_frame(FrameIndex index) { return frames_[index]; }
  [[nodiscard]] const FrameProperties& get_frame(FrameIndex index) const { return frames_[index]; }

  [[nodiscard]] std::span<const FrameProperties> get_frames() const { return {frames_.data(), frame_count_}; }

  /// Returns the first of `count` consecutive frames with unspecified values.
  FrameIndex allocate_frames(std::size_t count) {
    if (frame_count_ + count > frames_.size()) [[unlikely]] {
      std::vector<FrameProperties> frames(2 * (frame_count_ + count));
      std::copy_n(frames_.begin(), frame_count_, frames.begin());
      retired_frames_.push_back(std::exchange(frames_, std::move(frames)));
    }
    return std::exchange(frame_count_, frame_count_ + count);
  }

  FrameIndex add_frame(const FrameProperties& frame) {
    const FrameIndex index = allocate_frames(1);
    frames_[index] = frame;
    return index;
  }

  /// Frees the frames without a reference, and moves the others. visit_references(relocate) must call
  /// relocate(FrameIndex&) with every reference. Amortised O(1) per frame.
  void compact_frames(const auto& visit_references) {
    if (frame_count_ < 4 * surviving_frames_.size() + 128) return;
    surviving_frames_.clear();
    visit_references([&](FrameIndex& index) {
      surviving_frames_.push_back(frames_[std::exchange(index, surviving_frames_.size())]);
    });
    frame_count_ = 0;
    allocate_frames(surviving_frames_.size());
    std::ranges::copy(surviving_frames_, frames_.begin());
    retired_frames_.clear();
  }

 private:
  /// The first frame_count_ are in use.
  std::vector<FrameProperties> frames_;
  FrameIndex frame_count_ = 0;
  /// Outgrown buffers of frames_, to which results of get_frame() can still refer.
  std::vector<std::vector<FrameProperties>> retired_frames_;
  /// Those that the last compaction kept.
  std::vector<FrameProperties> surviving_frames_;
};

}  // namespace peerex
