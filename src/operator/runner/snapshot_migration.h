#pragma once

#include "operator/plant/plant_directory.h"
#include "simulator/runner/runner.h"

// Only the build that has saved a checkpoint can load the state in it. Any build can read its files, and can compute
// the state again from the run's inputs.

namespace peerex {

/// If another build has saved the snapshot `name`, adds one of this build to it; see get_loadable_snapshot_path(). The
/// original stays unchanged, and the plant can run meanwhile. `options` has the history's limits and the job count.
/// Throws InputError if the snapshot is damaged or does not suit the directory's plant.
void migrate_snapshot(const PlantDirectory& directory, const std::string& name, const RunOptions& options);

/// Returns what a migration could not recompute, or an empty string.
[[nodiscard]] std::string read_migration_warning(const PlantDirectory& directory, const std::string& name);

}  // namespace peerex
