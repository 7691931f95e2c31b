#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checker/result.h"

namespace peerex {

/// Returns `margin_pct`, the unused share of the limit, with its `quantity`, `value` and `limit`. The margin is
/// negative exactly if the promise is breached, and null, without the other members, if it was neither breached nor
/// passed. A breach that no measured value shows, such as a missed cycle, counts its violations against a limit of 0,
/// and has the margin -100%.
[[nodiscard]] nlohmann::ordered_json describe_margin(const PromiseResult& result);

}  // namespace peerex
