#pragma once

#include "batch/shard_merge.h"
#include "sweep/sweep_plan.h"

namespace peerex {

struct SweepOptions {
  BatchOptions batch;
  SweepPlan plan;
  /// Passing points get a scenario file too.
  bool keeps_all_points = false;
};

/// Runs and checks the shard's points, and writes sweep.json, sweep.html and points/. Throws InputError, before it
/// changes anything, for an invalid point or an unusable directory. Requires that the caller has only one thread.
[[nodiscard]] BatchDocument run_sweep(SweepOptions options);

/// Writes what run_sweep() would have written for all shards together.
[[nodiscard]] BatchDocument merge_sweep(const ShardMerge& merge, const BatchOptions& options);

}  // namespace peerex
