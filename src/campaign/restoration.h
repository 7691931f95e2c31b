#pragma once

#include "campaign/run_outcome.h"
#include "simulator/runner/runner.h"

namespace peerex {

inline constexpr const char* kRestorationCause = "restoration";

/// A child process runs `scenario` until an instant that its seed selects, and saves it. This process then continues
/// from that checkpoint. Returns a defect unless the digest and the verdict are those of `uninterrupted`.
/// Requires that the caller has only one thread.
[[nodiscard]] std::optional<RunDefect> test_restoration(const Scenario& scenario, const RunOptions& options,
                                                        const CheckResult& uninterrupted, TaskChannel& channel);

}  // namespace peerex
