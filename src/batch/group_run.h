#pragma once

#include "batch/isolated_tasks.h"
#include "batch/run_groups.h"

namespace peerex {

/// Runs the group's members, and sends a message for each: the JSON array of its task and its
/// RunSource::describe_run(), with the further member `warnings`. All but the last run in forked processes, and get no
/// message if those end without a result.
void run_group(const RunSource& source, const RunGroup& group, int timeout_s, TaskContext& context);

}  // namespace peerex
