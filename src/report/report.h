#pragma once

#include <filesystem>
#include <string>

#include "checker/result.h"

namespace peerex {

/// Writes report.json, report.html and junit.xml. `wall_s` is the wall time of the run, checking included.
void write_reports(const std::filesystem::path& run_directory, const CheckResult& result, double wall_s,
                   int job_count = 1);

/// For a second check of a run: writes the reports unless they exist and state the same verdicts. Reports that it
/// replaces for the first time are kept as original.NAME. Returns the wall time of the run, or 0 if that is not known.
double refresh_reports(const std::filesystem::path& run_directory, const CheckResult& result, int job_count);

/// Returns the verdict's name, padded to `width`.
[[nodiscard]] std::string format_verdict(Verdict verdict, int width, bool use_color);
/// Returns a line for each promise, with its first violations below it.
[[nodiscard]] std::string format_promise_lines(const CheckResult& result, bool use_color);
/// Returns the terminal summary, which ends with a newline.
[[nodiscard]] std::string format_summary(const std::filesystem::path& run_directory, const CheckResult& result,
                                         double wall_s, bool use_color);

/// Returns 0 if all promises held, 1 for kFail and kOutside, and 3 for kNoVerdict.
[[nodiscard]] int get_exit_status(Verdict verdict);

}  // namespace peerex
