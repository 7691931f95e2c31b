#pragma once

#include "batch/isolated_tasks.h"
#include "sweep/point_groups.h"

namespace peerex {

/// Runs the group's points, and sends a message for each: the JSON array of the point and its describe_point_result(),
/// with the further member `warnings`. All but the last point run in forked processes, and get no message if they
/// crash or hang.
void run_point_group(const SweepPlan& plan, const PointGroup& group, int timeout_s, TaskContext& context);

}  // namespace peerex
