#pragma once

namespace peerex {

/// A gateway that lacks the other's write notices polls one controller of each unit with this period. A confirmation
/// lasts long enough for one poll to be lost.
inline constexpr int kConfirmationPeriodCycles = 2;

}  // namespace peerex
