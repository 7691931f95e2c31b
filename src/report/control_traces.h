#pragma once

#include <nlohmann/json.hpp>

#include "checker/result.h"
#include "history/stored_run.h"
#include "report/page.h"

// The slowest and the first lost control message that breached `deadline`, hop by hop; see docs/network.md.

namespace peerex {

/// Replaces the runtime's `control_traces` in report.json with `worst_control_messages` and `changed_settings`.
void add_control_trace_members(const StoredRun& run, const CheckResult& result, nlohmann::ordered_json& report);
/// Returns the lines that describe `traces`, which is a report's `worst_control_messages`.
[[nodiscard]] std::vector<std::string> describe_control_traces(const nlohmann::json& traces);
/// Returns the lines of the terminal summary; empty if no message was late or lost.
[[nodiscard]] std::string format_control_traces(const StoredRun& run, const CheckResult& result);
void add_control_trace_section(const StoredRun& run, const CheckResult& result, HtmlPage& page);

}  // namespace peerex
