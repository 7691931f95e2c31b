#pragma once

#include <optional>

#include "cluster/link/placement.h"

namespace peerex {

/// Returns why no other host may take over the simulator of station 1, or nullopt if any may.
[[nodiscard]] std::optional<std::string> find_takeover_obstacle(const Placement& placement, const Layout& layout);

/// Returns the hosts that may run the simulator, in order of preference.
[[nodiscard]] std::vector<HostId> list_candidates(const Placement& placement, const Layout& layout);

/// Returns the placement of a run whose simulator is on `owner`. The sensors and bridges of the station's host go with
/// the simulator; every other node stays with its disk.
[[nodiscard]] Placement make_run_placement(Placement placement, const Layout& layout, HostId owner);

}  // namespace peerex
