#pragma once

#include "batch/shard_merge.h"
#include "contingency/study_plan.h"

namespace peerex {

/// Runs and checks the shard's cases, and writes contingency.json, .html and .csv and cases/. Throws InputError,
/// before it changes anything, for an invalid scenario or an unusable directory. Requires that the caller has only one
/// thread.
[[nodiscard]] BatchDocument run_contingency(const StudyDefinition& definition, const BatchOptions& options);

/// Returns the shard's cases as CSV. It runs only the base case, and warns as run_contingency() does.
[[nodiscard]] std::string format_case_list(const StudyDefinition& definition, const BatchOptions& options);

/// Writes what run_contingency() would have written for all shards together.
[[nodiscard]] BatchDocument merge_contingency(const ShardMerge& merge, const BatchOptions& options);

}  // namespace peerex
