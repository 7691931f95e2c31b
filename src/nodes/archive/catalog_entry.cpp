#include "nodes/archive/catalog_entry.h"

#include <algorithm>
#include "core/state_archive.h"

namespace peerex {

void RowSummary::add_rows(std::span<const ComtradeRow> rows) {
  crc32c = compute_crc32c(std::as_bytes(rows), crc32c);
  std::size_t missing_count = 0;
  std::size_t first_missing_index = rows.size();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].values.back() == kMissingWaveformCount && rows[index].values == kMissingSample) [[unlikely]] {
      if (missing_count++ == 0) first_missing_index = index;
    }
  }
  if (prefix_count == row_count) prefix_count += first_missing_index;
  valid_count += rows.size() - missing_count;
  row_count += rows.size();
}

CatalogEntry seal_entry(CatalogEntry entry) {
  entry.entry_crc = compute_crc32c(get_bytes(entry).subspan(sizeof entry.entry_crc));
  return entry;
}

std::optional<CatalogEntry> decode_entry(ByteView bytes, const Layout& layout) {
  if (bytes.size() < sizeof(CatalogEntry)) return std::nullopt;
  const auto entry = load_value<CatalogEntry>(bytes.data());
  const RowSummary& rows = entry.rows;
  const bool has_valid_fields = entry == seal_entry(entry) && entry.version == kCatalogVersion &&
                                entry.stage <= RecordStage::kLost && is_valid(entry.reason) &&
                                is_valid(entry.key, layout) &&
                                (is_valid(entry.extent) || entry.extent == RecordExtent{}) &&
                                is_valid(entry.settings) && entry.is_unconfirmed <= 1;
  const bool is_whole = rows.valid_count > 0 && rows.valid_count == entry.extent.sample_count;
  const bool is_consistent = rows.prefix_count <= rows.valid_count && rows.valid_count <= rows.row_count &&
                             rows.row_count <= entry.extent.sample_count &&
                             (entry.stage == RecordStage::kComplete) == is_whole &&
                             (entry.stage == RecordStage::kLost) == (entry.reason != RecordLossReason::kNone);
  return has_valid_fields && is_consistent ? std::optional(entry) : std::nullopt;
}

std::optional<CatalogEntry> decode_legacy_entry(ByteView bytes, const Layout& layout) {
  if (bytes.size() < kLegacyEntryBytes) return std::nullopt;
  std::array<std::byte, sizeof(CatalogEntry)> padded_bytes{};
  std::ranges::copy(bytes.first(kLegacyEntryBytes), padded_bytes.begin());
  auto entry = load_value<CatalogEntry>(padded_bytes.data());
  if (std::exchange(entry.version, kCatalogVersion) != 1 ||
      entry.entry_crc != compute_crc32c(bytes.first(kLegacyEntryBytes).subspan(sizeof entry.entry_crc))) {
    return std::nullopt;
  }
  entry = seal_entry(entry);
  return decode_entry(get_bytes(entry), layout);
}

std::vector<CatalogEntry> decode_entries(std::string_view content, const Layout& layout) {
  std::vector<CatalogEntry> entries;
  for (std::size_t offset = 0; offset < content.size(); offset += kLegacyEntryBytes) {
    const ByteView bytes = std::as_bytes(std::span(content)).subspan(offset);
    std::optional<CatalogEntry> entry = offset % sizeof(CatalogEntry) == 0 ? decode_entry(bytes, layout) : std::nullopt;
    if (entry) {
      offset += kLegacyEntryBytes;
    } else {
      entry = decode_legacy_entry(bytes, layout);
    }
    if (entry) entries.push_back(*entry);
  }
  return entries;
}

Layout get_widest_layout(Layout layout) {
  layout.unit_count = kMaxUnitsPerStation;
  layout.sensors_per_unit = kMaxSensorsPerUnit;
  return layout;
}

bool is_better_entry(const CatalogEntry& peer, const CatalogEntry& own) {
  if (own.stage == RecordStage::kTriggered && peer.stage == RecordStage::kLost && peer.is_final != 0) return true;
  return peer.rows.valid_count > own.rows.valid_count && peer.rows.prefix_count >= own.rows.prefix_count &&
         peer.rows.row_count >= own.rows.row_count;
}

std::string format_entry_config(const CatalogEntry& entry) {
  return format_comtrade_config(entry.settings, entry.key, entry.extent, entry.rows.row_count,
                                entry.stage != RecordStage::kComplete);
}

std::string get_stored_path(const Layout& layout, const RecordKey& key, RecordStage stage) {
  const Layout widest_layout = get_widest_layout(layout);
  std::string path = get_record_path(widest_layout, get_sensor_node(widest_layout, key), key.trigger_cycle);
  if (stage != RecordStage::kComplete) path.replace(0, path.find('/'), "partial");
  return path;
}

template <typename Archive>
void CatalogEntry::serialize(Archive& archive) {
  archive.transfer_bytes(this, sizeof *this);
  if constexpr (Archive::kIsLoading) {
    archive.require(*this == kEmptyCatalogSlot || decode_entry(get_bytes(seal_entry(*this)), get_widest_layout({})),
                    "a catalog entry is invalid");
  }
}
PEEREX_INSTANTIATE_SERIALIZE(CatalogEntry);

}  // namespace peerex
