#pragma once

#include <optional>
#include <string_view>

#include "nodes/controller/request_table.h"

// The store is one file with two slots, written alternately, so that a torn write leaves the previous snapshot.
// docs/control-protocol.md gives the layout.

namespace peerex {

inline constexpr std::string_view kSetpointStorePath = "setpoint.store";
inline constexpr std::size_t kStoreSlotBytes = 4096;

using StoreSlot = StaticVector<std::byte, kStoreSlotBytes>;

struct StoreSnapshot {
  /// Counts the successful writes.
  std::uint64_t generation = 0;
  KeyedSetpoint target;
  RequestTable table;
};

[[nodiscard]] constexpr std::size_t get_slot_offset(std::uint64_t generation) {
  return generation % 2 * kStoreSlotBytes;
}

[[nodiscard]] StoreSlot encode_store_slot(std::uint64_t generation, const KeyedSetpoint& target,
                                          const RequestTable& table);

/// Returns the newest intact snapshot, or nullopt if there is none. Accepts any bytes.
[[nodiscard]] std::optional<StoreSnapshot> decode_store(ByteView file);

}  // namespace peerex
