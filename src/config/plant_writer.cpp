#include <fmt/format.h>

#include <algorithm>

#include "config/failure_groups.h"
#include "config/plant_file.h"
#include "config/table_writer.h"
#include "config/topology_builder.h"

namespace peerex {
namespace {

PlantConfig read_reference_plant() {
  const toml::table document = parse_reference_plant();
  TableReader root({&document, 1});
  return read_plant(root);
}

TableWriter write_sections(PlantConfig plant) {
  TableWriter writer;
  plant.visit_sections(writer);
  return writer;
}

TableWriter write_unit(UnitConfig unit) {
  TableWriter writer;
  visit_unit_sections(unit, writer);
  return writer;
}

TableWriter write_switch(SwitchConfig config, const Layout& layout) {
  TableWriter writer;
  config.visit_fields(writer);
  if (!config.nodes.empty()) writer.add_value("nodes", format_toml_strings(layout.get_node_names(config.nodes)));
  return writer;
}

TableWriter write_link(Device device) {
  TableWriter writer;
  visit_link_fields(device, writer);
  return writer;
}

const UnitConfig& find_most_frequent_unit(const std::vector<UnitConfig>& units) {
  std::vector<std::string> texts(units.size());
  std::ranges::transform(units, texts.begin(), [](const UnitConfig& unit) { return write_unit(unit).format_table(); });
  const auto most_frequent =
      std::ranges::max_element(texts, {}, [&](const std::string& text) { return std::ranges::count(texts, text); });
  return units[most_frequent - texts.begin()];
}

/// Collects the values that globs have set. Under exact names they would override a glob in --set.
class GlobWriter {
 public:
  /// Returns `table`, which is that of the unit or link `name`, without the values that are written under a glob.
  TableWriter extract_values(TableWriter table, const PlantConfig& plant, const std::string& name) {
    const auto sources = plant.globs.sources.find(name);
    if (sources == plant.globs.sources.end()) return table;
    TableWriter values = table;
    for (const auto& [key, source] : sources->second) {
      const std::string value = values.remove_key(key);
      if (value.empty()) continue;
      const std::string line = format_line(source.glob, key, value);
      // The program may have changed one target's value since it read the glob.
      if (lines_.try_emplace({key, source.index}, line).first->second == line) table.remove_key(key);
    }
    return table;
  }

  [[nodiscard]] std::string format_table(std::string_view path, const PlantConfig& plant) {
    // A value that every present target overrides still applies to an added unit.
    for (const auto& [name, entry] : plant.globs.values) {
      const auto& [section, glob, key] = name;
      if (section == path && !entry.second.empty())
        lines_.try_emplace({key, entry.first}, format_line(glob, key, entry.second));
    }
    std::string text = lines_.empty() ? "" : fmt::format("\n[{}]\n", path);
    for (const auto& [index, line] : lines_) text += line;
    return text;
  }

 private:
  static std::string format_line(std::string_view glob, std::string_view key, std::string_view value) {
    return fmt::format("{}.{} = {}\n", format_toml_string(glob), key, value);
  }

  /// By key and GlobSource::index, since the order matters only among the values of one key.
  std::map<std::pair<std::string, std::size_t>, std::string> lines_;
};

/// A unit's own keys stay in its table, so that --set has the same effect as on the input. If the input has no such
/// table, the most frequent configuration becomes the plant-wide sections.
std::string format_units(const PlantConfig& plant, const UnitConfig& reference) {
  const TableWriter common =
      write_unit(plant.own_unit_keys.empty() ? find_most_frequent_unit(plant.units) : plant.common_unit);
  GlobWriter globs;
  std::string text;
  for (std::size_t unit = 0; unit < plant.units.size(); ++unit) {
    TableWriter inherited = common;
    if (const auto entry = plant.own_unit_keys.find(unit); entry != plant.own_unit_keys.end()) {
      for (const std::string& key : entry->second) inherited.remove_key(key);
    }
    const std::string name = get_unit_name(unit);
    text +=
        format_difference(globs.extract_values(write_unit(plant.units[unit]), plant, name), inherited, "unit." + name);
  }
  return format_difference(common, write_unit(reference)) + globs.format_table("unit", plant) + text;
}

/// Removes the keys that the input has set for the link or switch `name`, so that they are written whatever their
/// values.
TableWriter select_inherited_keys(TableWriter defaults, const PlantConfig& plant, const std::string& name) {
  if (const auto entry = plant.own_network_keys.find(name); entry != plant.own_network_keys.end()) {
    for (const std::string& key : entry->second) defaults.remove_key(key);
  }
  return defaults;
}

std::string format_topology(const PlantConfig& plant) {
  const TopologyKind kind = parse_enum<TopologyKind>(plant.network.topology).value();
  const bool is_custom = kind == TopologyKind::kCustom;
  const auto switches = is_custom ? extract_switches(plant) : std::vector<SwitchConfig>();
  std::string text;

  const TableWriter defaults = write_switch(get_default_switch(plant.network), plant.layout);
  for (const SwitchConfig& config : switches)
    text += "\n[[switch]]\n" +
            format_difference(
                write_switch(config, plant.layout),
                select_inherited_keys(
                    defaults, plant,
                    get_switch_name(config.lan == LanSelection::kBoth ? LanSelection::kA : config.lan, config.name)));

  const Topology default_topology =
      is_custom ? build_topology(switches, plant.layout).value() : generate_topology(kind, plant.layout, plant.network);
  GlobWriter globs;
  std::string link_text;
  for (LanId lan = 0; lan < kLanCount; ++lan) {
    const std::vector<Device>& devices = plant.topology[lan].devices;
    for (std::size_t index = 0; index < devices.size(); ++index) {
      const Device& device = devices[index];
      const Device& default_device = default_topology[lan].devices.at(index);
      if (device.delay_ns == default_device.delay_ns && device.rate_mbit_s == default_device.rate_mbit_s &&
          !plant.own_network_keys.contains(device.link_name))
        continue;
      link_text += format_difference(globs.extract_values(write_link(device), plant, device.link_name),
                                     select_inherited_keys(write_link(default_device), plant, device.link_name),
                                     "link." + format_toml_string(device.link_name));
    }
  }
  return text + globs.format_table("link", plant) + link_text;
}

}  // namespace

std::string format_plant(const PlantConfig& plant) {
  static const PlantConfig reference = read_reference_plant();
  return format_difference(write_sections(plant), write_sections(reference)) +
         format_units(plant, reference.units.front()) + format_topology(plant) + format_failure_groups(plant);
}

}  // namespace peerex
