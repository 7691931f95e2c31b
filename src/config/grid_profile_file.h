#pragma once

#include "config/scenario.h"
#include "config/table_reader.h"

// A stored scenario holds its profile's rows in the table [grid_profile], so that it depends on no other file.

namespace peerex {

inline constexpr std::string_view kGridProfileTable = "grid_profile";

/// Sets scenario.grid_profile from grid.profile_file, or else from [grid_profile]. Requires the scenario's plant and
/// duration.
void read_grid_profile(TableReader& root, Scenario& scenario);

/// Returns [grid_profile] with the rows for a run of `duration_ns`, and for a somewhat longer one.
[[nodiscard]] std::string format_grid_profile(const GridProfile& profile, TimeNs duration_ns);

}  // namespace peerex
