#pragma once

#include <deque>
#include <map>
#include <set>

#include "nodes/archive/catalog_entry.h"
#include "nodes/records/record_disk.h"

namespace peerex {

/// 1,092 dumps of the reference plant, or 240 GB.
inline constexpr std::size_t kMaxCatalogSize = 1 << 18;
inline constexpr std::string_view kIndexPath = "index.bin";

/// The high bits of an archive's storage tag name the component that submitted the request.
enum class TagOwner : std::uint8_t { kCatalog, kStoreJob, kStoreRemoval, kRepairServer, kScrubber };
[[nodiscard]] constexpr std::uint64_t make_tag(TagOwner owner, std::uint64_t number = 0) {
  return std::uint64_t{static_cast<std::uint8_t>(owner)} << 56 | number;
}
[[nodiscard]] constexpr TagOwner get_tag_owner(std::uint64_t tag) { return static_cast<TagOwner>(tag >> 56); }

struct CatalogRecord {
  CatalogEntry entry;
  /// What the other archive last said about the record.
  std::optional<CatalogEntry> peer_entry;
  /// Position in the order in which this incarnation synced its entries; 0 while `entry` is not synced.
  std::uint64_t revision = 0;
  std::uint32_t slot_index = 0;
  /// A transfer or its commit owns the record's files.
  bool is_busy = false;
  /// The sensor timed out, and has not offered the record since.
  bool is_sensor_unreachable = false;
  /// The sensor has freed the record, so it is not asked again before the other archive's catalog has been read.
  bool is_freed_by_sensor = false;
  /// The sensor has offered the whole of a lost record, so it is asked before the other archive's loss is copied.
  bool is_offered_whole = false;
  /// The data file gives read errors, so the other archive's copy is to replace it.
  bool is_unreadable = false;
  /// This incarnation has discarded the complete record, or any record of a removed sensor, because of its data file.
  bool was_damaged = false;
  /// The outcome is not reported until the configuration file has been written again.
  bool is_config_missing = false;
  /// The archive's count of steps with an unavailable disk when it learned of the record; kNever once it has reported
  /// the record as not archived.
  std::int64_t first_disk_fault_step = 0;

  [[nodiscard]] bool has_synced_outcome() const { return revision != 0 && entry.stage != RecordStage::kTriggered; }
};

/// Returns the record's own stage, or the other archive's while it is pending.
[[nodiscard]] inline RecordStage get_known_stage(const CatalogRecord& record) {
  const bool is_pending = record.entry.stage == RecordStage::kTriggered;
  return is_pending && record.peer_entry ? record.peer_entry->stage : record.entry.stage;
}

/// All the records that an archive knows of, and the index file that stores them. The file is an array of entries,
/// each rewritten in place; an entry never spans two sectors. Pointers to records stay valid until erase_record().
class Catalog {
 public:
  using RecordMap = std::map<RecordKey, CatalogRecord>;

  /// A slot that does not decode is left as it is, unless it is empty. Entries of version 1 move to new slots.
  Catalog(const Layout& layout, ByteView index_file, std::size_t capacity = kMaxCatalogSize);

  /// Writes changed entries, repeating failed writes. An outcome is written twice; see CatalogEntry::is_unconfirmed.
  void step(std::span<const StorageCompletion> completions, RecordDisk& disk);

  [[nodiscard]] CatalogRecord* find_record(const RecordKey& key);
  /// Requires an unknown key. Returns nullptr if the catalog is full.
  CatalogRecord* add_record(const RecordKey& key, const RecordSettings& settings = {});
  /// The record keeps its settings if `entry` has none.
  void update_entry(CatalogRecord& record, CatalogEntry entry);
  void erase_record(const RecordKey& key);
  /// Gives a synced record the newest revision.
  void renew_revision(CatalogRecord& record);

  [[nodiscard]] bool is_full() const { return free_slots_.empty() && slots_.size() >= capacity_; }
  /// Returns whether further changes would delay those of new records.
  [[nodiscard]] bool has_write_backlog() const;
  [[nodiscard]] RecordMap& get_records() { return records_; }
  /// Returns the synced record with the lowest revision above `revision`, or nullptr.
  [[nodiscard]] CatalogRecord* find_next_revision(std::uint64_t revision) const;
  /// Likewise with the highest revision below `revision`.
  [[nodiscard]] CatalogRecord* find_previous_revision(std::uint64_t revision) const;
  [[nodiscard]] std::uint64_t get_last_revision() const { return last_revision_; }

  /// Loading requires an empty catalog.
  template <typename Archive>
  void serialize(Archive& archive);

 private:
  void load_entry(CatalogEntry entry, std::uint32_t slot_index);
  void load_legacy_slots(const Layout& layout, ByteView index_file, std::span<const std::uint32_t> slot_indices);
  CatalogRecord& allocate_record(const RecordKey& key);
  void assign_revision(CatalogRecord& record);

  RecordMap records_;
  std::map<std::uint64_t, CatalogRecord*> revisions_;
  std::uint64_t last_revision_ = 0;
  /// nullptr for a free or undecodable slot.
  std::vector<CatalogRecord*> slots_;
  std::vector<std::uint32_t> free_slots_;
  /// Slots of version 1, which become free once their entries are synced in new slots.
  std::vector<std::uint32_t> migrated_slots_;
  std::size_t capacity_;
  std::set<std::uint32_t> dirty_slots_;
  std::deque<std::pair<std::uint32_t, CatalogEntry>> pending_writes_;
};

}  // namespace peerex
