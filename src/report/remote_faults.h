#pragma once

#include <span>

#include "report/cascade_report.h"

namespace peerex {

/// Changes a unit's `voltage` from kFail to kOutside if units of other stations that were beyond their premise explain
/// all of its violations. It removes no violation, so no verdict falls below kOutside.
void attribute_remote_faults(std::span<StationSummary> summaries);

}  // namespace peerex
