#pragma once

#include <optional>
#include <string>
#include <vector>

#include "nodes/records/comtrade.h"

namespace peerex {

inline constexpr std::uint8_t kCatalogVersion = 2;
/// An entry of version 1 ends before `settings`, so a slot of an index file can hold two.
inline constexpr std::size_t kLegacyEntryBytes = 64;

/// Describes the first rows of a data file.
struct RowSummary {
  std::uint32_t row_count = 0;
  /// Rows other than kMissingSample: in all, and before the first missing one.
  std::uint32_t valid_count = 0;
  std::uint32_t prefix_count = 0;
  std::uint32_t crc32c = 0;

  bool operator==(const RowSummary&) const = default;
  void add_rows(std::span<const ComtradeRow> rows);
};

/// An archive's state of one record: one slot of its index file, and the unit of exchange between archives.
struct CatalogEntry {
  /// CRC32C of the rest of the entry; see seal_entry().
  std::uint32_t entry_crc = 0;
  std::uint8_t version = kCatalogVersion;
  RecordStage stage = RecordStage::kTriggered;
  RecordLossReason reason = RecordLossReason::kNone;
  /// 1 if the sensor has nothing to add.
  std::uint8_t is_final = 0;
  RecordKey key;
  /// Unset until the first chunk arrives.
  RecordExtent extent;
  RowSummary rows;
  /// Unset in an entry that was decoded from version 1, and in the index of unarchived records.
  RecordSettings settings;
  /// 1 in an outcome's first write to the index file, which readers see before it is durable. A second write clears it.
  std::uint64_t is_unconfirmed = 0;

  bool operator==(const CatalogEntry&) const = default;

  /// A loaded entry is consistent, but need not be sealed.
  template <typename Archive>
  void serialize(Archive& archive);
};
static_assert(sizeof(CatalogEntry) == 2 * kLegacyEntryBytes && offsetof(CatalogEntry, settings) == kLegacyEntryBytes);

inline constexpr CatalogEntry kEmptyCatalogSlot{.version = 0};

[[nodiscard]] CatalogEntry seal_entry(CatalogEntry entry);

/// Returns nullopt unless `bytes` begins with a sealed, consistent entry of a sensor in `layout`. Accepts any bytes.
[[nodiscard]] std::optional<CatalogEntry> decode_entry(ByteView bytes, const Layout& layout);

/// As decode_entry(), for an entry of version 1. Returns it in the present version.
[[nodiscard]] std::optional<CatalogEntry> decode_legacy_entry(ByteView bytes, const Layout& layout);

/// Returns the entries of an index file that decode, in either version.
[[nodiscard]] std::vector<CatalogEntry> decode_entries(std::string_view content, const Layout& layout);

/// Returns a layout in which the keys of every earlier plant file are valid. Its node ids differ from `layout`'s.
[[nodiscard]] Layout get_widest_layout(Layout layout);

/// Returns whether replacing `own` with `peer` gains samples or an outcome.
[[nodiscard]] bool is_better_entry(const CatalogEntry& peer, const CatalogEntry& own);

/// Returns the content of the entry's configuration file. Requires its settings.
[[nodiscard]] std::string format_entry_config(const CatalogEntry& entry);

/// Returns the path, without its extension, of the files of a complete record or, for any other stage, a partial one.
[[nodiscard]] std::string get_stored_path(const Layout& layout, const RecordKey& key, RecordStage stage);

}  // namespace peerex
