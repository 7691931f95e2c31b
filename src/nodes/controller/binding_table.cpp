#include "nodes/controller/binding_table.h"

#include <algorithm>
#include <utility>

namespace peerex {
namespace {

std::uint64_t hash_binding(const Binding& binding) {
  return mix_bits(mix_bits(mix_bits(binding.request_key) + binding.ballot) + binding.version);
}

}  // namespace

BindingTable::BindingTable() : first_slots_(std::size_t{1} << kBucketBitCount, kNoSlot) {
  slots_.reserve(kCapacity);
  next_slots_.reserve(kCapacity);
}

std::optional<BindingTable::Slot> BindingTable::find_slot(std::uint64_t request_key) const {
  for (Slot slot = first_slots_[get_bucket(request_key)]; slot != kNoSlot; slot = next_slots_[slot]) {
    if (slots_[slot].request_key == request_key) return slot;
  }
  return std::nullopt;
}

Binding BindingTable::find_binding(std::uint64_t request_key) const {
  const std::optional<Slot> slot = find_slot(request_key);
  return slot ? slots_[*slot] : Binding{.request_key = request_key};
}

bool BindingTable::is_evicted(std::uint64_t version) const {
  return slots_.size() == kCapacity && slots_[lowest_slot_].version > version;
}

std::optional<BindingTable::Slot> BindingTable::merge_binding(const Binding& binding) {
  std::optional<Slot> slot = find_slot(binding.request_key);
  if (slot) {
    if (binding.ballot <= slots_[*slot].ballot) return std::nullopt;
  } else if (slots_.size() < kCapacity) {
    slot = slots_.size();
    append_slot({});
  } else {
    slot = lowest_slot_;
  }
  assign_slot(*slot, binding);
  find_lowest_slot();
  return slot;
}

void BindingTable::append_slot(const Binding& binding) {
  slots_.emplace_back();
  next_slots_.push_back(kNoSlot);
  const std::optional<Slot> other = find_slot(binding.request_key);
  if (binding.version != 0 && (!other || binding.ballot > slots_[*other].ballot)) {
    if (other) assign_slot(*other, {});
    assign_slot(slots_.size() - 1, binding);
  }
  find_lowest_slot();
}

void BindingTable::find_lowest_slot() {
  if (slots_.size() < kCapacity) return;
  lowest_slot_ = std::ranges::min_element(slots_, {}, &Binding::version) - slots_.begin();
  // A table that was read from disk or copied from peers shows no evictions, so its lowest version is the limit.
  eviction_limit_ = std::max(eviction_limit_, slots_[lowest_slot_].version);
}

bool BindingTable::are_links_valid() const {
  if (slots_.size() > kCapacity || next_slots_.size() != slots_.size() || lowest_slot_ >= kCapacity ||
      first_slots_.size() != std::size_t{1} << kBucketBitCount)
    return false;
  auto unlinked_count = std::ranges::count_if(slots_, [](const Binding& binding) { return binding.version != 0; });
  for (std::size_t bucket = 0; bucket < first_slots_.size(); ++bucket) {
    std::optional<std::uint64_t> previous_key;
    for (Slot slot = first_slots_[bucket]; slot != kNoSlot; slot = next_slots_[slot], --unlinked_count) {
      if (slot >= slots_.size() || slots_[slot].version == 0 || get_bucket(slots_[slot].request_key) != bucket ||
          std::exchange(previous_key, slots_[slot].request_key) >= slots_[slot].request_key)
        return false;
    }
  }
  return unlinked_count == 0;
}

bool BindingTable::list_bindings(std::uint64_t first_key, std::uint64_t last_key, BindingTransfer::Items& items) const {
  for (std::size_t bucket = get_bucket(first_key); bucket <= get_bucket(last_key); ++bucket) {
    for (Slot slot = first_slots_[bucket]; slot != kNoSlot; slot = next_slots_[slot]) {
      const Binding& binding = slots_[slot];
      if (binding.request_key < first_key || binding.request_key > last_key) continue;
      if (items.size() == BindingTransfer::Items::static_capacity) return false;
      items.push_back(binding);
    }
  }
  return true;
}

BindingTable::Slot& BindingTable::find_link(std::uint64_t key) {
  Slot* link = &first_slots_[get_bucket(key)];
  while (*link != kNoSlot && slots_[*link].request_key < key) link = &next_slots_[*link];
  return *link;
}

void BindingTable::assign_slot(Slot slot, const Binding& binding) {
  if (slots_[slot].version != 0) {
    digest_ ^= hash_binding(slots_[slot]);
    find_link(slots_[slot].request_key) = next_slots_[slot];
  }
  slots_[slot] = binding;
  if (binding.version == 0) return;
  digest_ ^= hash_binding(binding);
  highest_version_ = std::max(highest_version_, binding.version);
  next_slots_[slot] = std::exchange(find_link(binding.request_key), slot);
}

}  // namespace peerex
