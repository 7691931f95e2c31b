#pragma once

#include <cstddef>
#include <cstdint>

#include "core/enum_names.h"

namespace peerex {

/// Zero-based index of a node within its station; see Layout.
using NodeId = std::uint16_t;
/// Zero-based index of a unit within its station: u07 is 6.
using UnitId = std::uint16_t;

inline constexpr NodeId kNoNode = 0xffff;
inline constexpr UnitId kNoUnit = 0xffff;

inline constexpr std::size_t kMaxUnitsPerStation = 99;
inline constexpr std::size_t kControllersPerUnit = 4;
inline constexpr std::size_t kMaxSensorsPerUnit = 8;
inline constexpr std::size_t kMaxBridgesPerUnit = 8;

enum class NodeRole : std::uint8_t { kController, kSensor, kBridge, kGateway, kArchive };
constexpr auto get_enum_names(NodeRole) { return make_names("controller", "sensor", "bridge", "gateway", "archive"); }

/// 0 is LAN A and 1 is LAN B.
using LanId = std::uint8_t;
inline constexpr std::size_t kLanCount = 2;

/// Bit n selects LAN n.
using LanMask = std::uint8_t;
inline constexpr LanMask kBothLans = 0b11;

/// In strict priority order, highest first.
enum class TrafficClass : std::uint8_t { kControl, kSetpoint, kStatus, kDiscovery, kRecord };
constexpr auto get_enum_names(TrafficClass) {
  return make_names("control", "setpoint", "status", "discovery", "record");
}
inline constexpr std::size_t kTrafficClassCount = 5;

}  // namespace peerex
