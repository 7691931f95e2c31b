#pragma once

#include <optional>

#include "campaign/run_outcome.h"

namespace peerex {

struct FailingScenario {
  Scenario scenario;
  RunDefect defect;
};

/// Runs a candidate and returns its defect, if it has one with the cause of the original.
using DefectTest = std::function<std::optional<RunDefect>(const Scenario&)>;

/// Returns a scenario with fewer units, events and settings, and a shorter duration, for which `find_defect` still
/// returns a defect. Calls `find_defect` at most `max_test_count` times. With `keeps_plant` it changes no unit
/// or setting. Deterministic.
[[nodiscard]] FailingScenario shrink_scenario(FailingScenario failure, const DefectTest& find_defect,
                                              int max_test_count, bool keeps_plant = false);

}  // namespace peerex
