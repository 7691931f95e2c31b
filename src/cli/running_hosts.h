#pragma once

#include <optional>
#include <string>

#include "operator/plant/plant_directory.h"

// Lets a stopped host ask whether the other hosts have run its plant since.

namespace peerex {

/// Stores the absolute path of the placement file in the host's directory.
void record_placement_path(const PlantDirectory& directory, const std::filesystem::path& placement_path);

/// Returns the address and port of a host that has a later run of the same plant. It asks the hosts of the recorded
/// placement and the added ones. If the placement or its key cannot be read, it prints a warning and returns nullopt.
[[nodiscard]] std::optional<std::string> find_running_host(const PlantDirectory& directory);

}  // namespace peerex
