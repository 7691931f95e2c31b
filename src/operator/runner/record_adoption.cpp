#include "operator/runner/record_adoption.h"

#include <fcntl.h>

#include <charconv>
#include <set>

#include "config/unit_ids.h"
#include "nodes/archive/catalog.h"
#include "nodes/records/trigger_keys.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Returns the keys for which `archive` has a configuration file.
std::set<RecordKey> list_stored_keys(const fs::path& archive, const Layout& layout) {
  std::map<std::string, RecordKey> keys_by_prefix;
  for (const UnitId unit : get_unit_ids(layout)) {
    for (const RecordKey key : get_trigger_keys({.unit = unit}, layout.sensors_per_unit)) {
      const std::string name = fs::path(get_stored_path(layout, key, RecordStage::kComplete)).filename();
      keys_by_prefix.emplace(name.substr(0, name.size() - 1), key);
    }
  }
  std::set<RecordKey> keys;
  std::error_code error;
  for (fs::directory_iterator file(archive / "records", error); file != end(file); file.increment(error)) {
    const std::string name = file->path().filename();
    const auto prefix = keys_by_prefix.find(name.substr(0, name.rfind('_') + 1));
    if (prefix == keys_by_prefix.end() || !name.ends_with(".cfg")) continue;
    RecordKey key = prefix->second;
    std::from_chars(name.data() + prefix->first.size(), name.data() + name.size(), key.trigger_cycle);
    if (is_valid(key, layout)) keys.insert(key);
  }
  return keys;
}

/// The index had the only checksum, so the second copy takes its place.
std::optional<CatalogEntry> recover_entry(std::span<const fs::path> archives, const RecordKey& key,
                                          const PlantConfig& plant) {
  const std::string name = get_stored_path(plant.layout, key, RecordStage::kComplete);
  const auto read_common_file = [&](const char* extension) {
    std::string content = try_read_redundant_file(archives[0] / (name + extension)).value_or("");
    return content == try_read_redundant_file(archives[1] / (name + extension)) ? content : "";
  };
  const std::string config = read_common_file(".cfg");
  const std::string data = read_common_file(".dat");
  CatalogEntry entry{
      .stage = RecordStage::kComplete, .is_final = 1, .key = key, .extent = parse_comtrade_extent(config)};
  const std::optional<RecordSettings> settings =
      is_valid(entry.extent) ? parse_comtrade_config(config, key, entry.extent, from_us(plant.timing.cycle_us))
                             : std::nullopt;
  if (!settings || data.size() != entry.extent.sample_count * sizeof(ComtradeRow)) return std::nullopt;
  std::vector<ComtradeRow> rows(entry.extent.sample_count);
  std::memcpy(rows.data(), data.data(), data.size());
  for (std::uint32_t number = 1; const ComtradeRow& row : rows) {
    if (row.sample_number != number++) return std::nullopt;
  }
  entry.rows.add_rows(rows);
  entry.settings = *settings;
  if (format_entry_config(entry) != config) return std::nullopt;
  return decode_entry(get_bytes(seal_entry(entry)), get_widest_layout(plant.layout));
}

}  // namespace

void adopt_unindexed_records(const PlantDirectory& directory, const PlantConfig& plant) {
  if (plant.layout.archive_count != 2) return;
  const Layout layout = get_widest_layout(plant.layout);
  std::array<fs::path, 2> archives;
  for (int index = 0; index < 2; ++index)
    archives[index] = directory.get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index));
  std::set<RecordKey> keys = list_stored_keys(archives[0], layout);
  for (const fs::path& archive : archives) {
    if (keys.empty()) return;
    for (const CatalogEntry& entry : decode_entries(try_read_redundant_file(archive / kIndexPath).value_or(""), layout))
      keys.erase(entry.key);
  }
  std::vector<CatalogEntry> entries;
  for (const RecordKey& key : keys) {
    if (const std::optional<CatalogEntry> entry = recover_entry(archives, key, plant)) entries.push_back(*entry);
  }
  if (entries.empty()) return;
  // After an interruption, the second archive copies the records from the first.
  for (const fs::path& archive : archives) {
    const FileDescriptor file = open_file(archive / kIndexPath, O_WRONLY | O_CREAT);
    const std::uint64_t slot_count =
        (file_size(archive / kIndexPath) + sizeof(CatalogEntry) - 1) / sizeof(CatalogEntry);
    write_at(file, slot_count * sizeof(CatalogEntry), std::as_bytes(std::span(entries)));
    sync_file(archive / kIndexPath);
    sync_directory(archive);
  }
}

}  // namespace peerex
