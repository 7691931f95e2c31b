#pragma once

#include "nodes/factory/factory.h"
#include "operator/plant/plant_directory.h"

namespace peerex {

/// A setpoint store of format version 1 or 2.
struct LegacyStore {
  std::uint64_t generation = 0;
  Setpoint setpoint;
  /// The entries of its request table, with ballot 0.
  std::vector<Binding> bindings;
};

/// Returns the newest snapshot, or nullopt if there is none or a newer one has been cut off. Accepts any bytes.
[[nodiscard]] std::optional<LegacyStore> decode_legacy_store(ByteView file);

/// Returns the path of a controller's store.
[[nodiscard]] std::filesystem::path get_store_path(const PlantDirectory& directory, const Layout& layout, UnitId unit,
                                                   int controller_index);
/// Returns no bytes if the file does not exist.
[[nodiscard]] std::vector<std::byte> read_optional_file(const std::filesystem::path& path);

/// Rewrites each store of format version 1 or 2 in the present format, with the request ids of its table and of the
/// directory's request id file, and then deletes that file. It may be interrupted and repeated.
void migrate_stores(const PlantDirectory& directory, const PlantConfig& plant);

}  // namespace peerex
