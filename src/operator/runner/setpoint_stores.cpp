#include "operator/runner/setpoint_stores.h"

#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <ranges>
#include <tl/expected.hpp>

#include "control/regulator.h"
#include "core/error.h"
#include "nodes/controller/start_setpoint.h"
#include "operator/runner/store_migration.h"
#include "operator/view/plant_json.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

struct PlantIdentity {
  int format_version = 1;
  std::int64_t identifier = 0;
  /// The most that the plant has had.
  int unit_count = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(PlantIdentity, format_version, identifier, unit_count)
};

fs::path get_identity_path(const PlantDirectory& directory) {
  return directory.get_state_directory() / "identity.json";
}

PlantIdentity read_plant_identity(const PlantDirectory& directory) try {
  const fs::path path = get_identity_path(directory);
  return exists(path) ? nlohmann::json::parse(read_file(path)).get<PlantIdentity>() : PlantIdentity{};
} catch (const nlohmann::json::exception& error) {
  throw InputError("{}: {}; delete the file to take the plant's identifier from its stores",
                   get_identity_path(directory).string(), error.what());
}

/// Returns the header of a store that the controller can use, in any format version, or the reason why it has none.
tl::expected<StoreHeader, std::string> read_store_header(const PlantDirectory& directory, const fs::path& path,
                                                         const StoreIdentity& identity) {
  const std::vector<std::byte> file = read_store_file(directory, path);
  if (const std::optional<LegacyStore> legacy = decode_legacy_store(file))
    return StoreHeader{.setpoint = legacy->setpoint};
  const std::optional<StoreContent> content = decode_store(file);
  if (!content) {
    std::error_code error;
    if (exists(path, error)) return tl::unexpected<std::string>("is damaged");
    return tl::unexpected<std::string>(error ? "is unreadable" : "is missing");
  }
  const StoreIdentity& stored = content->header.identity;
  if (identity.accepts_store(stored)) return content->header;
  return tl::unexpected("belongs to " + (stored.unit == identity.unit ? "another plant" : get_unit_name(stored.unit)));
}

/// Returns false if the unit has no files, or only those of a start that ended while it wrote the initial stores. The
/// sensors get their directories after that.
bool may_have_run(const PlantDirectory& directory, const PlantConfig& plant, UnitId unit) {
  const Layout& layout = plant.layout;
  const NodeId first = layout.get_node(NodeRole::kController, unit, 0);
  return std::ranges::any_of(std::views::iota(0, layout.get_nodes_per_unit()), [&](int index) {
    const fs::path node_directory = directory.get_node_directory(layout, first + index);
    if (!exists(node_directory)) return false;
    if (layout.get_role(first + index) != NodeRole::kController) return true;
    const fs::path path = node_directory / kSetpointStorePath;
    std::error_code error;
    if (fs::is_empty(node_directory, error) || fs::is_empty(path, error)) return false;
    const auto header = read_store_header(directory, path, get_store_identity(plant, unit));
    return !header || header->table_state != TableState::kNew;
  });
}

/// A controller without a directory gets the store of a new plant. Requires that may_have_run() is false.
void remove_unwritten_stores(const PlantDirectory& directory, const PlantConfig& plant, UnitId unit) {
  for (int index = 0; index < int{kControllersPerUnit}; ++index) {
    if (!find_store_defect(directory, plant, unit, index)) continue;
    const fs::path path = get_store_path(directory, plant.layout, unit, index);
    std::error_code error;
    fs::remove(path, error);
    fs::remove(path.parent_path(), error);
  }
}

void validate_stored_setpoint(const PlantConfig& plant, UnitId unit, const Setpoint& setpoint) {
  const RegulatorConfig& regulator = plant.units[unit].regulator;
  if (is_valid_setpoint(regulator, setpoint.mode, setpoint.value_pu)) return;
  throw InputError(
      "{} has the stored setpoint {} in mode {}, but the plant file's limits accept only {}; start with the previous "
      "limits, change the setpoint, and then narrow them",
      get_unit_name(unit), setpoint.value_pu, get_name(setpoint.mode),
      describe_setpoint_limits(regulator, setpoint.mode));
}

std::vector<const PeerState*> list_pointers(const std::vector<PeerState>& states) {
  std::vector<const PeerState*> pointers;
  pointers.reserve(states.size());
  for (const PeerState& state : states) pointers.push_back(&state);
  return pointers;
}

/// Returns 0 if no store has one.
double select_held_reference(const std::vector<PeerState>& states, const Setpoint& setpoint,
                             const RegulatorConfig& regulator) {
  const std::optional<double> reference_pu = find_held_reference(list_pointers(states), setpoint);
  return reference_pu ? std::clamp(*reference_pu, regulator.setpoint_min_pu, regulator.setpoint_max_pu) : 0;
}

}  // namespace

