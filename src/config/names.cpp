#include "config/names.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "config/plant.h"
#include "config/table_reader.h"
#include "config/text_input.h"

namespace peerex {
namespace {

constexpr std::size_t kMaxListedChoiceCount = 20;
constexpr int kMaxGlobCount = 2048;

/// Counts insertions, deletions, substitutions and transpositions, ignoring case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  left = left.substr(0, kMaxNameBytes);
  std::vector distances(left.size() + 1, std::vector<std::size_t>(right.size() + 1));
  for (std::size_t row = 0; row <= left.size(); ++row) {
    for (std::size_t column = 0; column <= right.size(); ++column) {
      std::size_t& distance = distances[row][column] = row + column;
      if (row == 0 || column == 0) continue;
      const std::size_t substitution_cost = std::tolower(left[row - 1]) == std::tolower(right[column - 1]) ? 0 : 1;
      distance = std::min({distances[row - 1][column] + 1, distances[row][column - 1] + 1,
                           distances[row - 1][column - 1] + substitution_cost});
      if (row > 1 && column > 1 && left[row - 1] == right[column - 2] && left[row - 2] == right[column - 1]) {
        distance = std::min(distance, distances[row - 2][column - 2] + 1);
      }
    }
  }
  return distances.back().back();
}

}  // namespace

std::string suggest_choice(std::string_view name, std::vector<std::string> choices) {
  std::ranges::sort(choices);
  choices.erase(std::unique(choices.begin(), choices.end()), choices.end());
  const auto nearest = std::ranges::min_element(choices, {}, [name](const std::string& choice) {
    // A unit and its own nodes are nearer to each other than to those of any other unit.
    const bool is_related = choice.starts_with(fmt::format("{}.", name)) || name.starts_with(choice + ".");
    return std::tuple(!is_related, !is_misspelling(name, choice), compute_edit_distance(name, choice));
  });
  std::string suggestion = fmt::format("did you mean \"{}\"?", *nearest);
  if (choices.size() <= kMaxListedChoiceCount) suggestion += fmt::format(" (valid: {})", fmt::join(choices, ", "));
  return suggestion;
}

bool is_misspelling(std::string_view name, std::string_view expected) {
  return expected.starts_with(std::string(name) + "_") || compute_edit_distance(name, expected) <= 1;
}

bool is_glob(std::string_view pattern) { return pattern.find_first_of("*?[") != std::string_view::npos; }

std::string get_station_prefix(int station_count, int station) {
  return station_count > 1 ? get_station_name(station) + "." : "";
}

std::pair<int, std::string> split_station_prefix(int station_count, const std::string& name) {
  for (int station = 0; station < station_count; ++station) {
    const std::string prefix = get_station_prefix(station_count, station);
    if (name.starts_with(prefix)) return {station, name.substr(prefix.size())};
  }
  return {0, name};
}

NameTable NameTable::list_stations(int station_count) {
  NameTable table("station");
  for (int station = 0; station < station_count; ++station) table.targets_[get_station_name(station)].index = station;
  return table;
}

NameTable NameTable::list_units(const Layout& layout) {
  NameTable table("unit");
  for (int unit = 0; unit < layout.unit_count; ++unit) table.targets_[get_unit_name(unit)].index = unit;
  return table;
}

NameTable NameTable::list_nodes(const Layout& layout, std::optional<NodeRole> role) {
  NameTable table(role ? get_name(*role) : "node");
  for (int node = 0; node < layout.get_node_count(); ++node) {
    if (!role || layout.get_role(node) == role) table.targets_[layout.get_node_name(node)].index = node;
  }
  return table;
}

NameTable NameTable::list_switches(const Layout& layout, const Topology& topology) {
  NameTable table("switch");
  for (LanId lan = 0; lan < kLanCount; ++lan) {
    const std::vector<Device>& devices = topology[lan].devices;
    for (std::size_t index = layout.get_node_count(); index < devices.size(); ++index) {
      table.targets_[devices[index].name] = {static_cast<DeviceId>(index), lan};
    }
  }
  return table;
}

NameTable NameTable::list_nodes_and_switches(const Layout& layout, const Topology& topology) {
  NameTable table = list_nodes(layout);
  table.kind_ = "node or switch";
  table.targets_.merge(list_switches(layout, topology).targets_);
  return table;
}

NameTable NameTable::list_failure_groups(std::span<const FailureGroup> groups) {
  NameTable table("failure group");
  for (std::size_t index = 0; index < groups.size(); ++index) table.targets_[groups[index].name].index = index;
  return table;
}

