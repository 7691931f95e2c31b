#pragma once

#include "operator/plant/plant_directory.h"

// The mount point of an absent volume is an ordinary, empty directory. So operator/volumes.json lists the data
// directories that must have files. The nodes change theirs during a run, so until it ends, the file lists those that
// must be volumes instead.

namespace peerex {

/// Call it before each run and after the last, with the directory's lock. A failed write only prints a warning.
void record_volumes(const PlantDirectory& directory, bool is_running);

/// Throws InputError if a data directory is not as recorded. Unless `is_running`, files replace a volume, because the
/// operator can have moved them.
void reject_absent_volumes(const PlantDirectory& directory, bool is_running);

}  // namespace peerex
