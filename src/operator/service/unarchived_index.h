#pragma once

#include <mutex>
#include <set>

#include "nodes/archive/catalog_entry.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// Stores the records that a node has reported as not_archived, which no node's disk holds, until an archive reports
/// their outcome. Beyond kMaxRecordCount it drops those with the oldest trigger. Thread-safe.
class UnarchivedIndex {
 public:
  static constexpr std::size_t kMaxRecordCount = 65'536;

  /// Loads the records of earlier runs.
  UnarchivedIndex(const PlantDirectory& directory, const Layout& layout);

  /// Returns whether it has added a record.
  bool add_observation(const RecordObservation& observation);
  /// Replaces the file if it is out of date. Throws std::system_error.
  void write_changes();

 private:
  /// Pairs of a trigger cycle and a sensor of widest_layout_.
  using RecordSet = std::set<std::pair<Cycle, NodeId>>;

  std::filesystem::path path_;
  Layout layout_;
  /// Includes the sensors that only an earlier plant file had.
  Layout widest_layout_;
  std::mutex mutex_;
  RecordSet unarchived_records_;
  /// A node that reaches no archive also reports records that already have an outcome.
  RecordSet settled_records_;
  bool has_changed_ = false;
};

}  // namespace peerex
