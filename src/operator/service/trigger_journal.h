#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "core/observations.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// A unit and its trigger's cycle.
using Trigger = std::pair<UnitId, Cycle>;

/// Stores each trigger that a client was told of, until an archive has an outcome of it. The nodes take tens of
/// milliseconds to store a trigger, and forget it if the plant is killed before. Thread-safe.
class TriggerJournal {
 public:
  /// Loads the triggers of earlier runs. `plant` outlives the journal.
  TriggerJournal(const PlantDirectory& directory, const PlantConfig& plant);

  /// Returns a not_archived report for each record of each stored trigger.
  [[nodiscard]] std::vector<RecordObservation> list_unarchived_records() const;
  void add_observation(const RecordObservation& observation);
  /// Adds the unit's trigger that covers an event in `cycle`. Returns false if no node has accepted one yet.
  [[nodiscard]] bool add_trigger(UnitId unit, Cycle cycle);
  /// Makes the added triggers durable, also on a full disk. Throws std::system_error.
  void write_changes();

  /// No other call may be in progress.
  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(accepted_cycles_);
    archive(slots_);
    archive.require(!slots_.empty(), "the trigger journal has no slot");
    has_changed_ |= Archive::kIsLoading;
  }

 private:
  /// Stored as bytes. One whose checksum does not match is free.
  struct Slot {
    Cycle trigger_cycle = 0;
    UnitId unit = 0;
    std::uint8_t format_version = 0;
    /// Of the unit at the trigger. Release 0.4.0 wrote 0.
    std::uint8_t sensor_count = 0;
    std::uint32_t crc32c = 0;

    bool operator==(const Slot&) const = default;
  };

  [[nodiscard]] static Slot make_slot(const Trigger& trigger, int sensor_count);
  [[nodiscard]] static bool is_used(const Slot& slot);
  [[nodiscard]] std::vector<Slot>::iterator find_slot(const Trigger& trigger);
  /// Evicts the oldest trigger only if the journal has all that UnarchivedIndex can list. Requires mutex_.
  void insert_trigger(const Trigger& trigger);

  std::filesystem::path path_;
  const PlantConfig& plant_;
  mutable std::mutex mutex_;
  /// For each unit, the cycles of its newest accepted triggers.
  std::vector<std::set<Cycle>> accepted_cycles_;
  std::vector<Slot> slots_;
  bool has_changed_ = true;
};

}  // namespace peerex
