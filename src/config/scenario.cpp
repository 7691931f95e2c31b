#include "config/scenario.h"

#include <algorithm>
#include <numeric>

#include "config/event_file.h"
#include "config/grid_profile_file.h"
#include "config/names.h"
#include "config/plant_file.h"
#include "config/station_file.h"
#include "config/table_writer.h"
#include "config/text_input.h"
#include "config/topology_builder.h"
#include "core/error.h"
#include "core/random.h"

namespace peerex {
namespace {

constexpr TimeNs kDefaultDurationNs = kSecond;
constexpr std::string_view kStationKey = "selected_station";

/// Returns the layout with the most units.
const Layout& get_largest_layout(const PlantConfig& plant) {
  if (!plant.stations) return plant.layout;
  return std::ranges::max_element(*plant.stations, {},
                                  [](const PlantConfig& station) { return station.layout.unit_count; })
      ->layout;
}

std::vector<UnitId> list_all_units(const Layout& layout) {
  std::vector<UnitId> units(layout.unit_count);
  std::iota(units.begin(), units.end(), 0);
  return units;
}

OperatorsConfig read_operators(TableReader table, const Layout& layout) {
  OperatorsConfig operators;
  for (const Target unit : NameTable::list_units(layout).read_targets(table, "target"))
    operators.units.push_back(unit.index);
  if (operators.units.empty()) operators.units = list_all_units(layout);
  table.read_section(operators);
  return operators;
}

TableWriter write_operators(OperatorsConfig operators) {
  TableWriter writer;
  operators.visit_fields(writer);
  std::vector<std::string> names(operators.units.size());
  std::ranges::transform(operators.units, names.begin(), get_unit_name);
  if (!names.empty()) writer.add_value("target", format_toml_strings(names));
  return writer;
}

std::map<int, TimeNs> read_station_losses(TableReader& root, int station_count, TimeNs duration_ns) {
  if (station_count == 1 && root.contains("station_loss_ms"))
    root.reject("station_loss_ms", "requires plant.station_count > 1");
  TableReader table = root.get_table("station_loss_ms");
  std::map<int, TimeNs> losses_ns;
  for (int station = 0; station < station_count; ++station) {
    TimeNs time_ns = kNever;
    table.read_time_ms(get_station_name(station), time_ns, 0);
    if (time_ns <= duration_ns && time_ns != kNever) losses_ns[station] = time_ns;
  }
  table.reject_unknown_keys();
  return losses_ns;
}

/// Release 0.2.0 accepted and stored the delays that a custom topology ignores, so `text` may have them if it holds the
/// plant exactly as format_plant() writes it.
void reject_unused_delays(TableReader& root, const toml::table& reference, const PlantConfig& plant,
                          std::string_view text) {
  if (parse_enum<TopologyKind>(plant.network.topology) != TopologyKind::kCustom) return;
  for (const auto& [key, delay_us] : {std::pair{"network.trunk_delay_us", plant.network.trunk_delay_us},
                                      {"network.room_link_delay_us", plant.network.room_link_delay_us}}) {
    root.check_relation(
        reference.at_path(key).value<double>() == delay_us || text.find(format_plant(plant)) != std::string_view::npos,
        {key}, "a custom topology sets delay_us and node_delay_us in [[switch]] instead");
  }
}

Scenario read_scenario(toml::table document, std::string_view text, const std::filesystem::path& directory,
                       std::span<const std::string> overrides, bool accepts_event_at_end) {
  TimeNs file_duration_ns = kDefaultDurationNs;
  TableReader({&document, 1}).read_time_ms("duration_ms", file_duration_ns, kMillisecond);

  std::vector<toml::table> documents = list_documents(std::move(document), overrides);
  TableReader root(documents);
  // A path in an override is relative to the working directory.
  const auto get_base_directory = [&](std::string_view key) {
    return TableReader(std::span(documents).subspan(3)).contains(key) ? std::filesystem::path() : directory;
  };
  documents[kPlantFileIndex] = load_plant_file(root);
  // An override replaces a stored profile, also with an empty grid.profile_file.
  for (const toml::table& assignment : std::span(documents).subspan(3)) {
    if (!assignment.at_path("grid.profile_file")) continue;
    for (toml::table& file : std::span(documents).first(3)) file.erase(kGridProfileTable);
  }

  Scenario scenario{.duration_ns = file_duration_ns};
  root.read_time_ms("duration_ms", scenario.duration_ns, kMillisecond);
  root("seed", scenario.seed);
  root("start", scenario.start);
  std::string initial_state;
  root("initial_state", initial_state);
  if (!initial_state.empty()) scenario.initial_state = get_base_directory("initial_state") / initial_state;
  root("stopped_early", scenario.is_stopped_early);
  root("plugin_checksums", scenario.plugin_checksums);
  StationTables stations(root, documents);
  scenario.plant = stations.read_plants();
  for (int station = 0; station < (scenario.plant.stations ? scenario.plant.station_count : 1); ++station)
    reject_unused_delays(stations.get_reader(station), documents[0], scenario.plant.get_station(station), text);
  read_grid_profile(stations.get_reader(0), scenario);
  root.add_known_keys(stations.get_reader(0));
  edit_stations(scenario.plant, [&, source = scenario.plant.grid](PlantConfig& plant) {
    plant.has_used_disks = !initial_state.empty();
    plant.grid.voltage_pu = source.voltage_pu;
    plant.grid.fluctuation_pu = source.fluctuation_pu;
    plant.grid.profile_file = source.profile_file;
    plant.grid.initial_speed_deviation_pu = source.initial_speed_deviation_pu;
  });
  scenario.operators = read_operators(root.get_table("operators"), get_largest_layout(scenario.plant));
  // An override may shorten the run, but an event beyond every given duration is a mistake.
  TimeNs end_ns = scenario.is_stopped_early ? kNever : file_duration_ns;
  for (const toml::table& assignment : std::span(documents).subspan(3)) {
    TimeNs duration_ns = 0;
    TableReader({&assignment, 1}).read_time_ms("duration_ms", duration_ns, kMillisecond);
    end_ns = std::max(end_ns, duration_ns);
  }
  scenario.events = read_events(root, scenario.plant, scenario.start, end_ns, accepts_event_at_end);
  if (!scenario.is_stopped_early)
    remove_unreachable_events(scenario.events, scenario.duration_ns - (accepts_event_at_end ? 0 : 1));
  scenario.station_losses_ns = read_station_losses(root, scenario.plant.station_count, scenario.duration_ns);
  root.reject_unknown_keys();
  return scenario;
}

Scenario read_scenario_file(const std::filesystem::path& path, std::span<const std::string> overrides,
                            bool accepts_event_at_end) {
  const std::string text = read_input_file(path, kMaxScenarioBytes);
  toml::table document = parse_document(text, path);
  if (document.empty())
    throw InputError("{}:1: the scenario is empty; expected duration_ms or a section", path.string());
  if (document.contains(kStationKey)) {
    throw InputError(
        "{}: {} marks one station's part of a cascade, which cannot run alone; use the cascade's replay.toml",
        path.string(), kStationKey);
  }
  Scenario scenario = read_scenario(std::move(document), text, path.parent_path(), overrides, accepts_event_at_end);
  scenario.source_path = path.string();
  return scenario;
}

}  // namespace

std::uint64_t derive_station_seed(std::uint64_t cascade_seed, int station) {
  return station == 0 ? cascade_seed : derive_seed(cascade_seed, "station", station);
}

Scenario select_station(const Scenario& cascade, int station) {
  Scenario scenario = cascade;
  scenario.station = {station, cascade.seed};
  scenario.seed = derive_station_seed(cascade.seed, station);
  scenario.plant = cascade.plant.get_station(station);
  scenario.plant.stations = cascade.plant.stations;
  const Layout& layout = scenario.plant.layout;
  std::erase_if(scenario.operators.units, [&](UnitId unit) { return unit >= layout.unit_count; });
  if (scenario.operators.units.empty()) scenario.operators = {.units = list_all_units(layout)};
  const StationSet own = StationSet().set(station);
  const StationSet others = (kAllStations >> (kMaxStationCount - cascade.plant.station_count)) & ~own;
  scenario.events.clear();
  for (const Event& event : cascade.events) {
    // The grid's source is common to all stations.
    const bool is_common = event.type == EventType::kGridVoltage;
    if (event.stations[station]) scenario.events.emplace_back(event).stations = is_common ? kAllStations : own;
    if (is_grid_event(event.type) && !is_common && (event.stations & others).any()) {
      scenario.station->remote_events.emplace_back(event).stations &= others;
    }
  }
  remove_unreachable_events(scenario.events, scenario.is_stopped_early ? kNever : scenario.duration_ns);
  return scenario;
}

Scenario get_station_scenario(const Scenario& scenario, int station) {
  return is_whole_cascade(scenario) ? select_station(scenario, station) : scenario;
}

Scenario load_scenario(const std::filesystem::path& path, std::span<const std::string> overrides) {
  return read_scenario_file(path, overrides, true);
}

Scenario load_input_scenario(const std::filesystem::path& path, std::span<const std::string> overrides) {
  // A run dates a failure that it notices in its last cycle at its end.
  return read_scenario_file(path, overrides, path.filename() == "replay.toml");
}

Scenario parse_scenario(std::string_view text, std::span<const std::string> overrides) {
  toml::table document = parse_document(text, "scenario");
  int station_number = 0;
  TableReader({&document, 1})(kStationKey, station_number, Range{1, kMaxStationCount});
  document.erase(kStationKey);
  Scenario scenario = read_scenario(std::move(document), text, {}, overrides, true);
  if (station_number == 0) return scenario;
  if (station_number > scenario.plant.station_count) throw InputError("{} exceeds plant.station_count", kStationKey);
  return select_station(scenario, station_number - 1);
}

std::vector<Event> parse_events(std::string_view text, const PlantConfig& plant) {
  const toml::table document = parse_document(text, "events");
  TableReader root({&document, 1});
  std::vector<Event> events = read_events(root, plant, StartMode::kSteady, kNever);
  root.reject_unknown_keys();
  return events;
}

std::string format_scenario(const Scenario& scenario) {
  TableWriter header;
  header.add_value("duration_ms", format_toml_time_ms(scenario.duration_ns));
  const std::uint64_t seed = scenario.station ? scenario.station->cascade_seed : scenario.seed;
  const std::string seed_text = std::to_string(seed);
  header.add_value("seed", std::in_range<std::int64_t>(seed) ? seed_text : format_toml_string(seed_text));
  if (scenario.station) header.add_value(kStationKey, std::to_string(scenario.station->index + 1));
  if (scenario.start != StartMode::kSteady) header.add_value("start", format_toml_string(get_name(scenario.start)));
  if (!scenario.initial_state.empty())
    header.add_value("initial_state", format_toml_string(scenario.initial_state.string()));
  if (scenario.is_stopped_early) header.add_value("stopped_early", "true");
  if (!scenario.plugin_checksums.empty())
    header.add_value("plugin_checksums", format_toml_strings(scenario.plugin_checksums));

  PlantConfig plant = scenario.plant;
  if (scenario.grid_profile && scenario.grid_profile->has_voltage()) {
    edit_stations(plant, [&](PlantConfig& station) {
      station.grid.voltage_pu = scenario.grid_profile->replaced_voltage_pu;
      station.grid.fluctuation_pu = scenario.grid_profile->replaced_fluctuation_pu;
    });
  }
  std::string text = header.format_table() + format_stations(plant);
  const Layout& layout = scenario.station ? plant.layout : get_largest_layout(plant);
  text += format_difference(write_operators(scenario.operators), write_operators({.units = list_all_units(layout)}),
                            "operators");
  if (!scenario.station_losses_ns.empty()) text += "\n[station_loss_ms]\n";
  for (const auto& [station, time_ns] : scenario.station_losses_ns) {
    text += fmt::format("{} = {}\n", get_station_name(station), format_toml_time_ms(time_ns));
  }
  // A plant runs on after --max-events has ended its replay, and the checker reads the profile from this text.
  if (scenario.grid_profile)
    text += format_grid_profile(*scenario.grid_profile, scenario.is_stopped_early ? kNever : scenario.duration_ns);
  std::vector<Event> events = scenario.events;
  if (scenario.station) std::ranges::copy(scenario.station->remote_events, std::back_inserter(events));
  if (!scenario.is_stopped_early) remove_unreachable_events(events, scenario.duration_ns);
  for (const Event& event : events) text += format_event(event, scenario.plant);
  return text;
}

}  // namespace peerex
