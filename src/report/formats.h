#pragma once

#include <string>

#include "checker/result.h"
#include "history/stored_run.h"

// The report files as text. Without `run`, which no_verdict implies, they hold only what `result` has
// and, on the page, the unverified origin and settings.

namespace peerex {

inline constexpr int kReportFormatVersion = 1;

[[nodiscard]] std::string format_json_report(const StoredRun* run, const CheckResult& result, double wall_s);
[[nodiscard]] std::string format_html_report(const std::filesystem::path& run_directory, const StoredRun* run,
                                             const CheckResult& result, double wall_s, int job_count);
[[nodiscard]] std::string format_junit_report(const CheckResult& result, double wall_s);

}  // namespace peerex
