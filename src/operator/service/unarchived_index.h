#pragma once

#include <map>
#include <mutex>

#include "nodes/archive/catalog_entry.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// Stores the records that a node has reported as not_archived, and those that were erased with the archives' disks,
/// until an archive reports their outcome. Beyond kMaxRecordCount it drops those with the oldest trigger. Thread-safe.
class UnarchivedIndex {
 public:
  static constexpr std::size_t kMaxRecordCount = 65'536;

  /// Loads the records of earlier runs.
  UnarchivedIndex(const PlantDirectory& directory, const PlantConfig& plant);

  /// Returns whether it has added a record.
  bool add_observation(NodeId reporter, const RecordObservation& observation);
  /// Adds, as lost with disk_error, the records that only the lost disk of `node` had. Returns their triggers.
  [[nodiscard]] std::vector<RecordObservation> add_erased_records(NodeId node);
  /// Replaces the file if it is out of date. Throws std::system_error.
  void write_changes();

 private:
  /// A trigger cycle and a sensor of widest_layout_.
  using Record = std::pair<Cycle, NodeId>;

  /// An archive reports no record of a sensor that the plant no longer has, so this reads its index or the copy of it.
  void add_records_of_removed_sensors(const PlantDirectory& directory, NodeId archive);
  /// Returns 0 unless `node` is an archive.
  [[nodiscard]] unsigned get_archive_mask(NodeId node) const;

  std::filesystem::path path_;
  Layout layout_;
  /// Includes the sensors that only an earlier plant file had.
  Layout widest_layout_;
  int retention_count_;
  std::mutex mutex_;
  std::map<Record, RecordLossReason> unarchived_records_;
  /// The records that have had an outcome, each with the mask of the archives that hold it. A node that reaches no
  /// archive reports those too.
  std::map<Record, unsigned> settled_records_;
  bool has_changed_ = false;
};

}  // namespace peerex
