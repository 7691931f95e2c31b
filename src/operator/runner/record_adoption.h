#pragma once

#include "operator/plant/plant_directory.h"

namespace peerex {

/// Adds each record that no archive's index has, but of which both archives have the same, well-formed files, to both
/// indices. An old copy that is unpacked over a plant leaves such records. Requires that no node runs.
void adopt_unindexed_records(const PlantDirectory& directory, const PlantConfig& plant);

}  // namespace peerex
