#pragma once

#include "checker/promise_log.h"
#include "checker/unit_evidence.h"

// Faults beyond the premise can open a unit's control loop although no healthy bridge misses a cycle.

namespace peerex {

/// Judges, under `freshness`, the intervals from `in_service_ns` on in which all bridges are unhealthy and apply no
/// command. `final_cycles` end with the window.
void check_control_gaps(const UnitEvidence& evidence, TimeNs in_service_ns, TimeInterval final_cycles, PromiseLog& log);

/// Leaves `voltage` undecided if the field may not respond to the voltage throughout `final_cycles`. The stability
/// test assumes that it does, and an unregulated voltage can need many seconds to leave its band.
void check_final_feedback(const UnitEvidence& evidence, TimeInterval final_cycles, PromiseResult& voltage);

}  // namespace peerex
