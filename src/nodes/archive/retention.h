#pragma once

#include "nodes/archive/catalog.h"

// recorder.retention_count. With 0, nothing ever expires. Otherwise a record expires once its sensor has that many
// newer complete records, and a lost one also once its sensor has that many newer outcomes.

namespace peerex {

/// Counts the records of one sensor that are newer than some record.
struct OutcomeCounts {
  int complete_count = 0;
  int outcome_count = 0;

  void add_stage(RecordStage stage) {
    complete_count += stage == RecordStage::kComplete ? 1 : 0;
    outcome_count += stage != RecordStage::kTriggered ? 1 : 0;
  }
  [[nodiscard]] bool expires(RecordStage stage, int retention_count) const {
    return (stage == RecordStage::kLost ? outcome_count : complete_count) >= retention_count;
  }
};

/// Returns whether no job uses the record's files, and its outcome, if any, can have been reported.
[[nodiscard]] inline bool is_deletable(const CatalogRecord& record) {
  return !record.is_busy && (record.entry.stage == RecordStage::kTriggered || record.has_synced_outcome());
}

/// Returns the keys of those `files` of a present sensor's records that have no element in `records`.
[[nodiscard]] std::set<RecordKey> list_unindexed_records(const Catalog::RecordMap& records, const Layout& layout,
                                                         std::span<const StoredFile> files);

/// Returns the idle records of `key`'s sensor that have expired. Only this archive's synced outcomes count.
[[nodiscard]] std::vector<RecordKey> list_expired_records(const Catalog::RecordMap& records, const RecordKey& key,
                                                          int retention_count);

/// Returns whether a record that ends in `expected_stage` would expire at once, so that fetching it is pointless.
/// The other archive's outcomes count too.
[[nodiscard]] bool is_superseded(const Catalog::RecordMap& records, const RecordKey& key, RecordStage expected_stage,
                                 int retention_count);

}  // namespace peerex
