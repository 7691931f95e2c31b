#pragma once

#include "checkpoint/checkpoint.h"
#include "core/directory_change.h"
#include "operator/plant/plant_directory.h"

// A return to a snapshot keeps the run that it ends, with a copy of every disk, in operator/ended.

namespace peerex {

[[nodiscard]] std::string read_saved_text(const SavedFile& file, const Checkpoint& checkpoint);

/// Returns the files that have the data of an ended run, relative to it. Throws std::system_error if a volume is
/// absent.
[[nodiscard]] std::vector<std::filesystem::path> list_ended_run_files(const PlantDirectory& run);

/// Makes `change` move the finished run of `directory`, without its initial state, to `ended_run`, and copy the disks.
void add_ended_run(const PlantDirectory& directory, const PlantDirectory& ended_run, DirectoryChange& change);

/// Returns the space that the copies of add_ended_run() need now.
[[nodiscard]] std::uintmax_t estimate_ended_run_bytes(const PlantDirectory& directory);

/// After the commit: moves the initial state, and gives the earlier runs the disks that they have written.
void finish_ended_run(const PlantDirectory& directory, const PlantDirectory& ended_run);

/// Release 0.4.0 gave an ended run symbolic links to the records on another file system. Replaces them with copies.
void repair_ended_runs(const PlantDirectory& directory);

}  // namespace peerex