NameTable NameTable::list_links(const Topology& topology) {
  NameTable table("link");
  for (LanId lan = 0; lan < kLanCount; ++lan) {
    const std::vector<Device>& devices = topology[lan].devices;
    for (std::size_t index = 0; index < devices.size(); ++index) {
      if (devices[index].has_link()) table.targets_[devices[index].link_name] = {static_cast<DeviceId>(index), lan};
    }
  }
  return table;
}

tl::expected<std::vector<Target>, std::string> NameTable::find_matches(const std::string& pattern) {
  if (const auto entry = targets_.find(pattern); entry != targets_.end()) return std::vector{entry->second};
  if (pattern.size() > kMaxNameBytes) {
    return tl::make_unexpected(fmt::format("a name or glob exceeds the limit of {} bytes", kMaxNameBytes));
  }
  if (++glob_count_ > kMaxGlobCount) {
    return tl::make_unexpected(fmt::format("exceeds the limit of {} {} globs", kMaxGlobCount, kind_));
  }
  std::vector<Target> matches;
  for (const auto& [name, target] : targets_) {
    if (fnmatch(pattern.c_str(), name.c_str(), 0) == 0) matches.push_back(target);
  }
  return matches;
}

tl::expected<std::vector<Target>, std::string> NameTable::match_pattern(const std::string& pattern) {
  if (auto matches = find_matches(pattern); !matches || !matches->empty()) return matches;
  if (targets_.empty())
    return tl::make_unexpected(fmt::format("\"{}\" matches no {}; there is none", abbreviate_text(pattern), kind_));
  std::vector<std::string> names;
  names.reserve(targets_.size());
  for (const auto& [name, target] : targets_) names.push_back(name);
  return tl::make_unexpected(fmt::format("\"{}\" matches no {}; {}", abbreviate_text(pattern), kind_,
                                         suggest_choice(pattern, std::move(names))));
}

std::vector<Target> NameTable::read_targets(TableReader& reader, std::string_view key) {
  std::vector<Target> targets;
  std::ranges::transform(read_station_targets(std::array{this}, reader, key, nullptr).front(),
                         std::back_inserter(targets), &StationTarget::target);
  return targets;
}

std::vector<std::vector<StationTarget>> NameTable::read_station_targets(std::span<NameTable* const> tables,
                                                                        TableReader& reader, std::string_view key,
                                                                        NameTable* station_names) {
  const auto get_matches = [&](tl::expected<std::vector<Target>, std::string> matches) {
    if (!matches) reader.reject(key, matches.error());
    return std::move(*matches);
  };
  const bool is_by_station = tables.size() > 1;
  std::vector<std::string> patterns;
  reader(key, patterns);
  std::vector<std::vector<StationTarget>> targets(tables.size());
  std::vector<std::map<Target, std::size_t>> indices(tables.size());
  for (std::string& pattern : patterns) {
    StationSet stations = kAllStations;
    const std::size_t dot = pattern.find('.');
    const auto is_known = [&](const NameTable* table) { return table->targets_.contains(pattern); };
    const auto is_prefixed_name = [&] {
      if (station_names == nullptr || station_names->targets_.size() < 2) return false;
      const auto matches = station_names->match_pattern(pattern.substr(0, dot));
      return matches && tables[is_by_station ? matches->front().index : 0]->targets_.contains(pattern.substr(dot + 1));
    };
    // Within a station, only the name of a failure group can start with "s". A cascade's prefix takes precedence over
    // such a name, so that each group has a target of its own.
    if (pattern.starts_with('s') && dot != std::string::npos &&
        (std::ranges::none_of(tables, is_known) || is_prefixed_name())) {
      if (station_names == nullptr) reader.reject(key, "only the target of an event may have a station prefix");
      stations.reset();
      for (const Target station : get_matches(station_names->match_pattern(pattern.substr(0, dot))))
        stations.set(station.index);
      pattern.erase(0, dot + 1);
    }
    std::vector<int> unmatched_tables;
    bool has_match = false;
    for (int table = 0; table < std::ssize(tables); ++table) {
      if (is_by_station && !stations[table]) continue;
      for (const Target target : get_matches(tables[table]->find_matches(pattern))) {
        has_match = true;
        const auto [entry, is_new] = indices[table].emplace(target, targets[table].size());
        if (is_new) targets[table].push_back({target});
        targets[table][entry->second].stations |= is_by_station ? StationSet().set(table) : stations;
      }
      if (!has_match) unmatched_tables.push_back(table);
    }
    if (has_match) continue;
    const std::string scope = unmatched_tables.size() > 1 ? "in every selected station, "
                              : is_by_station ? fmt::format("in station {}, ", get_station_name(unmatched_tables[0]))
                                              : "";
    reader.reject(key, scope + tables[unmatched_tables.front()]->match_pattern(pattern).error());
  }
  return targets;
}

}  // namespace peerex
