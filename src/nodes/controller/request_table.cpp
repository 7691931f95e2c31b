#include "nodes/controller/request_table.h"

#include <algorithm>

namespace peerex {
namespace {

std::uint64_t hash_entry(const RequestEntry& entry) {
  return mix_bits(mix_bits(mix_bits(entry.version) + entry.request_key) + entry.content_hash);
}

std::uint64_t get_key(const RequestTable::Row& row) { return row.entry.request_key; }

}  // namespace

void RequestTable::insert_entry(const RequestEntry& entry) {
  if (entry.version == 0) return;
  auto row = std::ranges::find(rows_, entry.request_key, get_key);
  if (row == rows_.end() && rows_.size() < kCapacity) {
    rows_.push_back({entry, ++revision_});
  } else {
    if (row == rows_.end()) row = std::ranges::min_element(rows_, {}, &Row::entry);
    if (entry <= row->entry) return;
    digest_ ^= hash_entry(row->entry);
    *row = {entry, ++revision_};
  }
  digest_ ^= hash_entry(entry);
}

void RequestTable::replace_entry(const RequestEntry& entry) {
  Row& row = *std::ranges::find(rows_, entry.request_key, get_key);
  digest_ ^= hash_entry(row.entry) ^ hash_entry(entry);
  row = {entry, ++revision_};
}

const RequestTable::Row* RequestTable::find_row(std::uint64_t request_key) const {
  const auto row = std::ranges::find(rows_, request_key, get_key);
  return row == rows_.end() ? nullptr : &*row;
}

std::uint64_t RequestTable::get_eviction_version() const {
  return rows_.size() < kCapacity ? 0 : std::ranges::min_element(rows_, {}, &Row::entry)->entry.version;
}

}  // namespace peerex
