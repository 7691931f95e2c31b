#pragma once

#include "simulator/engine/node_group.h"

namespace peerex {

/// Starts loading the history rows, readings and firing slots that the steps use, so that their cache misses overlap.
void prefetch_steps(SimulatedPlant& plant, std::span<const ReadyStep> steps);

}  // namespace peerex
