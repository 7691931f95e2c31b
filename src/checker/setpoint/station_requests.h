#pragma once

#include "checker/setpoint/request_log.h"

// A request in a station's mode depends on the other units too. See docs/joint-control.md.

namespace peerex {

class UnitEvidence;

/// Returns whether `attempt` is in a station's mode, and any unit had got its request id with another mode or value.
/// O(attempt count) in such a mode.
[[nodiscard]] bool has_station_conflict(const UnitEvidence& evidence, const RequestAttempt& attempt);

/// Returns whether `attempt` is a retry or a conditional attempt in a station's mode, and its gateway cannot exclude a
/// newer request that left the unit's setpoint as it was: one that skipped the unit, or that set the target through
/// another. `first` is the first attempt of the id. O(attempt count) in such a mode.
[[nodiscard]] bool may_expire_by_other_request(const UnitEvidence& evidence, const RequestAttempt& attempt,
                                               const RequestAttempt& first);

/// Returns whether `attempt` is conditional or in a joint mode, and its unit had a concurrent request. That can break
/// the condition, or keep it from setting the target. O(the unit's attempt count) for such an attempt.
[[nodiscard]] bool may_be_overtaken(const UnitEvidence& evidence, const RequestAttempt& attempt);

}  // namespace peerex
