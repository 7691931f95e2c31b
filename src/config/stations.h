#pragma once

#include <bitset>
#include <string>

namespace peerex {

inline constexpr int kMaxStationCount = 16;

/// Indexed by the zero-based station index.
using StationSet = std::bitset<kMaxStationCount>;
/// Every station, whatever plant.station_count is.
inline constexpr StationSet kAllStations{~0ULL};

[[nodiscard]] inline std::string get_station_name(int station) { return "s" + std::to_string(station + 1); }

}  // namespace peerex
