#include "nodes/archive/retention.h"

namespace peerex {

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
    const bool has_unreported_outcome = record.entry.stage != RecordStage::kTriggered && !record.has_synced_outcome();
    if (!record.is_busy && !has_unreported_outcome && newer.expires(stage, retention_count))
      expired_keys.push_back(position->first);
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
