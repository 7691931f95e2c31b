#pragma once

#include "cluster/link/host_network.h"
#include "cluster/replication/shared_state.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// Returns the newest decision that the host in `directory` has stored, or the default.
[[nodiscard]] SharedState read_shared_state(const PlantDirectory& directory);

[[nodiscard]] PlantStatus read_plant_status(const PlantDirectory& directory);

}  // namespace peerex
