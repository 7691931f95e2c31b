#pragma once

#include "config/grid_profile.h"

namespace peerex {

/// Returns the rows of a profile's CSV text. A frequency must be near `rated_frequency_hz`. Throws InputError with
/// `source_name`, the line and the cause.
[[nodiscard]] std::vector<GridProfileRow> parse_profile_csv(std::string text, const std::string& source_name,
                                                            double rated_frequency_hz);

/// Returns CSV text that parses to exactly `rows`, which parse_profile_csv() returned.
[[nodiscard]] std::string format_profile_csv(std::span<const GridProfileRow> rows);

}  // namespace peerex
