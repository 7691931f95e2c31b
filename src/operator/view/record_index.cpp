#include "operator/view/record_index.h"

#include "config/schedule.h"
#include "nodes/archive/catalog.h"

namespace peerex {
namespace {

/// A running archive can delete a file at any time, and a fault can erase its disk.
std::optional<std::string> try_read_file(const std::filesystem::path& path) try {
  return read_file(path);
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

RecordIndex::RecordIndex(const PlantDirectory& directory, const PlantConfig& plant) : plant_(plant) {
  const Layout& layout = plant.layout;
  const auto add_copies = [&](const std::filesystem::path& index_path, int archive_index) {
    for (const CatalogEntry& entry : decode_entries(try_read_file(index_path).value_or(""), layout))
      copies_.push_back({entry, archive_index});
  };
  for (int index = 0; index < layout.archive_count; ++index) {
    archive_directories_.push_back(
        directory.get_node_directory(layout, layout.get_node(NodeRole::kArchive, kNoUnit, index)));
    add_copies(archive_directories_.back() / kIndexPath, index);
  }
  add_copies(directory.get_unarchived_index_path(), 0);
  std::ranges::sort(copies_, {}, [](const Copy& copy) {
    const CatalogEntry& entry = copy.entry;
    return std::tuple(-entry.key.trigger_cycle, entry.key, entry.stage != RecordStage::kComplete,
                      entry.stage != RecordStage::kLost, entry.reason == RecordLossReason::kNotArchived);
  });
}

nlohmann::json RecordIndex::list_records(std::optional<UnitId> unit, std::size_t offset, std::size_t limit) const {
  nlohmann::json records = nlohmann::json::array();
  std::size_t count = 0;
  std::optional<RecordKey> previous_key;
  for (const auto& [entry, archive_index] : copies_) {
    const RecordKey& key = entry.key;
    if (std::exchange(previous_key, key) == key || key.unit != unit.value_or(key.unit)) continue;
    if (count++ < offset || records.size() == limit) continue;
    // As in the .cfg file: the unit's sampling instant, in whole microseconds.
    const double trigger_us = static_cast<double>(key.trigger_cycle) * plant_.timing.cycle_us +
                              std::round(to_us(get_unit_phase_ns(plant_, key.unit)));
    records.push_back({{"name", get_relative_path(key).filename()},
                       {"node", plant_.layout.get_node_name(get_sensor_node(plant_.layout, key))},
                       {"trigger_unix_ms", trigger_us / 1e3},
                       {"state", get_name(entry.stage)},
                       {"reason", get_name(entry.reason)},
                       {"sample_count", entry.rows.valid_count}});
  }
  return {{"records", std::move(records)}, {"total_count", count}};
}

std::optional<std::string> RecordIndex::read_record_file(const std::filesystem::path& file_name) const {
  if (file_name.extension() != ".cfg" && file_name.extension() != ".dat") return std::nullopt;
  const std::filesystem::path record_name = file_name.stem();
  for (const auto& [entry, archive_index] : copies_) {
    const std::filesystem::path relative_path = get_relative_path(entry.key);
    if (entry.stage != RecordStage::kComplete || relative_path.filename() != record_name) continue;
    const std::string path = archive_directories_[archive_index] / relative_path;
    std::optional<std::string> configuration = try_read_file(path + ".cfg");
    std::optional<std::string> data = try_read_file(path + ".dat");
    if (configuration && data && compute_crc32c(std::as_bytes(std::span(*data))) == entry.rows.crc32c)
      return std::move(file_name.extension() == ".cfg" ? configuration : data);
  }
  return std::nullopt;
}

std::filesystem::path RecordIndex::get_relative_path(const RecordKey& key) const {
  return get_stored_path(plant_.layout, key, RecordStage::kComplete);
}

}  // namespace peerex
