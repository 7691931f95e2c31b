#pragma once

#include "report/page.h"
#include "sweep/sweep_result.h"

namespace peerex {

/// Returns charts of the promises' margins over the numeric axis with the most values, one for each combination of the
/// other axes. Without a numeric axis, one chart has the point numbers. Bands show the verdicts other than a pass.
[[nodiscard]] std::vector<Chart> make_margin_charts(const SweepResult& result);

}  // namespace peerex
