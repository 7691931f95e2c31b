#pragma once

#include "config/plant.h"
#include "config/table_reader.h"

namespace peerex {

/// Returns the built-in reference plant, which underlies every plant file and scenario.
[[nodiscard]] toml::table parse_reference_plant();

/// Reads and validates the plant's sections. The caller rejects the unknown keys of `root` itself.
[[nodiscard]] PlantConfig read_plant(TableReader& root);

/// Returns the TOML tables in which `plant` differs from the reference plant.
[[nodiscard]] std::string format_plant(const PlantConfig& plant);

}  // namespace peerex
