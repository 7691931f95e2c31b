#pragma once

#include "batch/shard_merge.h"
#include "campaign/campaign_result.h"

namespace peerex {

struct CampaignOptions {
  BatchOptions batch;
  CampaignDefinition definition;
  /// Replaces the product's nodes, if set.
  NodeFactory create_node;
  /// Of this many runs, the last is also saved and restored; 0 for none. It is odd, because the parity of a run's index
  /// decides whether it is within the premise. It has no effect with `create_node`.
  int restore_interval = 21;
};

/// Runs and checks the shard's schedules, shrinks the failures, and writes campaign.json, campaign.html and failures/.
/// Throws InputError, before it changes anything, for an invalid plant or override or an unusable directory. Requires
/// that the caller has only one thread.
[[nodiscard]] BatchDocument run_campaign(CampaignOptions options);

/// Writes what run_campaign() would have written for all shards together.
[[nodiscard]] BatchDocument merge_campaign(const ShardMerge& merge, const BatchOptions& options);

}  // namespace peerex
