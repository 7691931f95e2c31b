#pragma once

#include "contingency/study_plan.h"

namespace peerex {

/// Returns warnings about the cases that the scenario's own faults, or a single failure by itself, can put beyond the
/// premise. It gives each node its whole time to rejoin, so a run can stay within the premise despite a warning.
[[nodiscard]] std::vector<std::string> forecast_premise_breaches(const StudyPlan& plan, int job_count);

}  // namespace peerex
