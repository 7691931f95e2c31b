#include "operator/service/unarchived_index.h"

#include <bit>
#include <charconv>

#include "core/file.h"
#include "history/unavailable_files.h"
#include "nodes/archive/catalog.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxUnreplicatedTriggerCount = 1024;

void erase_oldest_records(auto& records) {
  while (records.size() > UnarchivedIndex::kMaxRecordCount) records.erase(records.begin());
}

void update_newest_cycle(std::map<NodeId, Cycle>& newest_cycles, NodeId sensor, Cycle cycle) {
  Cycle& newest_cycle = newest_cycles.try_emplace(sensor, cycle).first->second;
  newest_cycle = std::max(newest_cycle, cycle);
}

}  // namespace

UnarchivedIndex::UnarchivedIndex(const PlantDirectory& directory, const PlantConfig& plant,
                                 const std::function<void()>& copy_indices)
    : path_(directory.get_unarchived_index_path()),
      settled_path_(directory.get_settled_records_path()),
      settled_revision_(plant.timing.first_cycle),
      layout_(plant.layout),
      widest_layout_(get_widest_layout(layout_)),
      retention_count_(plant.recorder.retention_count),
      stored_records_(read_settled_records(settled_path_, widest_layout_)),
      stored_revision_(read_settled_revision(settled_path_)),
      is_replicated_(copy_indices != nullptr) {
  for (const CatalogEntry& entry : decode_entries(exists(path_) ? read_file(path_) : "", widest_layout_))
    unarchived_records_.emplace(get_record(entry.key), entry.reason);
  if (copy_indices && !stored_records_.empty()) copy_indices();
  std::array<std::optional<NewestCycles>, kMaxArchiveCount> newest_cycles;
  NewestCycles indexed_cycles;
  for (int index = 0; index < layout_.archive_count; ++index)
    newest_cycles[index] = load_archive_index(directory, index, indexed_cycles);
  // On several hosts, the local copy of an index can be older than its archive's.
  for (int index = 0; index < layout_.archive_count && !is_replicated_; ++index) {
    const NodeId archive = layout_.get_node(NodeRole::kArchive, kNoUnit, index);
    add_unindexed_records(directory.get_node_directory(layout_, archive), indexed_cycles);
  }
  for (auto [key, mask] : stored_records_) {
    const Record record = get_record(key);
    mask &= ~kErasedRecordMask;
    // Retention may have deleted the record after settled_path_ was written.
    bool may_have_expired = false;
    for (std::size_t index = 0; index < kMaxArchiveCount; ++index) {
      const std::optional<NewestCycles>& cycles = newest_cycles[index];
      if (!cycles || (mask >> index & 1) == 0) continue;
      mask &= ~(1U << index);
      may_have_expired |= cycles->contains(record.second) && cycles->at(record.second) > record.first;
    }
    if (mask != 0 && !settled_records_.contains(record)) unlisted_records_.insert(record);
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

std::optional<UnarchivedIndex::NewestCycles> UnarchivedIndex::load_archive_index(const PlantDirectory& directory,
                                                                                 int archive_index,
                                                                                 NewestCycles& indexed_cycles) {
  const NodeId archive = layout_.get_node(NodeRole::kArchive, kNoUnit, archive_index);
  const std::filesystem::path path = directory.get_node_directory(layout_, archive);
  NewestCycles newest_cycles;
  for (const CatalogEntry& entry : decode_entries(try_read_file(path / kIndexPath).value_or(""), widest_layout_)) {
    const Record record = get_record(entry.key);
    update_newest_cycle(indexed_cycles, record.second, record.first);
    if (entry.stage == RecordStage::kTriggered && is_valid(entry.key, layout_)) continue;
    settled_records_[record] |= get_archive_mask(archive);
    update_newest_cycle(newest_cycles, record.second, record.first);
  }
  std::error_code error;
  return exists(get_unavailable_notice_path(path), error) ? std::nullopt : std::optional(std::move(newest_cycles));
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

void UnarchivedIndex::require_next_revision(const Record& record) {
  if (is_replicated_ && required_revisions_.insert_or_assign({get_key(record).unit, record.first}, kNever).second)
    has_new_unreplicated_trigger_ = true;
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
    // A booting archive repeats all its outcomes, including those that erase_oldest_records() would drop at once.
    if (settled_records_.size() < kMaxRecordCount || record >= settled_records_.begin()->first) {
      unsigned& mask = settled_records_[record];
      if (mask == 0) require_next_revision(record);
      mask = observation.reason == RecordLossReason::kSuperseded ? mask & ~get_archive_mask(reporter)
                                                                 : mask | get_archive_mask(reporter);
      retained_records_.reset();
    }
    unlisted_records_.erase(record);
    has_changed_ |= unarchived_records_.erase(record) != 0;
  } else if (!settled_records_.contains(record) || unlisted_records_.contains(record)) {
    is_added = unarchived_records_.emplace(record, observation.reason).second;
    has_changed_ |= is_added;
  } else if (reporter == kNoNode) {
    // The run that stored the trigger may have ended before the other hosts had its outcome.
    require_next_revision(record);
  }
  erase_oldest_records(unarchived_records_);
  erase_oldest_records(settled_records_);
  return is_added;
}

std::vector<RecordObservation> UnarchivedIndex::add_erased_records(NodeId node) {
  const unsigned lost_mask = get_archive_mask(node);
  std::vector<RecordObservation> triggers;
  if (lost_mask == 0) return triggers;
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, mask] : list_retained_records()) {
    if (mask != lost_mask) continue;
    unarchived_records_[get_record(key)] = RecordLossReason::kDiskError;
    triggers.push_back({.trigger_cycle = key.trigger_cycle, .unit = key.unit});
    has_changed_ = true;
  }
  for (auto& [record, mask] : settled_records_) mask &= ~lost_mask;
  retained_records_.reset();
  erase_oldest_records(unarchived_records_);
  return triggers;
}

