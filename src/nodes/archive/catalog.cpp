#include "nodes/archive/catalog.h"

namespace peerex {
namespace {

constexpr CatalogEntry kEmptySlot{.version = 0};
constexpr int kMaxWritesPerStep = 32;

}  // namespace

Catalog::Catalog(const Layout& layout, ByteView index_file, std::size_t capacity)
    : slots_(std::min(index_file.size() / sizeof(CatalogEntry), capacity)), capacity_(capacity) {
  for (std::uint32_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
    const ByteView bytes = index_file.subspan(slot_index * sizeof(CatalogEntry));
    const auto entry = decode_entry(bytes, layout);
    if (!entry) {
      if (load_value<CatalogEntry>(bytes.data()) == kEmptySlot) free_slots_.push_back(slot_index);
      continue;
    }
    // A key has two slots if erasing the first one failed and the record returned.
    if (const CatalogRecord* duplicate = find_record(entry->key)) {
      if (!is_better_entry(*entry, duplicate->entry)) {
        free_slots_.push_back(slot_index);
        continue;
      }
      erase_record(entry->key);
    }
    slots_[slot_index] = &(records_[entry->key] = {.entry = *entry, .slot_index = slot_index});
    assign_revision(*slots_[slot_index]);
  }
}

void Catalog::step(std::span<const StorageCompletion> completions, RecordDisk& disk) {
  for (const StorageCompletion& completion : completions) {
    if (completion.tag != make_tag(TagOwner::kCatalog)) continue;
    const auto& [slot_index, entry] = pending_writes_.front();
    CatalogRecord* record = slots_[slot_index];
    if (completion.status != StorageStatus::kOk) {
      dirty_slots_.insert(slot_index);
    } else if (record != nullptr && record->revision == 0 && record->entry == entry) {
      assign_revision(*record);
    }
    pending_writes_.pop_front();
  }
  for (int count = 0; count < kMaxWritesPerStep && !dirty_slots_.empty(); ++count) {
    const std::uint32_t slot_index = *dirty_slots_.begin();
    const CatalogEntry& entry = slots_[slot_index] != nullptr ? slots_[slot_index]->entry : kEmptySlot;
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

CatalogRecord* Catalog::find_record(const RecordKey& key) {
  const auto position = records_.find(key);
  return position != records_.end() ? &position->second : nullptr;
}

CatalogRecord* Catalog::add_record(const RecordKey& key) {
  if (is_full()) return nullptr;
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.push_back(nullptr);
  }
  CatalogRecord& record = records_[key];
  record.slot_index = free_slots_.back();
  free_slots_.pop_back();
  slots_[record.slot_index] = &record;
  update_entry(record, {.key = key});
  return &record;
}

void Catalog::update_entry(CatalogRecord& record, const CatalogEntry& entry) {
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

CatalogRecord* Catalog::find_next_revision(std::uint64_t revision) const {
  if (revision >= last_revision_) return nullptr;
  const auto position = revisions_.upper_bound(revision);
  return position != revisions_.end() ? position->second : nullptr;
}

void Catalog::assign_revision(CatalogRecord& record) {
  record.revision = ++last_revision_;
  revisions_.emplace_hint(revisions_.end(), record.revision, &record);
}

}  // namespace peerex
