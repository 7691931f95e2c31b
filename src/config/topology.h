#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "core/identifiers.h"
#include "core/time.h"

namespace peerex {

/// Index into LanTopology::devices. A node's DeviceId equals its NodeId; switches follow the nodes.
using DeviceId = std::uint16_t;
inline constexpr DeviceId kNoDevice = 0xffff;

/// A node or a switch, with its full-duplex link towards the root switch. The device identifies that link.
struct Device {
  /// "u07.c2" or "a.hall".
  std::string name;
  /// "u07.c2/a" or "a.hall/up"; empty for the root.
  std::string link_name;
  /// kNoDevice for the root.
  DeviceId parent = kNoDevice;
  double rate_mbit_s = 0;
  TimeNs delay_ns = 0;
};

/// A tree whose leaves are all the nodes of a station.
struct LanTopology {
  std::vector<Device> devices;
};

using Topology = std::array<LanTopology, kLanCount>;

}  // namespace peerex
