#pragma once

#include <nlohmann/json_fwd.hpp>

#include "campaign/campaign.h"

namespace peerex {

/// Returns campaign.json as it is until the campaign ends, with the verdict "no_verdict".
[[nodiscard]] std::string format_unfinished_campaign_json(const CampaignOptions& options);
[[nodiscard]] std::string format_campaign_json(const CampaignOptions& options, const CampaignResult& result);
/// `origin` is from make_run_origin().
[[nodiscard]] std::string format_campaign_html(const CampaignOptions& options, const CampaignResult& result,
                                               const nlohmann::json& origin);
[[nodiscard]] std::string format_campaign_summary(const CampaignOptions& options, const CampaignResult& result);

}  // namespace peerex
