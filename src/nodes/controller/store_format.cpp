#include "nodes/controller/store_format.h"

#include <cmath>

namespace peerex {
namespace {

constexpr std::array<char, 8> kMagic{'P', 'X', 'S', 'E', 'T', 'P', 'N', 'T'};
constexpr std::uint16_t kFormatVersion = 1;

struct SlotHeader {
  /// CRC32C of the rest of the header and of the entries that follow it.
  std::uint32_t checksum = 0;
  std::array<char, 8> magic = kMagic;
  std::uint16_t format_version = kFormatVersion;
  std::uint16_t entry_count = 0;
  std::uint64_t generation = 0;
  KeyedSetpoint target;
};
static_assert(sizeof(SlotHeader) == 56);
static_assert(sizeof(SlotHeader) + RequestTable::kCapacity * sizeof(RequestEntry) <= kStoreSlotBytes);

std::uint32_t compute_checksum(ByteView slot) { return compute_crc32c(slot.subspan(sizeof(SlotHeader::checksum))); }

std::optional<StoreSnapshot> decode_slot(ByteView file, std::size_t offset) {
  if (file.size() < offset + sizeof(SlotHeader)) return std::nullopt;
  const ByteView slot = file.subspan(offset);
  const auto header = load_value<SlotHeader>(slot.data());
  const std::size_t size = sizeof header + header.entry_count * sizeof(RequestEntry);
  if (header.magic != kMagic || header.format_version != kFormatVersion ||
      header.entry_count > RequestTable::kCapacity || get_slot_offset(header.generation) != offset ||
      slot.size() < size || header.checksum != compute_checksum(slot.first(size))) {
    return std::nullopt;
  }
  const Setpoint& setpoint = header.target.setpoint;
  if (!std::isfinite(setpoint.value_pu) || !parse_enum<ControlMode>(get_name(setpoint.mode))) return std::nullopt;

  StoreSnapshot snapshot{header.generation, header.target, {}};
  for (std::size_t entry_offset = sizeof header; entry_offset < size; entry_offset += sizeof(RequestEntry)) {
    snapshot.table.insert_entry(load_value<RequestEntry>(slot.data() + entry_offset));
  }
  return snapshot;
}

}  // namespace

StoreSlot encode_store_slot(std::uint64_t generation, const KeyedSetpoint& target, const RequestTable& table) {
  StoreSlot slot;
  const auto append_bytes = [&slot](ByteView bytes) { slot.insert(slot.end(), bytes.begin(), bytes.end()); };
  append_bytes(get_bytes(SlotHeader{
      .entry_count = static_cast<std::uint16_t>(table.get_rows().size()), .generation = generation, .target = target}));
  for (const RequestTable::Row& row : table.get_rows()) append_bytes(get_bytes(row.entry));
  const std::uint32_t checksum = compute_checksum({slot.data(), slot.size()});
  std::memcpy(slot.data(), &checksum, sizeof checksum);
  return slot;
}

std::optional<StoreSnapshot> decode_store(ByteView file) {
  std::optional<StoreSnapshot> first = decode_slot(file, 0);
  std::optional<StoreSnapshot> second = decode_slot(file, kStoreSlotBytes);
  return !first || (second && second->generation > first->generation) ? std::move(second) : std::move(first);
}

}  // namespace peerex
