#pragma once

#include "campaign/run_outcome.h"
#include "checker/result.h"
#include "history/stored_run.h"

namespace peerex {

/// Returns one run's part of the tables "totals", "events", "variants", "circumstances" and "features", which
/// docs/campaigns.md defines. It counts the events that the history shows to have started.
[[nodiscard]] std::map<std::string, CountTable> measure_coverage(const CampaignSchedule& schedule, const StoredRun& run,
                                                                 const CheckResult& result);

}  // namespace peerex
