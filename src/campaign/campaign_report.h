#pragma once

#include "campaign/campaign.h"

namespace peerex {

/// Returns campaign.json as it is until the campaign ends, with the verdict "no_verdict".
[[nodiscard]] std::string format_unfinished_campaign_json(const CampaignOptions& options);
[[nodiscard]] std::string format_campaign_json(const CampaignOptions& options, const CampaignResult& result);
[[nodiscard]] std::string format_campaign_summary(const CampaignOptions& options, const CampaignResult& result);

}  // namespace peerex
