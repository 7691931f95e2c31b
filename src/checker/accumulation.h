#pragma once

#include "checker/result.h"
#include "history/stored_run.h"

// Judges a run piece by piece, so that its history can be deleted behind the checks. See
// journal/checking-a-running-plant.md.

namespace peerex {

/// A record that can still complete extends the lead-in to its first sample, until its trigger is this old.
inline constexpr TimeNs kMaxLeadInNs = 120 * kSecond;

/// Returns the start of the window for the next extend_result(). It precedes the end of `earlier` by the time for which
/// a cause can still explain a finding.
[[nodiscard]] TimeNs get_next_window_start_ns(const CheckResult& earlier, const PlantConfig& plant);
/// Returns the time from which extend_result() reads rows, for a window that starts at `window_start_ns`.
[[nodiscard]] TimeNs get_first_row_time_ns(TimeNs window_start_ns);

/// Returns the result for the time from 0 to the end of `window`. `earlier` is the result up to some instant in
/// `window`, or a default one if `window` starts at 0. Missing or damaged evidence gives Verdict::kNoVerdict.
[[nodiscard]] CheckResult extend_result(const CheckResult& earlier, StoredRun& run, TimeInterval window, int job_count,
                                        std::span<const StabilityResult> stability_results = {});

/// Returns the result of a check that could not extend `earlier`: Verdict::kNoVerdict, whose message has `error`, the
/// earlier verdict, and the first of each promise's worst violations.
[[nodiscard]] CheckResult make_failed_check_result(const CheckResult& earlier, std::string error);

/// Returns whether `result` has a unit's first voltage failure so close to its end that a trip or a pole slip within
/// the next kFailureWindowNs can still make it `outside`.
[[nodiscard]] bool has_provisional_failure(const CheckResult& result);

/// Judges a finished run whose retained rows continue its stored findings. Throws EvidenceError.
[[nodiscard]] CheckResult extend_stored_findings(StoredRun& run, std::string_view findings, int job_count,
                                                 std::span<const StabilityResult> stability_results);

}  // namespace peerex
