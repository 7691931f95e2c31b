#pragma once

#include "batch/batch_document.h"
#include "config/scenario.h"

namespace peerex {

/// `origin` is from make_run_origin(), and `gaps` from ShardMerge. `user_plant` is the scenario as the campaign loaded
/// it; nullptr for generated plants and for a merge.
[[nodiscard]] std::string format_campaign_html(const BatchDocument& document, const nlohmann::json& origin,
                                               const std::vector<std::string>& gaps = {});
[[nodiscard]] std::string format_campaign_summary(const BatchDocument& document,
                                                  const std::filesystem::path& output_directory);

}  // namespace peerex
