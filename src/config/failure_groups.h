#pragma once

#include "config/event.h"
#include "config/plant.h"
#include "config/table_reader.h"

namespace peerex {

/// The `type` of an [[event]] whose targets are failure groups. The loader replaces it by an event for each member.
inline constexpr std::string_view kGroupFailureType = "group_failure";

/// Reads the [[failure_group]] tables of `root`. Requires the layout and the topology of `plant`.
[[nodiscard]] std::vector<FailureGroup> read_failure_groups(TableReader& root, const PlantConfig& plant);
[[nodiscard]] std::string format_failure_groups(const PlantConfig& plant);

/// Returns kCrash for a node, kLinkDown for a link and kSwitchReboot for a switch.
[[nodiscard]] EventType get_failure_type(const FailureGroup::Member& member, const Layout& layout);

}  // namespace peerex
