#pragma once

#include "cluster/link/placement.h"

namespace peerex {

/// Spreads a plant over the hosts host1, host2 and so on, without addresses or a key. The first hosts share the
/// stations. Each further one gets a rack: rack 1 of each station, then rack 2, and so on.
/// Throws InputError if some host would have nothing.
[[nodiscard]] Placement make_default_placement(const PlantConfig& plant, int host_count);

/// Gives the hosts, in the order of their names, the addresses and ports of `addresses`.
/// Throws InputError if their numbers differ.
void assign_addresses(Placement& placement, std::span<const HostAddress> addresses);

}  // namespace peerex
