#pragma once

#include <nlohmann/json_fwd.hpp>

#include "network/lan.h"

namespace peerex {

/// Returns the LAN's counters in the form of report.json; docs/network.md lists the keys.
[[nodiscard]] nlohmann::json make_lan_statistics(const Lan& lan);

}  // namespace peerex
