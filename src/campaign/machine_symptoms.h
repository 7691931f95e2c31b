#pragma once

#include <string_view>

#include "history/stored_run.h"

namespace peerex {

/// Returns "tripped", "slipped" or "off_setpoint" if a glance at the unit's trace shows that, and otherwise "".
/// It tests the checker, so it is deliberately coarse and shares no code with src/checker.
[[nodiscard]] std::string_view find_machine_symptom(const StoredRun& run, UnitId unit);

}  // namespace peerex
