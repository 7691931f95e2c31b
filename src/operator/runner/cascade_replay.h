#pragma once

#include <span>

#include "config/scenario.h"

namespace peerex {

/// Returns the scenario that repeats a run of `cascade`, from the replay.toml of each station. It ends with the
/// shortest of them. select_station() gives each station its own events in their order, which its digest depends on.
/// The stations of cascade.station_losses_ns were killed, and have the grid events that the others have applied.
[[nodiscard]] Scenario merge_station_replays(Scenario cascade, std::vector<Scenario> stations);

}  // namespace peerex
