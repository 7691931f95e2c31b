#pragma once

#include "operator/plant/plant_directory.h"

// Makes room in a plant's directory for its next run.

namespace peerex {

/// Moves the history and reports of the directory's run to operator/previous, and deletes the oldest such run.
void keep_previous_run(const PlantDirectory& directory, bool moves_log);

/// Likewise for a cascade. Its operator/previous gets the runs of all `stations`.
void keep_previous_cascade_run(const PlantDirectory& directory, std::span<const PlantDirectory> stations);

/// Moves the initial state of the directory's run to `destination`, or deletes it if that has no space.
void move_initial_state(const PlantDirectory& directory, const std::filesystem::path& destination);

/// Holds, if the disk has it, the space that the next starts need for their directories and logs.
void reserve_start_space(const PlantDirectory& directory);
/// Frees the share of one start.
void release_start_space(const PlantDirectory& directory);

}  // namespace peerex
