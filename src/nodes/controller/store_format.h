#pragma once

#include <optional>
#include <string_view>

#include "nodes/controller/binding_table.h"

// The store is one file: two copies of the header, and then one record for each slot of the BindingTable.
// docs/formats.md gives the layout.

namespace peerex {

inline constexpr std::string_view kSetpointStorePath = "setpoint.store";
inline constexpr std::array<char, 8> kStoreMagic{'P', 'X', 'S', 'E', 'T', 'P', 'N', 'T'};
inline constexpr std::size_t kStoreBlockBytes = 4096;

/// The plant and unit to which a store belongs.
struct StoreIdentity {
  /// PlantConfig::identifier.
  std::uint64_t plant = 0;
  std::uint64_t unit = 0;

  /// A plant without an identifier accepts the stores of any plant.
  [[nodiscard]] bool accepts_store(const StoreIdentity& store) const {
    return store.unit == unit && (plant == 0 || store.plant == plant);
  }
};

[[nodiscard]] inline StoreIdentity get_store_identity(const PlantConfig& plant, UnitId unit) {
  return {static_cast<std::uint64_t>(plant.identifier), unit};
}

enum class TableState : std::uint8_t {
  kComplete,
  kIncomplete,  ///< Bindings were lost, and too few peers' tables have been copied since.
  kNew,         ///< The file was that of a new plant, which is complete only if the unit has had no setpoint.
};

/// The incarnations of the unit's sensors and of the gateways when a controller took a setpoint. See StampComparator.
struct IncarnationStamp {
  /// A hash of each incarnation, or 0 if it is unknown. The gateways follow kMaxSensorsPerUnit sensors.
  using Tags = std::array<std::uint32_t, kMaxSensorsPerUnit + kMaxGatewayCount>;

  std::uint64_t version = 0;
  /// The request that assigned `version` was in progress. Otherwise the stamp is from any later time, and has no
  /// gateway.
  std::uint32_t is_from_write = 0;
  /// That request's gateway.
  std::uint32_t writer_index = 0;
  Tags tags{};

  bool operator==(const IncarnationStamp&) const = default;
};

/// The voltage reference that a setpoint in the mode kHold keeps. The setpoint itself has no value.
struct HeldReference {
  std::uint64_t version = 0;
  /// 0 if there is none.
  double value_pu = 0;
};

struct StoreHeader {
  StoreIdentity identity;
  /// Counts the header's successful writes.
  std::uint64_t generation = 0;
  std::uint64_t epoch = 0;
  /// The file has at least this many records.
  std::uint32_t record_count = 0;
  std::optional<Setpoint> setpoint;
  TableState table_state = TableState::kComplete;
  /// `setpoint` was in force and synced by a quorum.
  bool is_committed = false;
  /// See PeerState.
  std::uint8_t absent_mask = 0;
  std::uint64_t missed_version = 0;
  /// It counts only if it has the version of `setpoint`.
  IncarnationStamp stamp;
  /// The newest that this controller knows; see raise_station_target().
  Setpoint station_target;
  /// It counts only if it has the version of `setpoint`.
  HeldReference held_reference;
  /// See Replica::is_setpoint_restored().
  bool is_restored = false;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(identity, generation, epoch, record_count, setpoint, table_state, is_committed, absent_mask, missed_version,
            stamp, station_target, held_reference.version, held_reference.value_pu, is_restored);
  }
};

struct StoreContent {
  StoreHeader header;
  /// By slot. A damaged record gives version 0.
  std::vector<Binding> bindings;
  /// A copy of the header or a record is missing or has a wrong checksum.
  bool is_damaged = false;
};

/// The header's own bytes. The stamp, the station's target and the held reference follow, each with a checksum of its
/// own, because older stores lack them.
inline constexpr std::size_t kStoreHeaderBytes = 80;
using EncodedHeader = std::array<std::byte, kStoreHeaderBytes + 64 + 32 + 24>;
/// Divides the size of a sector, so that a disk writes a record atomically.
using EncodedRecord = std::array<std::byte, 64>;

[[nodiscard]] constexpr std::size_t get_header_offset(std::uint64_t generation) {
  return generation % 2 * kStoreBlockBytes;
}
[[nodiscard]] constexpr std::size_t get_record_offset(std::size_t slot) {
  return 2 * kStoreBlockBytes + slot * sizeof(EncodedRecord);
}

[[nodiscard]] EncodedHeader encode_header(const StoreHeader& header);
[[nodiscard]] EncodedRecord encode_record(const Binding& binding);
/// Returns a whole file. Sets the header's record_count.
[[nodiscard]] std::vector<std::byte> encode_store(StoreHeader header, std::span<const Binding> bindings);

/// Returns nullopt unless a copy of the header is intact and has the present format version. Accepts any bytes.
[[nodiscard]] std::optional<StoreContent> decode_store(ByteView file);

/// Returns whether the value is finite and the mode exists.
[[nodiscard]] bool is_well_formed(const Setpoint& setpoint);

}  // namespace peerex
