#pragma once

#include <filesystem>
#include <span>

#include "checker/result.h"

namespace peerex {

class StoredRun;

/// Begins the message of the OpenQuestion that each promise of an interrupted run has.
inline constexpr std::string_view kInterruptedText = "the run was interrupted";
/// Likewise for the output of `peerex replay`.
inline constexpr std::string_view kUnverifiedReplayText = "the replay may not have the original run's rows";

/// Judges a finished run from its replay.toml, history and record files, on up to `job_count` threads. It writes
/// nothing, and the result does not depend on `job_count`. Missing or damaged evidence gives Verdict::kNoVerdict,
/// and an interrupted run at least Verdict::kUndecided.
/// Throws InputError for the output of `peerex replay`. It loads no plug-in. Unless the plant's are loaded,
/// `stability_results` must be the run's own plugin_stability_results.
[[nodiscard]] CheckResult check_run(const std::filesystem::path& run_directory, int job_count,
                                    std::span<const StabilityResult> stability_results = {});

/// Judges the window of `run`. `carried` is from a check that ended within that window. Throws EvidenceError.
[[nodiscard]] CheckResult check_stored_run(const StoredRun& run, int job_count,
                                           const CarriedEvidence* carried = nullptr,
                                           std::span<const StabilityResult> stability_results = {});

/// Makes each promise of the plant and of its units at least Verdict::kUndecided.
void mark_undecided(CheckResult& result, const std::string& message);

[[nodiscard]] CheckResult make_no_verdict_result(std::string evidence_error);

}  // namespace peerex
