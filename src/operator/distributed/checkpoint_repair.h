#pragma once

#include "cluster/replication/checkpoint_manifest.h"
#include "operator/plant/plant_directory.h"

// Release 0.4.0 could rewrite the inputs.toml of a stored checkpoint, and delete a file that it had failed to read.
// See journal/directory-changes.md.

namespace peerex {

/// Restores the files that the host's checkpoint lacks from its directory, and corrects the checksum of a rewritten
/// inputs.toml. Requires that no Replication uses the directory. Throws std::system_error unless a medium error is the
/// cause, which the checkpoint's store handles.
void repair_checkpoint(const PlantDirectory& directory);

/// Returns whether repair_checkpoint(), on any host, has corrected the inputs.toml of `manifest`.
[[nodiscard]] bool has_repaired_inputs(const CheckpointManifest& manifest);

}  // namespace peerex
