#pragma once

#include "checker/promise_log.h"
#include "checker/unit_evidence.h"

namespace peerex {

/// Replaces a safety clause whose breach follows one of UnitEvidence::erasures. It is always beyond the premise.
inline constexpr Clause kSetpointErased{.name = "setpoint_erased", .is_irreparable = true};

/// Judges the clauses of `setpoint` that concern the results that clients got.
void check_setpoint_replies(const UnitEvidence& evidence, CheckMetrics& metrics, PromiseLog& log);

}  // namespace peerex
