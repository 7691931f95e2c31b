#pragma once

#include "operator/plant/plant_directory.h"

// A backup that is unpacked over a plant's directory sets plant.json back, but leaves later runs' other files. An empty
// file with the cycle limit in its name survives with those.

namespace peerex {

/// Returns the highest marked limit. Without a marker, as after release 0.2.0, returns a limit above every trigger on
/// the nodes' disks, or 0.
[[nodiscard]] Cycle read_marked_cycle_limit(const PlantDirectory& directory, const PlantConfig& plant);
/// Replaces all markers. It keeps them if the disk refuses the new one.
void mark_cycle_limit(const PlantDirectory& directory, Cycle cycle_limit);

}  // namespace peerex
