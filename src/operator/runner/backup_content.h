#pragma once

#include "checkpoint/checkpoint.h"
#include "operator/runner/backup_file.h"

// Selects the files of a backup. It has all of a plant's data, or it fails.

namespace peerex {

/// Returns the files of a backup that are in the state directory and can change, with the contents that they have now.
/// No run has reached `cycle_limit`.
[[nodiscard]] BackupFiles capture_state_files(const PlantDirectory& directory, Cycle cycle_limit);

/// Adds the disks of a running plant: those of `checkpoint`, which outlives `files`, and those that no node uses.
void add_running_disks(BackupFiles& files, const PlantDirectory& directory, const Layout& layout,
                       const Checkpoint& checkpoint);

/// Throws InputError if a plant is running in `directory`, or if that does not have a whole plant.
void back_up_stopped_plant(const PlantDirectory& directory, const std::filesystem::path& path);

}  // namespace peerex
