#include "nodes/archive/catalog.h"

#include <algorithm>
#include "core/error.h"
#include "core/state_archive.h"

namespace peerex {
namespace {

constexpr int kMaxWritesPerStep = 32;
constexpr std::size_t kMaxDirtySlotCount = std::size_t{32} * kMaxWritesPerStep;
/// An index file also has slots that are free, damaged or of version 1.
constexpr std::size_t kMaxLoadedSlotCount = 4 * kMaxCatalogSize;

bool is_zero(ByteView bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; });
}

ByteView get_prefix(ByteView bytes, std::size_t size) { return bytes.first(std::min(bytes.size(), size)); }

CatalogEntry get_stored_entry(const CatalogRecord* record) {
  if (record == nullptr) return kEmptyCatalogSlot;
  CatalogEntry entry = record->entry;
  entry.is_unconfirmed = entry.stage != RecordStage::kTriggered && record->revision == 0 ? 1 : 0;
  return seal_entry(entry);
}

}  // namespace

Catalog::Catalog(const Layout& layout, ByteView index_file, std::size_t capacity)
    : slots_(ceil_div(std::ssize(index_file), std::int64_t{sizeof(CatalogEntry)})), capacity_(capacity) {
  std::vector<std::uint32_t> undecoded_slots;
  for (std::uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    const ByteView bytes = get_prefix(index_file.subspan(slot_index * sizeof(CatalogEntry)), sizeof(CatalogEntry));
    if (const auto entry = decode_entry(bytes, layout)) {
      load_entry(*entry, slot_index);
    } else {
      (is_zero(bytes) ? free_slots_ : undecoded_slots).push_back(slot_index);
    }
  }
  load_legacy_slots(layout, index_file, undecoded_slots);
}

void Catalog::load_entry(CatalogEntry entry, std::uint32_t slot_index) {
  // A key has two slots if erasing the first one failed and the record returned.
  if (const CatalogRecord* duplicate = find_record(entry.key)) {
    if (!is_better_entry(entry, duplicate->entry)) {
      free_slots_.push_back(slot_index);
      return;
    }
    erase_record(entry.key);
  }
  if (std::exchange(entry.is_unconfirmed, 0) != 0) dirty_slots_.insert(slot_index);
  slots_[slot_index] = &(records_[entry.key] = {.entry = seal_entry(entry), .slot_index = slot_index});
  assign_revision(*slots_[slot_index]);
}

void Catalog::load_legacy_slots(const Layout& layout, ByteView index_file,
                                std::span<const std::uint32_t> slot_indices) {
  for (const std::uint32_t slot_index : slot_indices) {
    bool is_migrated = true;
    const ByteView slot = get_prefix(index_file.subspan(slot_index * sizeof(CatalogEntry)), sizeof(CatalogEntry));
    for (std::size_t offset = 0; offset < slot.size(); offset += kLegacyEntryBytes) {
      const ByteView bytes = get_prefix(slot.subspan(offset), kLegacyEntryBytes);
      const auto entry = decode_legacy_entry(bytes, layout);
      is_migrated &= entry || is_zero(bytes);
      if (!entry) continue;
      CatalogRecord* record = find_record(entry->key);
      if (record == nullptr) {
        update_entry(allocate_record(entry->key), *entry);
      } else if (!record->entry.settings.is_set() && is_better_entry(*entry, record->entry)) {
        update_entry(*record, *entry);
      }
    }
    if (is_migrated) migrated_slots_.push_back(slot_index);
  }
}

void Catalog::step(std::span<const StorageCompletion> completions, RecordDisk& disk) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != make_tag(TagOwner::kCatalog)) continue;
    check_invariant(!pending_writes_.empty(), "each completion has a pending write of the index");
    const auto& [slot_index, entry] = pending_writes_.front();
    CatalogRecord* record = slots_[slot_index];
    if (completion.status != StorageStatus::kOk) {
      dirty_slots_.insert(slot_index);
    } else if (record != nullptr && record->revision == 0 && get_stored_entry(record) == entry) {
      assign_revision(*record);
      if (entry.is_unconfirmed != 0) dirty_slots_.insert(slot_index);
    }
    pending_writes_.pop_front();
  }
  if (!migrated_slots_.empty() && dirty_slots_.empty() && pending_writes_.empty()) {
    dirty_slots_.insert(migrated_slots_.begin(), migrated_slots_.end());
    std::ranges::copy(std::exchange(migrated_slots_, {}), std::back_inserter(free_slots_));
  }
  for (int count = 0; count < kMaxWritesPerStep && !dirty_slots_.empty(); ++count) {
    const std::uint32_t slot_index = *dirty_slots_.begin();
    const CatalogEntry entry = get_stored_entry(slots_[slot_index]);
    if (!disk.submit({.tag = make_tag(TagOwner::kCatalog),
                      .path = kIndexPath,
                      .offset = slot_index * sizeof entry,
                      .data = get_bytes(entry)})) {
      return;
    }
    pending_writes_.emplace_back(slot_index, entry);
    dirty_slots_.erase(dirty_slots_.begin());
  }
}

