#pragma once

#include <vector>

#include "nodes/interface/node.h"

namespace peerex {

/// The highest setpoint version that a gateway knows of each unit, and its durable copy.
///
/// Only plant time orders a new version and one that the quorum lacks, unless the gateway knows the latter. After a
/// clock error that order is wrong, so the knowledge must outlast a restart. No request waits for the file.
class VersionStore {
 public:
  /// Loads the slots that are intact and belong to this plant.
  explicit VersionStore(const BootContext& context);

  [[nodiscard]] std::uint64_t get_version(UnitId unit) const { return slots_[unit].version; }
  /// Ignores a lower `version`.
  void raise_version(UnitId unit, std::uint64_t version);
  /// Call it once in each step, after the changes. `now` counts cycles and never decreases.
  void write_changes(std::span<const StorageCompletion> completions, std::int64_t now);
  /// Returns whether the last write that ended has failed, or the pending one is overdue.
  [[nodiscard]] bool has_disk_error() const { return has_disk_error_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(slots_, is_changed_, has_submitted_write_, has_disk_error_, next_write_time_, last_write_time_);
  }

 private:
  static constexpr std::uint32_t kFormatVersion = 1;

  struct Slot {
    std::uint64_t version = 0;
    std::int64_t plant_identifier = 0;
    std::uint64_t unit = 0;
    std::uint32_t format_version = kFormatVersion;
    /// CRC32C of the bytes before it.
    std::uint32_t checksum = 0;

    [[nodiscard]] std::uint32_t compute_checksum() const;
  };
  static_assert(sizeof(Slot) == 32, "a slot must lie within one sector");

  StorageQueue& storage_;
  std::int64_t plant_identifier_;
  std::int64_t write_timeout_cycles_;
  /// Indexed by UnitId.
  std::vector<Slot> slots_;
  bool is_changed_ = false;
  bool has_submitted_write_ = false;
  bool has_disk_error_ = false;
  /// The first value of `now` at which a write may be submitted; kNever while one is pending.
  std::int64_t next_write_time_ = 0;
  std::int64_t last_write_time_ = 0;
};

}  // namespace peerex
