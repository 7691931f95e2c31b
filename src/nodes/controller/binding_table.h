#pragma once

#include <optional>
#include <vector>

#include "nodes/messages/setpoint_messages.h"

namespace peerex {

/// The bindings with the highest versions. Each keeps its slot, which is its position in the store, until it is
/// evicted. It allocates only in its constructor. Lookup is O(1) for hashed keys; a change of a full table is
/// O(kCapacity).
class BindingTable {
 public:
  static constexpr std::size_t kCapacity = 16'384;
  using Slot = std::uint16_t;

  BindingTable();

  [[nodiscard]] std::optional<Slot> find_slot(std::uint64_t request_key) const;
  /// Returns a binding with version 0 if the table has none for the key.
  [[nodiscard]] Binding find_binding(std::uint64_t request_key) const;
  /// Returns whether the table is full of versions above `version`.
  [[nodiscard]] bool is_evicted(std::uint64_t version) const;
  /// No binding with a higher version has been evicted. 0 until the table is full.
  [[nodiscard]] std::uint64_t get_eviction_limit() const { return eviction_limit_; }

  /// Of two bindings of one key, keeps the one with the higher ballot. A new key replaces the lowest version in a full
  /// table. Returns the slot that changed. Requires a version other than 0.
  std::optional<Slot> merge_binding(const Binding& binding);
  /// Adds the next slot as the store had it. It stays vacant if `binding` has version 0 or loses against another slot.
  void append_slot(const Binding& binding);

  /// Appends the bindings from `first_key` to `last_key` in the order of their keys. Returns whether all have fitted.
  bool list_bindings(std::uint64_t first_key, std::uint64_t last_key, BindingTransfer::Items& items) const;

  /// A vacant slot has version 0.
  [[nodiscard]] std::span<const Binding> get_slots() const { return slots_; }
  /// Depends on the bindings, and not on their slots.
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  [[nodiscard]] std::uint64_t get_highest_version() const { return highest_version_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(slots_, first_slots_, next_slots_, digest_, highest_version_, lowest_slot_, eviction_limit_);
    if constexpr (Archive::kIsLoading) archive.require(are_links_valid(), "a binding table's links are invalid");
  }

 private:
  static constexpr int kBucketBitCount = 10;
  static constexpr Slot kNoSlot = UINT16_MAX;

  [[nodiscard]] static std::size_t get_bucket(std::uint64_t key) { return key >> (64 - kBucketBitCount); }
  /// Returns the link to the bucket's first slot whose key is not below `key`.
  [[nodiscard]] Slot& find_link(std::uint64_t key);
  void assign_slot(Slot slot, const Binding& binding);
  void find_lowest_slot();
  /// Returns whether the buckets' lists hold exactly the slots that are not vacant, each in its key's bucket.
  [[nodiscard]] bool are_links_valid() const;

  std::vector<Binding> slots_;
  /// Each bucket is a list in the order of the keys.
  std::vector<Slot> first_slots_;
  std::vector<Slot> next_slots_;
  std::uint64_t digest_ = 0;
  std::uint64_t highest_version_ = 0;
  /// Valid in a full table.
  Slot lowest_slot_ = 0;
  std::uint64_t eviction_limit_ = 0;
};

}  // namespace peerex
