#pragma once

#include <bitset>

#include "simulator/engine/simulated_plant.h"

namespace peerex {

using UnitSet = std::bitset<kMaxUnitsPerStation>;

/// Starts loading what the simulator reads and writes for the next steps of `nodes`. The calling thread runs those
/// nodes and the trackers of tracked_units. See journal/step-memory.md.
void prefetch_steps(SimulatedPlant& plant, std::span<const NodeId> nodes, const UnitSet& tracked_units);

}  // namespace peerex
