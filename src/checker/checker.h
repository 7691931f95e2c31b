#pragma once

#include <filesystem>

#include "checker/result.h"

namespace peerex {

class StoredRun;
struct PlantConfig;

/// Judges a finished run from its replay.toml, history and record files, on up to `job_count` threads. It writes
/// nothing, and the result does not depend on `job_count`. Missing or damaged evidence gives Verdict::kNoVerdict.
[[nodiscard]] CheckResult check_run(const std::filesystem::path& run_directory, int job_count);

/// Judges the window of `run`. `carried` is from a check that ended within that window. Throws EvidenceError.
[[nodiscard]] CheckResult check_stored_run(const StoredRun& run, int job_count,
                                           const CarriedEvidence* carried = nullptr);

/// Returns whether a `pass` of the plant's `voltage` includes the stability of its final operating point. The checker
/// runs no plug-in.
[[nodiscard]] bool can_probe_stability(const PlantConfig& plant);

[[nodiscard]] CheckResult make_no_verdict_result(std::string evidence_error);

}  // namespace peerex
