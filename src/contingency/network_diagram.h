#pragma once

#include "contingency/study_result.h"
#include "report/page.h"

namespace peerex {

/// Draws both LANs, the nodes that were failed and the failure groups, each in the colour of its worst case.
/// `ranked_cases` is from StudyResult::rank_cases().
void add_network_diagram(const PlantConfig& plant, std::span<const BatchJson* const> ranked_cases, HtmlPage& page);

}  // namespace peerex
