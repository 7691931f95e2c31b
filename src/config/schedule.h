#pragma once

#include "config/plant.h"

namespace peerex {

/// A steady start boots every node this many cycles before time 0, with the machines frozen in equilibrium and no
/// sensor noise. Nodes must have discovered each other and be driving when the warm-up ends.
inline constexpr Cycle kWarmUpCycleCount = 128;

/// When a node runs, by its own clock. Its step for cycle c latches its inputs at
/// (c - first_cycle) * cycle_ns + latch_offset_ns, and its outputs are released execution_ns later.
struct NodeSchedule {
  TimeNs cycle_ns = 0;
  /// Includes the unit's phase, so it can exceed cycle_ns.
  TimeNs latch_offset_ns = 0;
  TimeNs execution_ns = 0;
};

/// Returns the offset of the unit's sampling and firing instant, in [0, cycle).
[[nodiscard]] TimeNs get_unit_phase_ns(const PlantConfig& plant, UnitId unit);

[[nodiscard]] NodeSchedule get_node_schedule(const PlantConfig& plant, NodeId node);

}  // namespace peerex
