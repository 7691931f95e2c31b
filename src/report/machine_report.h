#pragma once

#include <nlohmann/json_fwd.hpp>

#include "history/stored_run.h"
#include "report/overview.h"
#include "report/page.h"

// What the machines did in kV, MW and kA, and what the grid did to them.

namespace peerex {

/// Adds `terminal` to each element of report["units"] whose unit has a rating.
void add_machine_members(const StoredRun& run, nlohmann::ordered_json& report);

/// Adds nothing for a plant without ratings, governors and a profile.
void add_machine_section(const StoredRun& run, const Overview& overview, int job_count, HtmlPage& page);

}  // namespace peerex
