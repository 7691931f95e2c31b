#include "nodes/controller/store_format.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace peerex {
namespace {

constexpr std::uint16_t kFormatVersion = 3;

// Each of these begins with the CRC32C of its other bytes.

struct HeaderLayout {
  std::uint32_t checksum = 0;
  std::array<char, 8> magic = kStoreMagic;
  std::uint16_t format_version = kFormatVersion;
  std::uint16_t has_setpoint = 0;
  std::uint64_t generation = 0;
  std::uint64_t version = 0;
  double value_pu = 0;
  ControlMode mode : 8 = ControlMode::kVoltage;
  std::uint64_t missed_version : 56 = 0;
  StoreIdentity identity;
  std::uint64_t epoch = 0;
  std::uint32_t record_count = 0;
  TableState table_state = TableState::kComplete;
  std::uint8_t is_committed = 0;
  std::uint8_t absent_mask = 0;
  std::uint8_t is_restored = 0;

  [[nodiscard]] Setpoint get_setpoint() const { return {version, value_pu, mode}; }
};

struct StampLayout {
  std::uint32_t checksum = 0;
  std::uint32_t padding = 0;
  IncarnationStamp stamp;
};

struct StationTargetLayout {
  std::uint32_t checksum = 0;
  std::uint32_t padding = 0;
  Setpoint target;
};

struct HeldReferenceLayout {
  std::uint32_t checksum = 0;
  std::uint32_t padding = 0;
  HeldReference reference;
};

struct RecordLayout {
  std::uint32_t checksum = 0;
  std::uint32_t padding = 0;
  Binding binding;
  std::array<std::uint64_t, 3> reserved{};
};

std::uint32_t compute_checksum(const auto& layout) {
  return compute_crc32c(get_bytes(layout).subspan(sizeof layout.checksum));
}

auto add_checksum(auto layout) {
  layout.checksum = compute_checksum(layout);
  return layout;
}

template <typename Layout>
std::optional<Layout> decode_layout(ByteView file, std::size_t offset) {
  if (file.size() < offset + sizeof(Layout)) return std::nullopt;
  const auto layout = load_value<Layout>(file.data() + offset);
  return layout.checksum == compute_checksum(layout) ? std::optional(layout) : std::nullopt;
}

std::optional<StoreHeader> decode_header(ByteView file, std::size_t offset) {
  const auto layout = decode_layout<HeaderLayout>(file, offset);
  if (!layout || layout->magic != kStoreMagic || layout->format_version != kFormatVersion ||
      !is_well_formed(layout->get_setpoint())) {
    return std::nullopt;
  }
  const std::size_t station_offset = offset + kStoreHeaderBytes + sizeof(StampLayout);
  const auto station = decode_layout<StationTargetLayout>(file, station_offset);
  const auto held = decode_layout<HeldReferenceLayout>(file, station_offset + sizeof(StationTargetLayout));
  const bool has_target = station && is_joint(station->target.mode) && is_well_formed(station->target);
  return StoreHeader{layout->identity,
                     layout->generation,
                     layout->epoch,
                     layout->record_count,
                     layout->has_setpoint != 0 ? std::optional(layout->get_setpoint()) : std::nullopt,
                     layout->table_state,
                     layout->is_committed != 0,
                     layout->absent_mask,
                     layout->missed_version,
                     decode_layout<StampLayout>(file, offset + kStoreHeaderBytes).value_or(StampLayout{}).stamp,
                     has_target ? station->target : Setpoint{},
                     held && std::isfinite(held->reference.value_pu) ? held->reference : HeldReference{},
                     layout->is_restored != 0};
}

}  // namespace

EncodedHeader encode_header(const StoreHeader& header) {
  const Setpoint setpoint = header.setpoint.value_or(Setpoint{});
  const struct {
    HeaderLayout header;
    StampLayout stamp;
    StationTargetLayout station;
    HeldReferenceLayout held;
  } layouts{add_checksum(HeaderLayout{.has_setpoint = header.setpoint.has_value(),
                                      .generation = header.generation,
                                      .version = setpoint.version,
                                      .value_pu = setpoint.value_pu,
                                      .mode = setpoint.mode,
                                      .missed_version = header.missed_version,
                                      .identity = header.identity,
                                      .epoch = header.epoch,
                                      .record_count = header.record_count,
                                      .table_state = header.table_state,
                                      .is_committed = header.is_committed,
                                      .absent_mask = header.absent_mask,
                                      .is_restored = header.is_restored}),
            add_checksum(StampLayout{.stamp = header.stamp}),
            add_checksum(StationTargetLayout{.target = header.station_target}),
            add_checksum(HeldReferenceLayout{.reference = header.held_reference})};
  return std::bit_cast<EncodedHeader>(layouts);
}

EncodedRecord encode_record(const Binding& binding) {
  return std::bit_cast<EncodedRecord>(add_checksum(RecordLayout{.binding = binding}));
}

std::vector<std::byte> encode_store(StoreHeader header, std::span<const Binding> bindings) {
  header.record_count = bindings.size();
  std::vector<std::byte> file(bindings.empty() ? get_header_offset(1) + sizeof(EncodedHeader)
                                               : get_record_offset(bindings.size()));
  for (const int copy : {0, 1}) std::ranges::copy(encode_header(header), &file[get_header_offset(copy)]);
  for (std::size_t slot = 0; slot < bindings.size(); ++slot)
    std::ranges::copy(encode_record(bindings[slot]), &file[get_record_offset(slot)]);
  return file;
}

std::optional<StoreContent> decode_store(ByteView file) {
  const std::optional<StoreHeader> first = decode_header(file, get_header_offset(0));
  const std::optional<StoreHeader> second = decode_header(file, get_header_offset(1));
  const std::optional<StoreHeader>& newest = !first || (second && std::tie(second->generation, second->is_committed) >
                                                                      std::tie(first->generation, first->is_committed))
                                                 ? second
                                                 : first;
  if (!newest) return std::nullopt;

  StoreContent content{.header = *newest};
  bool has_lost_records = false;
  for (std::size_t slot = 0; slot < BindingTable::kCapacity && get_record_offset(slot) < file.size(); ++slot) {
    const auto record = decode_layout<RecordLayout>(file, get_record_offset(slot));
    content.bindings.push_back(record ? record->binding : Binding{});
    // Beyond record_count, a power loss can leave a gap before a later record.
    has_lost_records |= !record && slot < newest->record_count;
  }
  has_lost_records |= content.bindings.size() < newest->record_count;
  content.is_damaged = has_lost_records || !first || !second;
  if (newest->table_state == TableState::kComplete && newest->epoch == 0 && content.bindings.empty() &&
      newest->setpoint && newest->setpoint->version == 0)
    content.header.table_state = TableState::kNew;
  if (has_lost_records) content.header.table_state = TableState::kIncomplete;
  return content;
}

bool is_well_formed(const Setpoint& setpoint) {
  return std::isfinite(setpoint.value_pu) && parse_enum<ControlMode>(get_name(setpoint.mode));
}

}  // namespace peerex
