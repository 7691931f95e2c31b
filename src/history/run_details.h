#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "core/identifiers.h"

// history/details.json holds RunInfo::details. The members network.a and network.b are nearly all of it, so each has a
// line of its own, and a reader parses only what it needs (journal/end-of-run.md).

namespace peerex {

/// JSON texts.
struct RunDetails {
  /// Without the member `network`.
  std::string summary;
  /// Empty if the details have no member `network`.
  std::array<std::string, kLanCount> lans;
};

[[nodiscard]] std::string format_run_details(nlohmann::json details, int job_count);
/// Also accepts the single line of format version 1. Throws EvidenceError for any other text.
[[nodiscard]] RunDetails split_run_details(std::string_view text);

/// Returns the JSON object `object_text` with the LANs of `details`, if it has any, as its last member.
[[nodiscard]] std::string append_network_member(std::string object_text, const RunDetails& details);

}  // namespace peerex