BootStates read_boot_states(const PlantDirectory& directory, const PlantConfig& plant) {
  BootStates states(plant.layout.unit_count);
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) {
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      const auto header = read_store_header(directory, get_store_path(directory, plant.layout, unit, index),
                                            get_store_identity(plant, unit));
      if (header && header->setpoint) states[unit].push_back(make_boot_state(*header, index));
    }
  }
  return states;
}

std::vector<Setpoint> select_stored_setpoints(const BootStates& states, const PlantConfig& plant) {
  std::vector<Setpoint> setpoints;
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) {
    Setpoint& selected = setpoints.emplace_back(Setpoint{.value_pu = plant.units[unit].generator.setpoint_pu});
    adopt_if_newer(selected, select_start_setpoint(list_pointers(states[unit]), false).value_or(Setpoint{}));
    validate_stored_setpoint(plant, unit, selected);
    // A start without one of the controllers can select a newer one.
    for (const PeerState& state : states[unit]) {
      if (state.target.version > selected.version) validate_stored_setpoint(plant, unit, state.target);
    }
  }
  return setpoints;
}

std::vector<Setpoint> read_stored_setpoints(const PlantDirectory& directory, const PlantConfig& plant) {
  const BootStates states = read_boot_states(directory, plant);
  std::vector<Setpoint> setpoints = select_stored_setpoints(states, plant);
  Setpoint target;
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) {
    raise_station_target(target, setpoints[unit]);
    if (setpoints[unit].mode == ControlMode::kHold)
      setpoints[unit].value_pu = select_held_reference(states[unit], setpoints[unit], plant.units[unit].regulator);
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      const auto header = read_store_header(directory, get_store_path(directory, plant.layout, unit, index),
                                            get_store_identity(plant, unit));
      if (header) raise_station_target(target, header->station_target);
    }
  }
  // A unit's limits apply to its own setpoints, and not to a target that it follows.
  for (Setpoint& setpoint : setpoints) {
    if (is_joint(setpoint.mode)) setpoint = {setpoint.version, target.value_pu, target.mode};
  }
  return setpoints;
}

std::int64_t find_plant_identifier(const PlantDirectory& directory, const Layout& layout) {
  if (const std::int64_t identifier = read_plant_identity(directory).identifier) return identifier;
  std::map<std::int64_t, int> counts;
  for (int unit = 0; unit < layout.unit_count; ++unit) {
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      if (const auto content = decode_store(read_store_file(directory, get_store_path(directory, layout, unit, index))))
        ++counts[static_cast<std::int64_t>(content->header.identity.plant)];
    }
  }
  if (!counts.empty())
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(1, kMaxPlantIdentifier)(device);
}

void record_plant_identity(const PlantDirectory& directory, const PlantConfig& plant) {
  const PlantIdentity previous = read_plant_identity(directory);
  if (previous.unit_count >= plant.layout.unit_count) return;
  const PlantIdentity identity{.identifier = plant.identifier, .unit_count = plant.layout.unit_count};
  replace_file_durably(get_identity_path(directory), nlohmann::json(identity).dump(1) + '\n');
}

std::optional<std::string> find_store_defect(const PlantDirectory& directory, const PlantConfig& plant, UnitId unit,
                                             int controller_index) {
  const fs::path path = get_store_path(directory, plant.layout, unit, controller_index);
  const auto header = read_store_header(directory, path, get_store_identity(plant, unit));
  return header ? std::nullopt : std::optional(fmt::format("{} {}", path.string(), header.error()));
}

Event make_lost_disk_event(const PlantConfig& plant, NodeId node) {
  return {.type = EventType::kCrash,
          .duration_ns = from_us(plant.timing.cycle_us),
          .target = node,
          .disk = DiskState::kEmpty};
}

std::string add_lost_stores(const PlantDirectory& directory, Scenario& scenario) {
  const PlantConfig& plant = scenario.plant;
  const int previous_unit_count = read_plant_identity(directory).unit_count;
  std::string messages;
  for (int unit = 0; unit < plant.layout.unit_count; ++unit) {
    if (unit >= previous_unit_count && !may_have_run(directory, plant, unit)) {
      remove_unwritten_stores(directory, plant, unit);
      continue;
    }
    for (int index = 0; index < int{kControllersPerUnit}; ++index) {
      const std::optional<std::string> defect = find_store_defect(directory, plant, unit, index);
      if (!defect) continue;
      const NodeId node = plant.layout.get_node(NodeRole::kController, unit, index);
      create_durable_directories(directory.get_node_directory(plant.layout, node));
      scenario.events.push_back(make_lost_disk_event(plant, node));
      messages += fmt::format("{}, and counts as a lost disk\n", *defect);
    }
  }
  return messages;
}

}  // namespace peerex
