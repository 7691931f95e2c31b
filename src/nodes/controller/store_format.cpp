#include "nodes/controller/store_format.h"

#include <cmath>

namespace peerex {
namespace {

constexpr std::array<char, 8> kMagic{'P', 'X', 'S', 'E', 'T', 'P', 'N', 'T'};
constexpr std::uint16_t kFormatVersion = 2;

struct SlotHeader {
  /// CRC32C of the rest of the header and of the entries that follow it.
  std::uint32_t checksum = 0;
  std::array<char, 8> magic = kMagic;
  std::uint16_t format_version = kFormatVersion;
  std::uint8_t entry_count = 0;
  /// This many entries, the last ones, are provisional. In format version 1 the byte is always 0.
  std::uint8_t provisional_count = 0;
  std::uint64_t generation = 0;
  KeyedSetpoint target;
};
static_assert(sizeof(SlotHeader) == 56);
static_assert(RequestTable::kCapacity <= UINT8_MAX);
static_assert(sizeof(SlotHeader) + RequestTable::kCapacity * sizeof(RequestEntry) <= kStoreSlotBytes);

std::uint32_t compute_checksum(ByteView slot) { return compute_crc32c(slot.subspan(sizeof(SlotHeader::checksum))); }

std::optional<StoreSnapshot> decode_slot(ByteView file, std::size_t offset) {
  if (file.size() < offset + sizeof(SlotHeader)) return std::nullopt;
  const ByteView slot = file.subspan(offset);
  const auto header = load_value<SlotHeader>(slot.data());
  const std::size_t size = sizeof header + header.entry_count * sizeof(RequestEntry);
  if (header.magic != kMagic || header.format_version < 1 || header.format_version > kFormatVersion ||
      header.provisional_count > header.entry_count || header.entry_count > RequestTable::kCapacity ||
      get_slot_offset(header.generation) != offset || slot.size() < size ||
      header.checksum != compute_checksum(slot.first(size))) {
    return std::nullopt;
  }
  const Setpoint& setpoint = header.target.setpoint;
  if (!std::isfinite(setpoint.value_pu) || !parse_enum<ControlMode>(get_name(setpoint.mode))) return std::nullopt;

  StoreSnapshot snapshot{header.generation, header.target, {}};
  for (int index = 0; index < header.entry_count; ++index) {
    snapshot.table.insert_entry(load_value<RequestEntry>(slot.data() + sizeof header + index * sizeof(RequestEntry)));
    if (index < header.entry_count - header.provisional_count) snapshot.table.establish_rows();
  }
  return snapshot;
}

}  // namespace

StoreSlot encode_store_slot(std::uint64_t generation, const KeyedSetpoint& target, const RequestTable& table) {
  StoreSlot slot;
  const auto append_bytes = [&slot](ByteView bytes) { slot.insert(slot.end(), bytes.begin(), bytes.end()); };
  const std::span<const RequestTable::Row> rows = table.get_rows();
  const auto is_provisional = [&table](const RequestTable::Row& row) { return table.is_provisional(row); };
  append_bytes(
      get_bytes(SlotHeader{.entry_count = static_cast<std::uint8_t>(rows.size()),
                           .provisional_count = static_cast<std::uint8_t>(std::ranges::count_if(rows, is_provisional)),
                           .generation = generation,
                           .target = target}));
  for (const bool appends_provisional : {false, true}) {
    for (const RequestTable::Row& row : rows) {
      if (is_provisional(row) == appends_provisional) append_bytes(get_bytes(row.entry));
    }
  }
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
