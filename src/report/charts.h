#pragma once

#include "checker/result.h"
#include "history/stored_run.h"
#include "report/overview.h"
#include "report/page.h"

// Charts of a run's history. Each has a bounded number of points, and keeps the extreme values of its window.
// An `overview` supplies the time before its end.

namespace peerex {

/// Terminal voltage, the twin's voltage, the reference and the limits of the voltage promise.
[[nodiscard]] Chart make_voltage_chart(const StoredRun& run, const CheckResult& result, UnitId unit,
                                       TimeInterval window, const Overview& overview = {});
/// The worst control latency of `units`, to the first copy and on each LAN, and the deadline. A lost message has no
/// latency, so bands mark the losses.
[[nodiscard]] Chart make_latency_chart(const StoredRun& run, std::span<const UnitId> units, TimeInterval window,
                                       int job_count, const Overview& overview = {});
/// Each controller's published commands and, dashed, the shadow commands of `highlighted_node` if it is a controller,
/// or its applied commands if it is a bridge. It has one point per cycle, so `window` must be short.
[[nodiscard]] Chart make_command_chart(const StoredRun& run, UnitId unit, NodeId highlighted_node, TimeInterval window);

/// One row for each controller: grey while it published commands, amber while it ran without publishing.
[[nodiscard]] std::vector<TimelineRow> make_state_rows(const StoredRun& run, UnitId unit, TimeInterval window);

}  // namespace peerex
