#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "nodes/gateway/best_effort_writer.h"

namespace peerex {

/// The highest setpoint version that a gateway knows of each unit, and its durable copy.
///
/// Only the SteadyClock orders a new version and one that the quorum lacks, unless the gateway knows the latter. A boot
/// of the whole plant can set that clock wrongly, so the knowledge must outlast a restart. No request waits for the
/// file.
class VersionStore {
 public:
  /// Loads the slots that are intact and belong to this plant.
  explicit VersionStore(const BootContext& context);

  [[nodiscard]] std::uint64_t get_version(UnitId unit) const { return slots_[unit].version; }
  [[nodiscard]] std::uint64_t get_highest_version() const;
  /// Returns the version with this hash_version(), if it is 0, a unit's, or one of the last that have been replaced.
  [[nodiscard]] std::optional<std::uint64_t> find_version(std::uint32_t hash) const;
  /// Ignores a lower `version`.
  void raise_version(UnitId unit, std::uint64_t version);
  /// Call it once in each step, after BestEffortWriter::handle_completions().
  void update_sync_state(const BestEffortWriter& writer);
  /// Submits a write if the file lacks a version. Requires writer.is_ready().
  void write_changes(BestEffortWriter& writer);

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(slots_);
    archive(replaced_versions_, is_changed_, is_write_pending_);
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

  std::int64_t plant_identifier_;
  /// Indexed by UnitId.
  std::vector<Slot> slots_;
  /// The oldest is first.
  std::deque<std::uint64_t> replaced_versions_;
  bool is_changed_ = false;
  bool is_write_pending_ = false;
};

}  // namespace peerex