std::vector<RecordObservation> UnarchivedIndex::list_erased_records() {
  const std::scoped_lock lock(mutex_);
  std::vector<RecordObservation> triggers;
  for (const auto& [record, reason] : unarchived_records_) {
    if (reason == RecordLossReason::kDiskError)
      triggers.push_back({.trigger_cycle = record.first, .unit = get_key(record).unit});
  }
  return triggers;
}

std::set<std::pair<UnitId, Cycle>> UnarchivedIndex::list_unreplicated_triggers(Cycle replicated_revision) {
  const std::scoped_lock lock(mutex_);
  has_new_unreplicated_trigger_ = false;
  std::erase_if(required_revisions_,
                [&](const auto& entry) { return entry.second <= std::min(replicated_revision, stored_revision_); });
  std::set<std::pair<UnitId, Cycle>> triggers;
  std::set<std::pair<UnitId, Cycle>> recent_triggers;
  std::map<UnitId, std::set<Cycle>> newer_cycles;
  for (const auto& [key, mask] : list_retained_records()) {
    const std::pair trigger(key.unit, key.trigger_cycle);
    if (std::popcount(mask) < layout_.archive_count && triggers.size() < kMaxUnreplicatedTriggerCount)
      triggers.insert(trigger);
    if (recent_triggers.size() == std::min(required_revisions_.size(), kMaxUnreplicatedTriggerCount)) continue;
    // The next run would list those records of the trigger as lost that retention has deleted.
    std::set<Cycle>& cycles = newer_cycles[key.unit];
    cycles.insert(key.trigger_cycle);
    if (required_revisions_.contains(trigger) && (retention_count_ == 0 || std::ssize(cycles) <= retention_count_))
      recent_triggers.insert(trigger);
  }
  triggers.merge(recent_triggers);
  return triggers;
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
  // An erased record leaves this file only after it has entered the other.
  std::vector<SettledRecord> records = list_retained_records();
  // The other hosts copy only this file, and the agreed state has the triggers without the reason.
  if (is_replicated_) {
    for (const auto& [record, reason] : unarchived_records_) {
      if (reason == RecordLossReason::kDiskError) records.push_back({get_key(record), kErasedRecordMask});
    }
  }
  if (records != stored_records_) {
    write_settled_records(settled_path_, ++settled_revision_, records);
    stored_records_ = std::move(records);
    stored_revision_ = settled_revision_;
  }
  for (auto& [trigger, revision] : required_revisions_) revision = std::min(revision, stored_revision_);
}

}  // namespace peerex
