#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checker/result.h"
#include "history/stored_run.h"
#include "report/page.h"

// The larger sections of report.html.

namespace peerex {

[[nodiscard]] Severity get_severity(Verdict verdict);
[[nodiscard]] TableCell make_verdict_cell(Verdict verdict);
[[nodiscard]] ChartBand make_violation_band(const Violation& violation);

void add_promise_table(const CheckResult& result, HtmlPage& page);
/// The events, the times beyond the premise and the violations, on one time axis, and a table of the events.
void add_timeline_section(const StoredRun& run, const CheckResult& result, HtmlPage& page);
/// A table of the violations, and close views.
void add_violation_section(const StoredRun& run, const CheckResult& result, HtmlPage& page);
/// A close view of each rejoin.
void add_rejoin_section(const StoredRun& run, const CheckResult& result, HtmlPage& page);
/// Link load and port statistics, from an element of RunDetails::lans.
void add_lan_section(std::string_view name, std::string_view lan_json, HtmlPage& page);
/// CPU time per step and pacing lag, from RunDetails::summary.
void add_runtime_sections(const nlohmann::json& details, HtmlPage& page);

}  // namespace peerex
