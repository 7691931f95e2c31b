#pragma once

#include <map>
#include <mutex>
#include <set>
#include <span>

#include "operator/plant/plant_directory.h"

namespace peerex {

/// Keeps the checksums of the audit log's closed segments, so that a host finds a change of one before it passes the
/// segment on. Thread-safe.
class SegmentVerifier {
 public:
  explicit SegmentVerifier(PlantDirectory directory) : directory_(std::move(directory)) {}

  void add_segment(std::uint64_t number, std::string_view text);
  /// Call it before the segments other than `numbers` are deleted.
  void retain_segments(const std::set<std::uint64_t>& numbers);

  /// Reads one segment, and each in turn.
  void verify_next_segment();
  void verify_all_segments();
  /// Reads each of `numbers` unless an earlier call has read the same file with the same time of modification.
  void verify_changed_segments(std::span<const std::uint64_t> numbers);

  /// Describes the first damage that was found, or is empty.
  [[nodiscard]] std::string get_damage() const;

 private:
  struct Segment {
    /// Of the size and the content.
    std::pair<std::size_t, std::uint32_t> checksum;
    /// The inode and the time of modification that verify_changed_segments() has seen.
    std::array<std::int64_t, 3> identity{};
  };

  void verify_segment(std::uint64_t number);

  PlantDirectory directory_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Segment> segments_;
  std::uint64_t last_verified_number_ = 0;
  std::string damage_;
};

}  // namespace peerex