bool Catalog::has_write_backlog() const { return dirty_slots_.size() > kMaxDirtySlotCount; }

CatalogRecord* Catalog::find_record(const RecordKey& key) {
  const auto position = records_.find(key);
  return position != records_.end() ? &position->second : nullptr;
}

CatalogRecord* Catalog::add_record(const RecordKey& key, const RecordSettings& settings) {
  if (is_full()) return nullptr;
  CatalogRecord& record = allocate_record(key);
  update_entry(record, {.key = key, .settings = settings});
  return &record;
}

CatalogRecord& Catalog::allocate_record(const RecordKey& key) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.push_back(nullptr);
  }
  CatalogRecord& record = records_[key];
  record.slot_index = free_slots_.back();
  free_slots_.pop_back();
  slots_[record.slot_index] = &record;
  return record;
}

void Catalog::update_entry(CatalogRecord& record, CatalogEntry entry) {
  if (!entry.settings.is_set()) entry.settings = record.entry.settings;
  const CatalogEntry sealed_entry = seal_entry(entry);
  if (std::exchange(record.entry, sealed_entry) == sealed_entry) return;
  revisions_.erase(std::exchange(record.revision, 0));
  dirty_slots_.insert(record.slot_index);
}

void Catalog::erase_record(const RecordKey& key) {
  const CatalogRecord record = records_.extract(key).mapped();
  revisions_.erase(record.revision);
  slots_[record.slot_index] = nullptr;
  free_slots_.push_back(record.slot_index);
  dirty_slots_.insert(record.slot_index);
}

void Catalog::renew_revision(CatalogRecord& record) {
  if (revisions_.erase(record.revision) != 0) assign_revision(record);
}

CatalogRecord* Catalog::find_next_revision(std::uint64_t revision) const {
  if (revision >= last_revision_) return nullptr;
  const auto position = revisions_.upper_bound(revision);
  return position != revisions_.end() ? position->second : nullptr;
}

CatalogRecord* Catalog::find_previous_revision(std::uint64_t revision) const {
  const auto position = revisions_.lower_bound(revision);
  return position != revisions_.begin() ? std::prev(position)->second : nullptr;
}

void Catalog::assign_revision(CatalogRecord& record) {
  record.revision = ++last_revision_;
  revisions_.emplace_hint(revisions_.end(), record.revision, &record);
}

template <typename Archive>
void Catalog::serialize(Archive& archive) {
  std::size_t slot_count = slots_.size();
  archive(records_, last_revision_, slot_count, free_slots_, migrated_slots_, dirty_slots_, pending_writes_);
  if constexpr (Archive::kIsLoading) {
    archive.require(slot_count <= kMaxLoadedSlotCount, "the catalog has too many slots");
    const auto is_slot = [&](std::uint32_t slot_index) { return slot_index < slot_count; };
    archive.require(std::ranges::all_of(free_slots_, is_slot) && std::ranges::all_of(migrated_slots_, is_slot) &&
                        std::ranges::all_of(dirty_slots_, is_slot) &&
                        std::ranges::all_of(std::views::keys(pending_writes_), is_slot),
                    "a catalog slot is out of range");
    slots_.resize(slot_count);
    for (auto& [key, record] : records_) {
      archive.require(record.entry.key == key && record.peer_entry.value_or(record.entry).key == key,
                      "a catalog record has another key");
      archive.require(is_slot(record.slot_index) && std::exchange(slots_[record.slot_index], &record) == nullptr,
                      "a catalog record has no slot of its own");
      archive.require(record.revision == 0 ||
                          (record.revision <= last_revision_ && revisions_.emplace(record.revision, &record).second),
                      "a catalog record has no revision of its own");
    }
  }
}
PEEREX_INSTANTIATE_SERIALIZE(Catalog);

}  // namespace peerex
