#pragma once

#include "config/plant.h"
#include "config/table_reader.h"

namespace peerex {

/// Returns the built-in reference plant, which underlies every plant file and scenario.
[[nodiscard]] toml::table parse_reference_plant();

/// Reads and validates the plant's sections. The caller rejects the unknown keys of `root` itself.
[[nodiscard]] PlantConfig read_plant(TableReader& root);

/// Returns the values that --set gives to the plant-wide sections of the units, each with whether it can have an
/// effect. It has none if a file has a value of its own for each unit. `plant` is the result of read_plant(root).
[[nodiscard]] std::vector<std::pair<const toml::node*, bool>> list_unit_overrides(TableReader& root,
                                                                                  const PlantConfig& plant);

/// Throws InputError if `overrides` has a plant-wide value in place of which a file gives `unit` another one. `plant`
/// is one station's, and was read with `overrides`.
void reject_overrides_hidden_for_unit(std::span<const std::string> overrides, const PlantConfig& plant, UnitId unit);

/// Returns the TOML tables in which `plant` differs from the reference plant.
[[nodiscard]] std::string format_plant(const PlantConfig& plant);

}  // namespace peerex
