#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checker/result.h"

// The member `plugin_stability` of report.json. `peerex check` loads no plug-in, so it reads these results.

namespace peerex {

void add_stability_results(const CheckResult& result, nlohmann::ordered_json& report);

/// Returns no element if the member is absent or invalid.
[[nodiscard]] std::vector<StabilityResult> read_stability_results(const nlohmann::json& report);

}  // namespace peerex
