#pragma once

#include "config/scenario.h"
#include "operator/plant/plant_directory.h"

// What a plant does with the controllers' stores of an earlier run, before any node boots.

namespace peerex {

/// Returns each unit's newest stored setpoint, or the plant file's if it has none.
/// Throws InputError if one lies outside the plant file's limits.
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
