#pragma once

#include <nlohmann/json.hpp>

#include "cluster/takeover/cluster_state.h"
#include "config/plant.h"

// The verdict of a plant on several hosts, over all of its runs since `up`.

namespace peerex {

/// Returns the content of runs.json for the runs with `stop_count`.
[[nodiscard]] nlohmann::json describe_runs(const ClusterState& state, std::uint64_t stop_count,
                                           const Placement& placement, const TimingConfig& timing);

/// Returns a line for each interval of a document of describe_runs(), and one for the verdict.
[[nodiscard]] std::string format_runs(const nlohmann::json& document);
/// Returns the last line of format_runs().
[[nodiscard]] std::string format_total_verdict(std::string_view verdict);

}  // namespace peerex
