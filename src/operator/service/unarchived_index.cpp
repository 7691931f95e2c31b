#include "operator/service/unarchived_index.h"

#include <bit>
#include <charconv>

#include "core/diagnostic.h"
#include "core/file.h"
#include "nodes/archive/catalog.h"

namespace peerex {
namespace {

void erase_oldest_records(auto& records) {
  while (records.size() > UnarchivedIndex::kMaxRecordCount) records.erase(records.begin());
}

void update_newest_cycle(std::map<NodeId, Cycle>& newest_cycles, NodeId sensor, Cycle cycle) {
  Cycle& newest_cycle = newest_cycles.try_emplace(sensor, cycle).first->second;
  newest_cycle = std::max(newest_cycle, cycle);
}

}  // namespace

UnarchivedIndex::UnarchivedIndex(const PlantDirectory& directory, const PlantConfig& plant)
    : path_(directory.get_unarchived_index_path()),
      settled_path_(directory.get_settled_records_path()),
      layout_(plant.layout),
      widest_layout_(get_widest_layout(layout_)),
      retention_count_(plant.recorder.retention_count) {
  try {
    stored_records_ = read_settled_records(settled_path_, widest_layout_);
  } catch (const std::system_error& error) {
    print_diagnostic("peerex: warning: {}; until it is readable or deleted, no start reports erased records\n",
                     error.what());
    // A later start can still use the file's entries.
    settled_path_.clear();
  }
  for (const CatalogEntry& entry : decode_entries(exists(path_) ? read_file(path_) : "", widest_layout_))
    unarchived_records_.emplace(get_record(entry.key), entry.reason);
  std::array<NewestCycles, kMaxArchiveCount> newest_cycles;
  NewestCycles indexed_cycles;
  for (int index = 0; index < layout_.archive_count; ++index)
    newest_cycles[index] = load_archive_index(directory, index, indexed_cycles);
  for (int index = 0; index < layout_.archive_count; ++index) {
    const NodeId archive = layout_.get_node(NodeRole::kArchive, kNoUnit, index);
    add_unindexed_records(directory.get_node_directory(layout_, archive), indexed_cycles);
  }
  for (auto [key, mask] : stored_records_) {
    const Record record = get_record(key);
    // Retention may have deleted the record after settled_path_ was written.
    bool may_have_expired = false;
    for (int index = 0; index < layout_.archive_count; ++index) {
      const NewestCycles& cycles = newest_cycles[index];
      if ((mask >> index & 1) == 0) continue;
      may_have_expired |= cycles.contains(record.second) && cycles.at(record.second) > record.first;
    }
    // The plant file may no longer have an archive that holds the record.
    mask &= ~kErasedRecordMask & ~((1U << layout_.archive_count) - 1);
    if (mask != 0) settled_records_[record] |= mask;
    if (!may_have_expired && !settled_records_.contains(record))
      has_changed_ |=
          std::exchange(unarchived_records_[record], RecordLossReason::kDiskError) != RecordLossReason::kDiskError;
  }
  erase_oldest_records(settled_records_);
  erase_oldest_records(unarchived_records_);
}

UnarchivedIndex::Record UnarchivedIndex::get_record(const RecordKey& key) const {
  return {key.trigger_cycle, get_sensor_node(widest_layout_, key)};
}

RecordKey UnarchivedIndex::get_key(const Record& record) const {
  return {.unit = widest_layout_.get_unit(record.second),
          .sensor_index = static_cast<std::uint16_t>(widest_layout_.get_role_index(record.second)),
          .trigger_cycle = record.first};
}

UnarchivedIndex::NewestCycles UnarchivedIndex::load_archive_index(const PlantDirectory& directory, int archive_index,
                                                                  NewestCycles& indexed_cycles) {
  const NodeId archive = layout_.get_node(NodeRole::kArchive, kNoUnit, archive_index);
  const std::filesystem::path path = directory.get_node_directory(layout_, archive);
  NewestCycles newest_cycles;
  for (const CatalogEntry& entry :
       decode_entries(try_read_redundant_file(path / kIndexPath).value_or(""), widest_layout_)) {
    const Record record = get_record(entry.key);
    update_newest_cycle(indexed_cycles, record.second, record.first);
    if (entry.stage == RecordStage::kTriggered && is_valid(entry.key, layout_)) continue;
    settled_records_[record] |= get_archive_mask(archive);
    update_newest_cycle(newest_cycles, record.second, record.first);
  }
  return newest_cycles;
}

void UnarchivedIndex::add_unindexed_records(const std::filesystem::path& archive_directory,
                                            const NewestCycles& indexed_cycles) {
  std::map<std::string, NodeId> sensors_by_prefix;
  for (int node = 0; node < widest_layout_.get_node_count(); ++node) {
    if (widest_layout_.get_role(node) != NodeRole::kSensor) continue;
    const std::string path = get_record_path(widest_layout_, node, 0);
    sensors_by_prefix.emplace(path.substr(0, path.size() - 1), node);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator file(archive_directory / "records", error); file != end(file);
       file.increment(error)) {
    const std::string path = "records/" + file->path().filename().string();
    const auto position = sensors_by_prefix.find(path.substr(0, path.rfind('_') + 1));
    if (position == sensors_by_prefix.end()) continue;
    const auto& [prefix, sensor] = *position;
    Cycle cycle = kNoCycle;
    std::from_chars(path.data() + prefix.size(), path.data() + path.size(), cycle);
    if (!is_valid_counter(cycle) || (indexed_cycles.contains(sensor) && cycle <= indexed_cycles.at(sensor))) continue;
    if (path == get_record_path(widest_layout_, sensor, cycle) + ".cfg")
      has_changed_ |= unarchived_records_.emplace(Record(cycle, sensor), RecordLossReason::kDiskError).second;
  }
}

const std::vector<SettledRecord>& UnarchivedIndex::list_retained_records() {
  if (retained_records_) return *retained_records_;
  std::vector<SettledRecord>& records = retained_records_.emplace();
  std::map<NodeId, int> newer_counts;
  for (auto position = settled_records_.end(); position != settled_records_.begin();) {
    const auto& [record, mask] = *--position;
    const bool may_have_expired = retention_count_ > 0 && newer_counts[record.second]++ >= retention_count_;
    if (mask != 0 && !may_have_expired) records.push_back({get_key(record), mask});
  }
  return records;
}

unsigned UnarchivedIndex::get_archive_mask(NodeId node) const {
  return layout_.get_role(node) == NodeRole::kArchive ? 1U << layout_.get_role_index(node) : 0;
}

void UnarchivedIndex::add_observation(NodeId reporter, const RecordObservation& observation) {
  if (observation.stage == RecordStage::kTriggered) return;
  const std::pair record(observation.trigger_cycle,
                         widest_layout_.get_node(NodeRole::kSensor, layout_.get_unit(observation.sensor),
                                                 layout_.get_role_index(observation.sensor)));
  const std::scoped_lock lock(mutex_);
  if (observation.reason != RecordLossReason::kNotArchived) {
    // A booting archive repeats all its outcomes, including those that erase_oldest_records() would drop at once.
    if (settled_records_.size() < kMaxRecordCount || record >= settled_records_.begin()->first) {
      unsigned& mask = settled_records_[record];
      mask = observation.reason == RecordLossReason::kSuperseded ? mask & ~get_archive_mask(reporter)
                                                                 : mask | get_archive_mask(reporter);
      retained_records_.reset();
    }
    has_changed_ |= unarchived_records_.erase(record) != 0;
  } else if (!settled_records_.contains(record)) {
    has_changed_ |= unarchived_records_.emplace(record, observation.reason).second;
  }
  erase_oldest_records(unarchived_records_);
  erase_oldest_records(settled_records_);
}

bool UnarchivedIndex::add_erased_records(NodeId node) {
  const unsigned lost_mask = get_archive_mask(node);
  if (lost_mask == 0) return false;
  bool has_added = false;
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, mask] : list_retained_records()) {
    if (mask != lost_mask) continue;
    unarchived_records_[get_record(key)] = RecordLossReason::kDiskError;
    has_changed_ = has_added = true;
  }
  for (auto& [record, mask] : settled_records_) mask &= ~lost_mask;
  retained_records_.reset();
  erase_oldest_records(unarchived_records_);
  return has_added;
}

void UnarchivedIndex::write_changes() {
  const std::scoped_lock lock(mutex_);
  if (has_changed_) {
    std::string content;
    for (const auto& [record, reason] : unarchived_records_) {
      const CatalogEntry entry = seal_entry({.stage = RecordStage::kLost, .reason = reason, .key = get_key(record)});
      content.append(reinterpret_cast<const char*>(&entry), sizeof entry);
    }
    replace_file_durably(path_, content);
    has_changed_ = false;
  }
  if (settled_path_.empty()) return;
  // An erased record leaves this file only after it has entered the other.
  if (const std::vector<SettledRecord>& records = list_retained_records(); records != stored_records_) {
    write_settled_records(settled_path_, records);
    stored_records_ = records;
  }
}

}  // namespace peerex
