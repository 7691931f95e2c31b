#pragma once

#include "nodes/archive/catalog.h"

// recorder.retention_count. With 0, nothing ever expires. Otherwise a record expires once its sensor has that many
// newer complete records, and a lost one also once its sensor has that many newer outcomes.

namespace peerex {

/// Returns the idle records of `key`'s sensor that have expired. Only this archive's synced outcomes count.
[[nodiscard]] std::vector<RecordKey> list_expired_records(const Catalog::RecordMap& records, const RecordKey& key,
                                                          int retention_count);

/// Returns whether a record that ends in `expected_stage` would expire at once, so that fetching it is pointless.
/// The other archive's outcomes count too.
[[nodiscard]] bool is_superseded(const Catalog::RecordMap& records, const RecordKey& key, RecordStage expected_stage,
                                 int retention_count);

}  // namespace peerex
