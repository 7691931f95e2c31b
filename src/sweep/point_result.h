#pragma once

#include "batch/batch_document.h"

namespace peerex {

/// Returns the members `verdict`, `digest`, `findings`, `promises` and `metrics` of a point in sweep.json.
[[nodiscard]] BatchJson describe_point_result(const CheckResult& result);

[[nodiscard]] Verdict get_json_verdict(const BatchJson& point_or_promise);

}  // namespace peerex
