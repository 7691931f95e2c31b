#include "config/scenario.h"

#include <algorithm>
#include <numeric>

#include "config/event_file.h"
#include "config/names.h"
#include "config/plant_file.h"
#include "config/table_writer.h"
#include "config/text_input.h"
#include "core/error.h"

namespace peerex {
namespace {

constexpr TimeNs kDefaultDurationNs = kSecond;

/// Returns the document that plant_file names, relative to `directory`, or an empty one.
toml::table load_plant_file(TableReader& scenario, const std::filesystem::path& directory) {
  std::string name;
  scenario("plant_file", name);
  if (name.empty()) return {};
  const std::filesystem::path path = directory / name;
  std::string text;
  try {
    text = read_input_file(path);
  } catch (const InputError& error) {
    scenario.reject("plant_file", error.what());
  }
  toml::table document = parse_document(text, path);
  for (const char* key : {"duration_ms", "seed", "start", "plant_file", "operators", "event"}) {
    if (document.contains(key)) TableReader({&document, 1}).reject(key, "valid in a scenario, but not in a plant file");
  }
  return document;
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

Scenario read_scenario(toml::table document, const std::filesystem::path& directory,
                       std::span<const std::string> overrides) {
  TimeNs file_duration_ns = kDefaultDurationNs;
  TableReader({&document, 1}).read_time_ms("duration_ms", file_duration_ns, kMillisecond);

  // In rising precedence: the reference plant, the plant file, the scenario and the overrides.
  std::vector<toml::table> documents(3);
  documents[0] = parse_reference_plant();
  documents[2] = std::move(document);
  std::ranges::transform(overrides, std::back_inserter(documents), parse_override);
  TableReader root(documents);
  const bool is_plant_file_overridden = TableReader(std::span(documents).subspan(3)).contains("plant_file");
  documents[1] = load_plant_file(root, is_plant_file_overridden ? std::filesystem::path() : directory);

  Scenario scenario{.duration_ns = file_duration_ns};
  root.read_time_ms("duration_ms", scenario.duration_ns, kMillisecond);
  root("seed", scenario.seed);
  root("start", scenario.start);
  scenario.plant = read_plant(root);
  scenario.operators = read_operators(root.get_table("operators"), scenario.plant.layout);
  // An override may shorten the run, but an event beyond the file's own duration is a mistake.
  scenario.events = read_events(root, scenario.plant, scenario.start, std::max(file_duration_ns, scenario.duration_ns));
  remove_unreachable_events(scenario.events, scenario.duration_ns);
  root.reject_unknown_keys();
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, std::span<const std::string> overrides) {
  toml::table document = parse_document(read_input_file(path), path);
  if (document.empty())
    throw InputError("{}:1: the scenario is empty; expected duration_ms or a section", path.string());
  return read_scenario(std::move(document), path.parent_path(), overrides);
}

Scenario parse_scenario(std::string_view text, std::span<const std::string> overrides) {
  return read_scenario(parse_document(text, "scenario"), {}, overrides);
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
  const std::string seed = std::to_string(scenario.seed);
  header.add_value("seed", std::in_range<std::int64_t>(scenario.seed) ? seed : format_toml_string(seed));
  if (scenario.start != StartMode::kSteady) header.add_value("start", format_toml_string(get_name(scenario.start)));

  std::string text = header.format_table() + format_plant(scenario.plant);
  text += format_difference(write_operators(scenario.operators),
                            write_operators({.units = list_all_units(scenario.plant.layout)}), "operators");
  std::vector<Event> events = scenario.events;
  remove_unreachable_events(events, scenario.duration_ns);
  for (const Event& event : events) text += format_event(event, scenario.plant);
  return text;
}

}  // namespace peerex
