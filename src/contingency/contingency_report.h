#pragma once

#include "batch/batch_document.h"

namespace peerex {

/// `origin` is from make_run_origin(), and `gaps` from ShardMerge.
[[nodiscard]] std::string format_contingency_html(const BatchDocument& document, const nlohmann::json& origin,
                                                  const std::vector<std::string>& gaps);
[[nodiscard]] std::string format_contingency_summary(const BatchDocument& document,
                                                     const std::filesystem::path& output_directory);

}  // namespace peerex
