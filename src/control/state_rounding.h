#pragma once

#include "control/regulator.h"

// Peers exchange their regulator states in single precision, so each keeps its own state in that precision too.
// See journal/compact-peer-state.md.

namespace peerex {

/// Rounds each component to an adjacent normal float, or to 0 below their range. A normal float does not change.
/// The threshold is a function of `cycle` alone, so it is equal on all peers. Its distribution over consecutive cycles
/// is uniform, so increments below the resolution accumulate at their true rate and no filter or ramp stalls.
void round_state(RegulatorState& state, Cycle cycle);

/// Advances `state` to the end of `cycle` as a controller does.
inline RegulatorOutput step_and_round(const Regulator& regulator, const Measurement& measurement,
                                      const Setpoint& setpoint, Cycle cycle, RegulatorState& state) {
  const RegulatorOutput output = regulator.step(measurement, setpoint, state);
  round_state(state, cycle);
  return output;
}

}  // namespace peerex
