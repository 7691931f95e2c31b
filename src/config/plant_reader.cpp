#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "config/failure_groups.h"
#include "config/names.h"
#include "config/plant_file.h"
#include "config/table_writer.h"
#include "config/text_input.h"
#include "config/topology_builder.h"
#include "core/error.h"

namespace peerex {

std::string_view get_reference_plant_text();

namespace {

using OptionalGlob = std::optional<PlantConfig::GlobSource>;

void set_glob_sources(const std::string& name, std::span<const std::string> keys, const OptionalGlob& source,
                      PlantConfig& plant) {
  for (const std::string& key : keys) {
    if (source) {
      plant.globs.sources[name][key] = *source;
    } else {
      plant.globs.sources[name].erase(key);
    }
  }
}

void set_glob_values(const char* section, std::span<const std::string> keys, const PlantConfig::GlobSource& source,
                     TableWriter values, PlantConfig& plant) {
  for (const std::string& key : keys)
    plant.globs.values[{section, source.glob, key}] = {source.index, values.remove_key(key)};
}

/// Calls visit(table, targets, source) with the targets that the name of each sub-table of `parent` matches.
/// The values of globs come first, each at the position of its own definition, so that an exact name overrides them.
template <typename Function>
void visit_named_tables(TableReader parent, NameTable names, const Function& visit) {
  std::size_t visit_count = 0;
  const auto apply_table = [&](const std::string& pattern, const TableReader& table) {
    const auto targets = names.match_pattern(pattern);
    if (!targets) parent.reject(pattern, targets.error());
    visit(table, *targets, is_glob(pattern) ? OptionalGlob({visit_count++, pattern}) : std::nullopt);
  };
  std::vector<std::string> patterns = parent.get_keys();
  const auto first_name = std::stable_partition(patterns.begin(), patterns.end(), is_glob);
  const std::span globs(patterns.begin(), first_name);
  // A whole table reveals the unknown keys that hold no value. Later documents can add to any of the globs.
  for (const std::string& glob : globs) apply_table(glob, parent.get_table(glob));
  for (const auto& [index, table] : parent.split_values(globs)) apply_table(globs[index], table);
  for (const std::string& name : std::span(first_name, patterns.end())) apply_table(name, parent.get_table(name));
}

/// Calls apply(table, target, source) for each target of visit_named_tables().
template <typename Function>
void apply_named_tables(TableReader parent, NameTable names, const Function& apply) {
  visit_named_tables(std::move(parent), std::move(names),
                     [&](const TableReader& table, const auto& targets, const OptionalGlob& source) {
                       for (const Target target : targets) apply(table, target, source);
                     });
}

/// Rejects a glob in --set whose value no target gets, because a file has another one under each target's exact name.
/// Release 0.2.0 stored every glob as exact names. Call it after the tables of `parent` have been validated.
/// visit_fields(config, visitor) visits the fields of a `Config`.
template <typename Config, typename Function>
void reject_ineffective_overrides(TableReader parent, NameTable names, const Function& visit_fields) {
  const auto format_stored_value = [&](TableReader table, const std::string& key) {
    Config config;
    visit_fields(config, table);
    TableWriter values;
    visit_fields(config, values);
    return values.remove_key(key);
  };
  std::vector<std::string> globs;
  std::map<Target, TableReader> exact_tables;
  for (const std::string& pattern : parent.get_keys()) {
    if (is_glob(pattern)) {
      globs.push_back(pattern);
    } else {
      exact_tables.emplace(names.match_pattern(pattern)->front(), parent.get_table(pattern));
    }
  }
  auto tables = parent.split_values(globs);
  std::ranges::reverse(tables);
  std::map<std::string, std::set<Target>> later_targets;
  for (auto& [index, table] : tables) {
    for (const std::string& key : table.list_dotted_keys()) {
      const toml::node& value = *table.find_value(key);
      if (!is_override(value.source())) continue;
      const auto matches = names.match_pattern(globs[index]);
      std::vector<Target> targets;
      for (const Target target : *matches) {
        if (later_targets[key].insert(target).second) targets.push_back(target);
      }
      const std::string stored_value = format_stored_value(table, key);
      const auto is_overridden = [&](Target target) {
        const auto exact_table = exact_tables.find(target);
        const toml::node* exact = exact_table == exact_tables.end() ? nullptr : exact_table->second.find_value(key);
        return exact != nullptr && !is_override(exact->source()) &&
               format_stored_value(exact_table->second, key) != stored_value;
      };
      if (!targets.empty() && std::ranges::all_of(targets, is_overridden)) {
        throw InputError(
            "{}: has no effect, because the file sets {} under the exact name of every match, which "
            "overrides a glob; use those names",
            format_location(value.source()), key);
      }
    }
  }
}

/// `tables` holds the plant-wide sections under the unit's own.
void check_unit(const TableReader& tables, const UnitConfig& config, UnitId unit) {
  const std::optional<ParameterError> error = find_parameter_error(config);
  if (!error) return;
  // The message ends in "RELATED_KEY = BOUND", and either key can be the one that the user wrote.
  std::string related_key = error->message.substr(0, error->message.rfind(" = "));
  related_key.erase(0, related_key.rfind(' ') + 1);
  if (related_key.find('.') == std::string::npos) related_key.insert(0, error->key, 0, error->key.find('.') + 1);
  // A model can need a key that has no usable default.
  const std::string model_key =
      tables.find_value(error->key) == nullptr ? error->key.substr(0, error->key.find('.')) + ".model" : error->key;
  throw InputError("{}: unit {}: {}", tables.locate_keys({error->key, related_key, model_key}), get_unit_name(unit),
                   error->message);
}

std::string format_unit_value(UnitConfig unit, const std::string& key) {
  TableWriter values;
  visit_unit_sections(unit, values);
  return values.remove_key(key);
}

/// Sets common_unit, own_unit_keys and the units' globs.
void read_unit_levels(TableReader& root, PlantConfig& plant) {
  visit_unit_sections(plant.common_unit, root);
  std::optional<std::size_t> last_index;
  apply_named_tables(root.get_table("unit"), NameTable::list_units(plant.layout),
                     [&](TableReader table, Target unit, const OptionalGlob& source) {
                       const std::vector<std::string> keys = table.list_dotted_keys();
                       plant.own_unit_keys[unit.index].insert(keys.begin(), keys.end());
                       set_glob_sources(get_unit_name(unit.index), keys, source, plant);
                       if (!source || std::exchange(last_index, source->index) == source->index) return;
                       UnitConfig config = plant.common_unit;
                       visit_unit_sections(config, table);
                       TableWriter values;
                       visit_unit_sections(config, values);
                       set_glob_values("unit", keys, *source, std::move(values), plant);
                     });
}

std::vector<UnitConfig> read_units(TableReader& root, const Layout& layout) {
  UnitConfig common;
  visit_unit_sections(common, root);

  std::vector units(layout.unit_count, common);
  std::vector unit_tables(layout.unit_count, root);
  apply_named_tables(root.get_table("unit"), NameTable::list_units(layout),
                     [&](TableReader table, Target unit, const OptionalGlob&) {
                       visit_unit_sections(units[unit.index], table);
                       table.reject_unknown_keys();
                       unit_tables[unit.index].add_overrides(table);
                     });
  for (int unit = 0; unit < layout.unit_count; ++unit) check_unit(unit_tables[unit], units[unit], unit);
  const auto has_rating = [](const UnitConfig& unit) { return unit.generator.rating_mva > 0; };
  const auto rated = std::ranges::find_if(units, has_rating) - units.begin();
  const auto unrated = std::ranges::find_if_not(units, has_rating) - units.begin();
  if (std::max(rated, unrated) < layout.unit_count) {
    throw InputError("{}: unit {} has generator.rating_mva, but {} has none; set it in [generator] for the other units",
                     unit_tables[rated].locate_keys({"generator.rating_mva"}), get_unit_name(rated),
                     get_unit_name(unrated));
  }
  return units;
}

void add_own_network_keys(TableReader& table, const std::string& name, PlantConfig& plant) {
  for (const char* key : {"rate_mbit_s", "delay_us", "node_rate_mbit_s", "node_delay_us"}) {
    if (table.contains(key)) plant.own_network_keys[name].insert(key);
  }
}

Topology read_topology(TableReader& root, PlantConfig& plant) {
  TopologyKind kind{};
  root.get_table("network")("topology", kind);
  std::vector<TableReader> tables = root.get_tables("switch", kMaxSwitchTableCount);
  const double field_rate_mbit_s = plant.network.field_link_rate_mbit_s;
  if (kind != TopologyKind::kCustom) {
    if (!tables.empty()) root.reject("switch", "[[switch]] tables require topology = \"custom\" in [network]");
    root.check_relation(field_rate_mbit_s == 0 || field_rate_mbit_s >= kLinkRateRangeMbitS.minimum,
                        {"network.field_link_rate_mbit_s"}, "expected 0, or at least 1");
    return generate_topology(kind, plant.layout, plant.network);
  }
  root.check_relation(field_rate_mbit_s == 0, {"network.field_link_rate_mbit_s"},
                      "a custom topology sets node_rate_mbit_s in [[switch]] instead");

  NameTable node_names = NameTable::list_nodes(plant.layout);
  std::vector<SwitchConfig> switches;
  for (TableReader& table : tables) {
    SwitchConfig& config = switches.emplace_back(get_default_switch(plant.network));
    table.require_key("name");
    table("name", config.name);
    table.set_path("switch." + config.name);
    for (const Target node : node_names.read_targets(table, "nodes")) config.nodes.push_back(node.index);
    table.read_section(config);
    for (const LanSelection lan : {LanSelection::kA, LanSelection::kB}) {
      if (config.lan == lan || config.lan == LanSelection::kBoth)
        add_own_network_keys(table, get_switch_name(lan, config.name), plant);
    }
    for (const char* key : {"rate_mbit_s", "delay_us"}) {
      if (config.uplink.empty() && !config.ring && table.contains(key))
        table.reject(key, fmt::format("the switch has no uplink; node_{} sets the links of its nodes", key));
    }
  }
  auto topology = build_topology(switches, plant.layout);
  if (topology) return std::move(*topology);
  const TopologyError& error = topology.error();
  if (error.switch_index) tables[*error.switch_index].reject(error.key, error.message);
  root.reject("network.topology", error.message);
}

void check_plant(const TableReader& root, const PlantConfig& plant) {
  const TimingConfig& timing = plant.timing;
  root.check_relation(plant.frequency_hz == 50 || plant.frequency_hz == 60, {"plant.frequency_hz"},
                      "expected 50 or 60");
  root.check_relation(
      timing.sensor_execution_us + timing.deadline_us + timing.controller_execution_us + timing.bridge_execution_us <
          timing.cycle_us,
      {"timing.cycle_us", "timing.deadline_us", "timing.sensor_execution_us", "timing.controller_execution_us",
       "timing.bridge_execution_us"},
      "commands must be published before the bridges latch, so deadline_us and the three execution times must add up "
      "to less than cycle_us");
  root.check_relation(timing.synchronised_error_us <= timing.clock_error_us,
                      {"timing.synchronised_error_us", "timing.clock_error_us"},
                      "synchronised_error_us must not exceed clock_error_us, the error that the design tolerates");
  const RecorderConfig& recorder = plant.recorder;
  const double samples_per_cycle = recorder.sample_rate_hz * timing.cycle_us / 1e6;
  root.check_relation(samples_per_cycle >= 1 && samples_per_cycle <= kMaxWaveformSamplesPerCycle,
                      {"recorder.sample_rate_hz", "timing.cycle_us"},
                      fmt::format("expected 1 to {} waveform samples per cycle", kMaxWaveformSamplesPerCycle));
  root.check_relation((recorder.pre_trigger_ms + recorder.post_trigger_ms) / 1e3 * recorder.sample_rate_hz <= 1e6,
                      {"recorder.pre_trigger_ms", "recorder.post_trigger_ms", "recorder.sample_rate_hz"},
                      "a record exceeds the limit of 1000000 samples");
  root.check_relation(recorder.post_trigger_ms * 1e3 >= 10 * timing.cycle_us,
                      {"recorder.post_trigger_ms", "timing.cycle_us"}, "post_trigger_ms must span at least 10 cycles");
  root.check_relation(std::ranges::count(plant.grid.lines, 0, &LineConfig::x_pu) == 0, {"grid.lines"},
                      "each line requires x_pu");
  const std::vector<RideThroughPoint>& curve = plant.grid.ride_through;
  root.check_relation(std::ranges::is_sorted(curve, {}, &RideThroughPoint::time_ms) &&
                          std::ranges::is_sorted(curve, {}, &RideThroughPoint::voltage_pu),
                      {"grid.ride_through"}, "neither time_ms nor voltage_pu may fall from one point to the next");
  root.check_relation(curve.empty() || curve.back().time_ms >= 1, {"grid.ride_through"},
                      "the last time_ms must be at least 1");
}

}  // namespace

toml::table parse_reference_plant() {
  return parse_document(get_reference_plant_text(), "built-in pelmora.plant.toml");
}

std::vector<double> compute_rating_ratios(const PlantConfig& plant) {
  const double first_mva = plant.units.front().generator.rating_mva;
  std::vector<double> ratios;
  ratios.reserve(plant.units.size());
  for (const UnitConfig& unit : plant.units)
    ratios.push_back(first_mva > 0 ? unit.generator.rating_mva / first_mva : 1);
  const double mean = std::accumulate(ratios.begin(), ratios.end(), 0.0) / static_cast<double>(ratios.size());
  for (double& ratio : ratios) ratio /= mean;
  return ratios;
}

std::set<std::filesystem::path> list_plugins(const PlantConfig& plant) {
  std::set<std::filesystem::path> paths;
  for (int station = 0; station < plant.station_count; ++station) {
    for (const UnitConfig& unit : plant.get_station(station).units) paths.insert(unit.regulator.plugin);
  }
  paths.erase("");
  return paths;
}

std::vector<std::pair<const toml::node*, bool>> list_unit_overrides(TableReader& root, const PlantConfig& plant) {
  std::vector<std::pair<const toml::node*, bool>> overrides;
  for (const char* const section : {"generator", "governor", "regulator"}) {
    for (const std::string& name : root.get_table(section).list_dotted_keys()) {
      const std::string key = fmt::format("{}.{}", section, name);
      const toml::node* const value = root.find_value(key);
      if (!is_override(value->source())) continue;
      std::vector<const toml::node*> own_values(plant.units.size());
      apply_named_tables(root.get_table("unit"), NameTable::list_units(plant.layout),
                         [&](const TableReader& table, Target unit, const OptionalGlob&) {
                           if (const toml::node* const own_value = table.find_value(key))
                             own_values[unit.index] = own_value;
                         });
      const auto is_from_file = [](const toml::node* node) { return node != nullptr && !is_override(node->source()); };
      const auto differs = [&](const UnitConfig& unit) {
        return format_unit_value(unit, key) != format_unit_value(plant.common_unit, key);
      };
      overrides.emplace_back(
          value, !std::ranges::all_of(own_values, is_from_file) || std::ranges::none_of(plant.units, differs));
    }
  }
  return overrides;
}

void reject_overrides_hidden_for_unit(std::span<const std::string> overrides, const PlantConfig& plant, UnitId unit) {
  const auto own_keys = plant.own_unit_keys.find(unit);
  if (overrides.empty() || own_keys == plant.own_unit_keys.end()) return;
  std::vector<toml::table> documents;
  std::ranges::transform(overrides, std::back_inserter(documents), parse_override);
  TableReader root(documents);
  std::set<std::string> file_keys = own_keys->second;
  apply_named_tables(root.get_table("unit"), NameTable::list_units(plant.layout),
                     [&](TableReader table, Target target, const OptionalGlob&) {
                       if (target.index != unit) return;
                       for (const std::string& key : table.list_dotted_keys()) file_keys.erase(key);
                     });
  for (const std::string& key : file_keys) {
    const toml::node* const value = root.find_value(key);
    if (value == nullptr || format_unit_value(plant.units.at(unit), key) == format_unit_value(plant.common_unit, key))
      continue;
    throw InputError("{0}: has no effect on {1}, because the file gives that unit its own value; set unit.{1}.{2}",
                     format_location(value->source()), get_unit_name(unit), key);
  }
}

PlantConfig read_plant(TableReader& root) {
  PlantConfig plant;
  plant.visit_sections(root);
  check_plant(root, plant);
  plant.units = read_units(root, plant.layout);
  read_unit_levels(root, plant);
  plant.topology = read_topology(root, plant);
  root.check_relation(plant.topology[0].ring.empty() || plant.network.switch_delay_us >= kMinRingSwitchDelayUs,
                      {"network.switch_delay_us"}, fmt::format("a ring requires at least {}", kMinRingSwitchDelayUs));
  plant.failure_groups = read_failure_groups(root, plant);
  std::optional<std::size_t> last_index;
  apply_named_tables(root.get_table("link"), NameTable::list_links(plant.topology),
                     [&](TableReader table, Target link, const OptionalGlob& source) {
                       Device& device = plant.topology[link.lan].devices[link.index];
                       visit_link_fields(device, table);
                       add_own_network_keys(table, device.link_name, plant);
                       const std::vector<std::string> keys = TableReader(table).list_dotted_keys();
                       set_glob_sources(device.link_name, keys, source, plant);
                       if (source && std::exchange(last_index, source->index) != source->index) {
                         TableWriter values;
                         visit_link_fields(device, values);
                         set_glob_values("link", keys, *source, std::move(values), plant);
                       }
                       table.reject_unknown_keys();
                     });
  reject_ineffective_overrides<UnitConfig>(root.get_table("unit"), NameTable::list_units(plant.layout),
                                           [](UnitConfig& unit, auto& visitor) { visit_unit_sections(unit, visitor); });
  reject_ineffective_overrides<Device>(root.get_table("link"), NameTable::list_links(plant.topology),
                                       [](Device& device, auto& visitor) { visit_link_fields(device, visitor); });
  return plant;
}

}  // namespace peerex
