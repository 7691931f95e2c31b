#pragma once

#include "checker/promise_log.h"
#include "checker/unit_evidence.h"

namespace peerex {

/// Judges the clauses of `setpoint` that concern the results that clients got.
void check_setpoint_replies(const UnitEvidence& evidence, CheckMetrics& metrics, PromiseLog& log);

}  // namespace peerex
