#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "operator/plant/plant_directory.h"

namespace peerex {

/// An element of PlantDirectory::get_request_ids_path(), which lists the ids of all units, oldest first.
struct LegacyRequestId {
  std::uint64_t request_key;
  Cycle cycle;

  auto operator<=>(const LegacyRequestId&) const = default;
};

/// What a unit's full request table of format version 1 or 2 held when it was converted.
struct LegacyTable {
  /// An id from an earlier cycle may have been evicted from the table.
  Cycle first_cycle = 0;
  std::set<std::uint64_t> request_keys;

  [[nodiscard]] bool is_expired(const LegacyRequestId& id) const {
    return id.cycle < first_cycle && !request_keys.contains(id.request_key);
  }

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(LegacyTable, first_cycle, request_keys)
};

/// The request ids that a release with store format version 1 or 2 had used, and whose versions it had forgotten.
/// They can be far more than a store holds.
class LegacyRequestIds {
 public:
  LegacyRequestIds() = default;
  /// Throws InputError if the file of the tables is invalid.
  explicit LegacyRequestIds(const PlantDirectory& directory);

  /// Adds `ids` to the file, durably.
  void add_ids(const PlantDirectory& directory, std::span<const LegacyRequestId> ids);
  [[nodiscard]] bool has_table(UnitId unit) const { return tables_.contains(unit); }
  /// Makes the table durable. Does nothing if the unit has one, as when an interrupted conversion is repeated.
  void add_table(const PlantDirectory& directory, UnitId unit, LegacyTable table);
  /// O(log(id count)).
  [[nodiscard]] bool is_expired(UnitId unit, std::uint64_t request_key) const;

 private:
  /// By key, and then by cycle.
  std::vector<LegacyRequestId> ids_;
  std::map<UnitId, LegacyTable> tables_;
};

/// Returns the ids in the order of the file, or none if it does not exist.
[[nodiscard]] std::vector<LegacyRequestId> read_legacy_request_ids(const PlantDirectory& directory);

}  // namespace peerex
