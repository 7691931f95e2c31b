#pragma once

#include "core/time.h"

// The figures in the promises that several checkers use. docs/guarantees.md explains each.

namespace peerex {

/// A node's time to rejoin after a fault that kept its memory, and after a restart.
inline constexpr Cycle kResumeCycleCount = 10;
inline constexpr Cycle kRestartCycleCount = 100;
/// A cold unit's time to enter service: the sensors' time to rejoin, and then the controllers'.
inline constexpr Cycle kStartUpCycleCount = 2 * kRestartCycleCount;

/// How long after a grid event or a reference step a voltage excursion can be excused.
inline constexpr TimeNs kSettlingNs = 5 * kSecond;
/// A unit's time to recover its voltage after faults beyond the premise. A stabiliser that lost its state during a
/// rotor swing needs up to 11.8 s.
inline constexpr TimeNs kControlLossSettlingNs = 15 * kSecond;

}  // namespace peerex
