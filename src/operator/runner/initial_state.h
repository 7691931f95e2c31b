#pragma once

#include "core/directory_change.h"
#include "operator/plant/plant_directory.h"
#include "simulator/runner/runner.h"

// A run on used disks keeps a copy of them in kInitialStateDirectory, so that its replay.toml can repeat it.

namespace peerex {

/// Copies the nodes' disks and the request ids. Requires that no node runs.
void save_initial_state(const PlantDirectory& directory);

/// Likewise, to another directory. The result has no symbolic links, so it outlasts the source's files.
void copy_node_disks(const PlantDirectory& source, const PlantDirectory& destination);

/// The reverse of save_initial_state() for the nodes' disks, as a part of a `change` of `directory`.
void load_initial_disks(const PlantDirectory& directory, const PlantConfig& plant, DirectoryChange& change);

/// Returns, by unit, the highest version of a setpoint in any of its stores.
[[nodiscard]] std::vector<std::uint64_t> read_newest_versions(const PlantDirectory& directory,
                                                              const PlantConfig& plant);

/// Makes the machines start in equilibrium with the units' `stored_setpoints`, if there is one.
void select_initial_setpoints(std::vector<Setpoint> stored_setpoints, const Scenario& scenario, RunOptions& options);

/// Likewise for a whole cascade, from the stores in each of `stations`. Each station still needs its own
/// SimulationOptions::stored_setpoints.
void select_cascade_setpoints(std::span<const PlantDirectory> stations, const Scenario& cascade, RunOptions& options);

/// Makes the run start from scenario.initial_state, which for a cascade has s1/initial_state and so on. `scenario`
/// outlives the run. Throws InputError if it cannot.
void restore_initial_state(const Scenario& scenario, RunOptions& options);

/// Throws InputError if `scenario` has an initial state.
void reject_initial_state(const Scenario& scenario);

}  // namespace peerex
