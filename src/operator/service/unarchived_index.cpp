#include "operator/service/unarchived_index.h"

#include "core/file.h"

namespace peerex {

UnarchivedIndex::UnarchivedIndex(const PlantDirectory& directory, const Layout& layout)
    : path_(directory.get_unarchived_index_path()), layout_(layout), widest_layout_(get_widest_layout(layout)) {
  if (!exists(path_)) return;
  for (const CatalogEntry& entry : decode_entries(read_file(path_), widest_layout_))
    unarchived_records_.emplace(entry.key.trigger_cycle, get_sensor_node(widest_layout_, entry.key));
}

bool UnarchivedIndex::add_observation(const RecordObservation& observation) {
  if (observation.stage == RecordStage::kTriggered) return false;
  const std::pair record(observation.trigger_cycle,
                         widest_layout_.get_node(NodeRole::kSensor, layout_.get_unit(observation.sensor),
                                                 layout_.get_role_index(observation.sensor)));
  bool is_added = false;
  const std::scoped_lock lock(mutex_);
  if (observation.reason != RecordLossReason::kNotArchived) {
    settled_records_.insert(record);
    has_changed_ |= unarchived_records_.erase(record) != 0;
  } else if (!settled_records_.contains(record)) {
    is_added = unarchived_records_.insert(record).second;
    has_changed_ |= is_added;
  }
  for (RecordSet* const records : {&unarchived_records_, &settled_records_}) {
    if (records->size() > kMaxRecordCount) records->erase(records->begin());
  }
  return is_added;
}

void UnarchivedIndex::write_changes() {
  const std::scoped_lock lock(mutex_);
  if (!has_changed_) return;
  std::string content;
  for (const auto& [trigger_cycle, sensor] : unarchived_records_) {
    const RecordKey key{.unit = widest_layout_.get_unit(sensor),
                        .sensor_index = static_cast<std::uint16_t>(widest_layout_.get_role_index(sensor)),
                        .trigger_cycle = trigger_cycle};
    const CatalogEntry entry =
        seal_entry({.stage = RecordStage::kLost, .reason = RecordLossReason::kNotArchived, .key = key});
    content.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  replace_file_durably(path_, content);
  has_changed_ = false;
}

}  // namespace peerex
