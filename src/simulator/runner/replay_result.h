#pragma once

#include "simulator/runner/runner.h"

namespace peerex {

/// Returns the result that the reports of a finished replay show: the verdicts of the whole original run, with the
/// replay's own digest. A window lacks the earlier evidence that a verdict of its own would need.
[[nodiscard]] CheckResult quote_original_result(const RunOptions& options);

}  // namespace peerex
