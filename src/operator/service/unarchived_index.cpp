#include "operator/service/unarchived_index.h"

#include "core/file.h"
#include "nodes/archive/catalog.h"

namespace peerex {

UnarchivedIndex::UnarchivedIndex(const PlantDirectory& directory, const PlantConfig& plant)
    : path_(directory.get_unarchived_index_path()),
      layout_(plant.layout),
      widest_layout_(get_widest_layout(layout_)),
      retention_count_(plant.recorder.retention_count) {
  for (int index = 0; index < layout_.archive_count; ++index)
    add_records_of_removed_sensors(directory, layout_.get_node(NodeRole::kArchive, kNoUnit, index));
  if (!exists(path_)) return;
  for (const CatalogEntry& entry : decode_entries(read_file(path_), widest_layout_))
    unarchived_records_.emplace(Record(entry.key.trigger_cycle, get_sensor_node(widest_layout_, entry.key)),
                                entry.reason);
}

void UnarchivedIndex::add_records_of_removed_sensors(const PlantDirectory& directory, NodeId archive) {
  const std::optional<std::string> content = try_read_file(directory.get_node_directory(layout_, archive) / kIndexPath);
  for (const CatalogEntry& entry : decode_entries(content.value_or(""), widest_layout_)) {
    if (is_valid(entry.key, layout_)) continue;
    settled_records_[{entry.key.trigger_cycle, get_sensor_node(widest_layout_, entry.key)}] |=
        get_archive_mask(archive);
    if (settled_records_.size() > kMaxRecordCount) settled_records_.erase(settled_records_.begin());
  }
}

unsigned UnarchivedIndex::get_archive_mask(NodeId node) const {
  return layout_.get_role(node) == NodeRole::kArchive ? 1U << layout_.get_role_index(node) : 0;
}

bool UnarchivedIndex::add_observation(NodeId reporter, const RecordObservation& observation) {
  if (observation.stage == RecordStage::kTriggered) return false;
  const std::pair record(observation.trigger_cycle,
                         widest_layout_.get_node(NodeRole::kSensor, layout_.get_unit(observation.sensor),
                                                 layout_.get_role_index(observation.sensor)));
  bool is_added = false;
  const std::scoped_lock lock(mutex_);
  if (observation.reason != RecordLossReason::kNotArchived) {
    unsigned& mask = settled_records_[record];
    mask = observation.reason == RecordLossReason::kSuperseded ? mask & ~get_archive_mask(reporter)
                                                               : mask | get_archive_mask(reporter);
    has_changed_ |= unarchived_records_.erase(record) != 0;
  } else if (!settled_records_.contains(record)) {
    is_added = unarchived_records_.emplace(record, observation.reason).second;
    has_changed_ |= is_added;
  }
  if (unarchived_records_.size() > kMaxRecordCount) unarchived_records_.erase(unarchived_records_.begin());
  if (settled_records_.size() > kMaxRecordCount) settled_records_.erase(settled_records_.begin());
  return is_added;
}

std::vector<RecordObservation> UnarchivedIndex::add_erased_records(NodeId node) {
  const unsigned lost_mask = get_archive_mask(node);
  std::vector<RecordObservation> triggers;
  if (lost_mask == 0) return triggers;
  const std::scoped_lock lock(mutex_);
  std::map<NodeId, int> newer_counts;
  for (auto position = settled_records_.end(); position != settled_records_.begin();) {
    auto& [record, mask] = *--position;
    const bool may_have_expired = retention_count_ > 0 && newer_counts[record.second]++ >= retention_count_;
    if (std::exchange(mask, mask & ~lost_mask) != lost_mask || may_have_expired) continue;
    unarchived_records_[record] = RecordLossReason::kDiskError;
    triggers.push_back({.trigger_cycle = record.first, .unit = widest_layout_.get_unit(record.second)});
    has_changed_ = true;
  }
  while (unarchived_records_.size() > kMaxRecordCount) unarchived_records_.erase(unarchived_records_.begin());
  return triggers;
}

void UnarchivedIndex::write_changes() {
  const std::scoped_lock lock(mutex_);
  if (!has_changed_) return;
  std::string content;
  for (const auto& [record, reason] : unarchived_records_) {
    const auto [trigger_cycle, sensor] = record;
    const RecordKey key{.unit = widest_layout_.get_unit(sensor),
                        .sensor_index = static_cast<std::uint16_t>(widest_layout_.get_role_index(sensor)),
                        .trigger_cycle = trigger_cycle};
    const CatalogEntry entry = seal_entry({.stage = RecordStage::kLost, .reason = reason, .key = key});
    content.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  }
  replace_file_durably(path_, content);
  has_changed_ = false;
}

}  // namespace peerex
