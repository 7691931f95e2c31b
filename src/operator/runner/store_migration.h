#pragma once

#include "nodes/factory/factory.h"
#include "operator/plant/legacy_request_ids.h"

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
/// Returns no bytes if the file does not exist or is unreadable, in which case read_or_quarantine() applies.
[[nodiscard]] std::vector<std::byte> read_store_file(const PlantDirectory& directory,
                                                     const std::filesystem::path& path);

/// Records the full request tables of format version 1 or 2, and returns the ids that have expired from them or from
/// those of earlier calls, or that a converted store marks as expired. Call it before migrate_stores().
[[nodiscard]] LegacyRequestIds index_legacy_request_ids(const PlantDirectory& directory, const PlantConfig& plant);

/// Rewrites each store of format version 1 or 2 in the present format, with the request ids of its table and as many
/// expired ones as fit. Gives each gateway that has no request id log one with the stores' ids. It may be interrupted
/// and repeated.
void migrate_stores(const PlantDirectory& directory, const PlantConfig& plant);

}  // namespace peerex
