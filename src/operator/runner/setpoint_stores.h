#pragma once

#include "config/scenario.h"
#include "nodes/messages/control_messages.h"
#include "operator/plant/plant_directory.h"

// What a plant does with the controllers' stores of an earlier run, before any node boots.

namespace peerex {

/// By unit: the states with which its controllers will boot, of those that have a stored setpoint.
using BootStates = std::vector<std::vector<PeerState>>;

[[nodiscard]] BootStates read_boot_states(const PlantDirectory& directory, const PlantConfig& plant);
/// Returns the setpoint with which each unit will start, or the plant file's if it has none.
/// Throws InputError if that one or a newer one lies outside the plant file's limits.
[[nodiscard]] std::vector<Setpoint> select_stored_setpoints(const BootStates& states, const PlantConfig& plant);
/// Returns select_stored_setpoints() of the directory's own stores. A unit in joint control has the mode and value of
/// the station's target, which it follows. A unit in the mode kHold has its stored voltage reference as the value, or
/// 0.
[[nodiscard]] std::vector<Setpoint> read_stored_setpoints(const PlantDirectory& directory, const PlantConfig& plant);

/// Returns the directory's PlantConfig::identifier: the recorded one, else that of most stores, else a new one.
[[nodiscard]] std::int64_t find_plant_identifier(const PlantDirectory& directory, const Layout& layout);

/// Records the plant's identifier, and that its units have had stores. Call it once their files exist.
void record_plant_identity(const PlantDirectory& directory, const PlantConfig& plant);

/// Returns why a controller cannot use its store, or nullopt if it can.
[[nodiscard]] std::optional<std::string> find_store_defect(const PlantDirectory& directory, const PlantConfig& plant,
                                                           UnitId unit, int controller_index);
/// Returns the event by which a run starts with the loss of a node's disk.
[[nodiscard]] Event make_lost_disk_event(const PlantConfig& plant, NodeId node);

/// Finds each controller that has had a store and now has none that it can use. Gives it a directory, so that it does
/// not get the store of a new plant, and adds the loss of its disk to the scenario. Returns a line about each.
[[nodiscard]] std::string add_lost_stores(const PlantDirectory& directory, Scenario& scenario);

}  // namespace peerex
