#include "config/station_file.h"

#include <boost/algorithm/string/replace.hpp>

#include "config/plant_file.h"
#include "config/table_writer.h"
#include "config/text_input.h"

namespace peerex {
namespace {

constexpr std::string_view kStationTable = "station";

/// The stations share the grid's source, and meet at the same instants.
constexpr auto kCommonKeys = make_names("plant.frequency_hz", "timing.cycle_us", "grid.voltage_pu",
                                        "grid.fluctuation_pu", "grid.fluctuation_period_ms", "grid.shared_ratio",
                                        "grid.zero_sequence_ratio", "grid.exchange_interval_ms", "grid.profile_file");

void reject_scenario_keys(TableReader table, std::string_view container) {
  for (const char* key : {"duration_ms", "seed", "start", "initial_state", "operators", "event", "station_loss_ms"}) {
    if (table.contains(key)) table.reject(key, fmt::format("valid in a scenario, but not in {}", container));
  }
}

TableWriter write_sections(PlantConfig plant) {
  TableWriter writer;
  plant.visit_sections(writer);
  return writer;
}

bool has_ratings(const PlantConfig& plant) { return plant.units.front().generator.rating_mva > 0; }

/// Rejects a plant-wide value in --set that no unit of any station gets, as in a plant that `peerex import` wrote.
void reject_hidden_overrides(std::span<TableReader> readers, std::span<const PlantConfig> plants) {
  std::map<std::string, bool> has_effects;
  for (std::size_t station = 0; station < plants.size(); ++station) {
    for (const auto& [value, has_effect] : list_unit_overrides(readers[station], plants[station]))
      has_effects[format_location(value->source())] |= has_effect;
  }
  for (const auto& [location, has_effect] : has_effects) {
    if (has_effect) continue;
    throw InputError(
        "{}: has no effect, because the file sets that key for every unit in [unit.NAME], which overrides the "
        "plant-wide value; put unit.NAME before the key, as in unit.u01.generator.h",
        location);
  }
}

}  // namespace

std::vector<toml::table> list_documents(toml::table scenario, std::span<const std::string> overrides) {
  std::vector<toml::table> documents(3);
  documents[0] = parse_reference_plant();
  documents[2] = std::move(scenario);
  std::ranges::transform(overrides, std::back_inserter(documents), parse_override);
  return documents;
}

toml::table load_plant_file(TableReader& table) {
  std::string name;
  table("plant_file", name);
  if (name.empty()) return {};
  const std::filesystem::path path = get_source_directory(table.find_value("plant_file")->source()) / name;
  std::string text;
  try {
    text = read_input_file(path);
  } catch (const InputError& error) {
    table.reject("plant_file", error.what());
  }
  toml::table document = parse_document(text, path);
  if (document.empty()) table.reject("plant_file", "the file is empty; omit plant_file for the reference plant");
  const TableReader reader({&document, 1});
  reject_scenario_keys(reader, "a plant file");
  if (document.contains("plant_file")) reader.reject("plant_file", "valid in a scenario, but not in a plant file");
  return document;
}

StationTables::StationTables(TableReader& root, std::span<const toml::table> documents)
    : root_(root), tables_(root.get_tables(kStationTable, kMaxStationCount)) {
  if (tables_.empty()) readers_.emplace_back(documents);
  for (TableReader& table : tables_) {
    table.set_path(fmt::format("station.{}", readers_.size() + 1));
    reject_scenario_keys(table, "a [[station]] table");
    const toml::table& plant_file = plant_files_.emplace_back(load_plant_file(table));
    if (plant_file.contains(kStationTable))
      TableReader({&plant_file, 1}).reject(kStationTable, "the plant file of a station describes only that station");

    std::vector layers{&documents.front(), &plant_file};
    for (std::size_t index = kPlantFileIndex; index < documents.size(); ++index) {
      const toml::table* const own_table = table.find_document_table(index);
      // A plant file that lists the stations holds what they have in common. Any other describes one plant.
      const bool is_replaced = index == kPlantFileIndex && !plant_file.empty() && own_table == nullptr;
      if (!is_replaced) layers.push_back(&documents[index]);
      if (own_table != nullptr) layers.push_back(own_table);
    }
    readers_.emplace_back(layers);
  }
}

PlantConfig StationTables::read_plants() {
  std::vector<PlantConfig> plants;
  for (int station = 0; station < std::ssize(readers_); ++station) {
    plants.push_back(call_for_station(readers_.size() > 1, station, [&] { return read_station(station); }));
    if (station > 0) check_common_keys(station, plants.back(), plants.front());
  }
  reject_hidden_overrides(readers_, plants);
  root_.add_known_keys(readers_.front());
  PlantConfig plant = plants.front();
  if (plants.size() > 1) plant.stations = std::make_shared<const std::vector<PlantConfig>>(std::move(plants));
  return plant;
}

PlantConfig StationTables::read_station(int station) {
  TableReader& reader = readers_[station];
  PlantConfig plant = read_plant(reader);
  if (tables_.empty()) return plant;
  for (TableReader table : {tables_[station], TableReader({&plant_files_[station], 1})}) {
    table.add_known_keys(reader);
    table.reject_unknown_keys();
  }
  const toml::node* const count = reader.find_value("plant.station_count");
  const auto table_count = static_cast<int>(tables_.size());
  // The reference plant and the plant file of a single station have the value 1.
  reader.check_relation(
      plant.station_count == table_count || (plant.station_count == 1 && !(count && is_override(count->source()))),
      {"plant.station_count"}, fmt::format("the {} [[station]] tables give the number of stations", table_count));
  plant.station_count = table_count;
  return plant;
}

void StationTables::check_common_keys(int station, const PlantConfig& plant, const PlantConfig& first_plant) const {
  const std::array indices{0, station};
  std::array writers{write_sections(first_plant), write_sections(plant)};
  for (const std::string_view key : kCommonKeys) {
    const std::array values{writers[0].remove_key(key), writers[1].remove_key(key)};
    if (values[0] == values[1]) continue;
    // The error points to a value that the user wrote, and not to a default.
    const toml::node* const value = readers_[station].find_value(key);
    const int changed = value != nullptr && value != root_.find_document_table(0)->at_path(key).node() ? 1 : 0;
    readers_[indices[changed]].reject(
        key,
        fmt::format("all stations must have the same value, but {} has this one and {} has {}",
                    get_station_name(indices[changed]), get_station_name(indices[1 - changed]), values[1 - changed]));
  }
  if (has_ratings(plant) == has_ratings(first_plant)) return;
  throw InputError(
      "{}: station {} has generator.rating_mva, but {} has none; the stations' sizes need it in all or none",
      tables_[has_ratings(plant) ? 0 : station].locate_keys({"generator.rating_mva"}),
      get_station_name(has_ratings(plant) ? station : 0), get_station_name(has_ratings(plant) ? 0 : station));
}

std::string format_stations(const PlantConfig& plant) {
  if (!plant.stations) return format_plant(plant);
  std::string text;
  for (PlantConfig station : *plant.stations) {
    station.station_count = 1;
    // No value spans lines, so each bracket at the start of a line opens a header.
    std::string tables = boost::replace_all_copy(format_plant(station), "\n[", "\n[station.");
    boost::replace_all(tables, "\n[station.[", "\n[[station.");
    text += "\n[[station]]\n" + tables;
  }
  return text;
}

}  // namespace peerex
