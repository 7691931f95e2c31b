#pragma once

#include <nlohmann/json_fwd.hpp>

#include "network/analysis/analysis.h"

namespace peerex {

/// Returns the text of `peerex analyze`. Flows, ports and devices with identical figures share a row.
[[nodiscard]] std::string format_analysis(const NetworkAnalysis& analysis);

/// Returns the document of `peerex analyze --json`, which lists every flow and port. An unbounded figure is null.
[[nodiscard]] nlohmann::json make_analysis_json(const NetworkAnalysis& analysis);

}  // namespace peerex
