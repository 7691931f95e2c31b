#pragma once

#include "operator/plant/plant_directory.h"

// The mount point of an absent volume is an ordinary directory, so operator/volumes.json lists the data directories
// that were volumes at the start of the latest run. A plant without volumes has no such file.

namespace peerex {

/// Call it before each run, with the directory's lock. A failed write only prints a warning.
void record_volumes(const PlantDirectory& directory);

/// Throws InputError if a recorded directory is no volume now. Unless `is_running`, one that has files is accepted,
/// because the operator can have moved them there.
void reject_absent_volumes(const PlantDirectory& directory, bool is_running);

}  // namespace peerex
