#include "nodes/archive/retention.h"

#include <cinttypes>
#include <cstdio>

namespace peerex {

std::set<RecordKey> list_unindexed_records(const Catalog::RecordMap& records, const Layout& layout,
                                           std::span<const StoredFile> files) {
  std::set<RecordKey> keys;
  for (const StoredFile& file : files) {
    int unit_number = 0;
    int sensor_number = 0;
    RecordKey key;
    // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the widths exclude an overflow.
    if (std::sscanf(file.path.c_str(), "%*[a-z]/u%3d_s%2d_%18" SCNd64, &unit_number, &sensor_number,
                    &key.trigger_cycle) != 3)
      continue;
    key.unit = unit_number - 1;
    key.sensor_index = sensor_number - 1;
    if (is_valid(key, layout) && !records.contains(key)) keys.insert(key);
  }
  return keys;
}

std::vector<RecordKey> list_expired_records(const Catalog::RecordMap& records, const RecordKey& key,
                                            int retention_count) {
  std::vector<RecordKey> expired_keys;
  if (retention_count == 0) return expired_keys;
  OutcomeCounts newer;
  const auto oldest = records.lower_bound({key.unit, key.sensor_index, 0, kNoCycle});
  for (auto position = records.lower_bound({key.unit, key.sensor_index, 0, -kNoCycle}); position != oldest;) {
    const CatalogRecord& record = (--position)->second;
    // A record that this archive has lost is as valuable as the peer's copy, from which it will be repaired.
    const bool is_repairable = record.peer_entry && record.peer_entry->stage == RecordStage::kComplete;
    const RecordStage stage = is_repairable ? RecordStage::kComplete : record.entry.stage;
    if (is_deletable(record) && newer.expires(stage, retention_count)) expired_keys.push_back(position->first);
    if (record.has_synced_outcome()) newer.add_stage(record.entry.stage);
  }
  return expired_keys;
}

bool is_superseded(const Catalog::RecordMap& records, const RecordKey& key, RecordStage expected_stage,
                   int retention_count) {
  if (retention_count == 0) return false;
  OutcomeCounts newer;
  const auto end = records.lower_bound({key.unit, key.sensor_index, 0, -kNoCycle});
  for (auto position = records.upper_bound(key); position != end && !newer.expires(expected_stage, retention_count);
       ++position)
    newer.add_stage(get_known_stage(position->second));
  return newer.expires(expected_stage, retention_count);
}

}  // namespace peerex
