#include "operator/service/unarchived_index.h"

#include "core/file.h"

namespace peerex {

UnarchivedIndex::UnarchivedIndex(const PlantDirectory& directory, const Layout& layout)
    : path_(directory.get_unarchived_index_path()), layout_(layout) {
  if (!exists(path_)) return;
  for (const CatalogEntry& entry : decode_entries(read_file(path_), layout))
    unarchived_records_.emplace(entry.key.trigger_cycle, get_sensor_node(layout, entry.key));
}

void UnarchivedIndex::add_observation(const RecordObservation& observation) {
  if (observation.stage == RecordStage::kTriggered) return;
  const std::pair record(observation.trigger_cycle, observation.sensor);
  const std::scoped_lock lock(mutex_);
  if (observation.reason != RecordLossReason::kNotArchived) {
    settled_records_.insert(record);
    has_changed_ |= unarchived_records_.erase(record) != 0;
  } else if (!settled_records_.contains(record)) {
    has_changed_ |= unarchived_records_.insert(record).second;
  }
  for (RecordSet* const records : {&unarchived_records_, &settled_records_}) {
    if (records->size() > kMaxRecordCount) records->erase(records->begin());
  }
}

void UnarchivedIndex::write_changes() {
  const std::scoped_lock lock(mutex_);
  if (!has_changed_) return;
  std::string content;
  for (const auto& [trigger_cycle, sensor] : unarchived_records_) {
    const RecordKey key{.unit = layout_.get_unit(sensor),
                        .sensor_index = static_cast<std::uint16_t>(layout_.get_role_index(sensor)),
                        .trigger_cycle = trigger_cycle};
    const CatalogEntry entry =
        seal_entry({.stage = RecordStage::kLost, .reason = RecordLossReason::kNotArchived, .key = key});
    content.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  replace_file_durably(path_, content);
  has_changed_ = false;
}

}  // namespace peerex
