#pragma once

#include "checker/evidence/carried_evidence.h"
#include "checker/result.h"
#include "history/stored_run.h"

// A check verifies a record against the sensor's samples only while the history has them. It then stores a checksum of
// the files, against which the run's last check verifies every copy again.

namespace peerex {

/// Its evidence is a file, which can be damaged after an earlier check.
inline constexpr std::string_view kRecordFileClause = "false_complete";

/// Returns the checksums of the records at `locations`: those in `known`, and otherwise those of their files.
/// `verified` are the outcomes of the present check. All lists are sorted by trigger cycle and sensor.
[[nodiscard]] std::vector<CarriedEvidence::FileChecksum> update_file_checksums(
    const StoredRun& run, std::span<const CarriedEvidence::RecordLocation> locations,
    std::span<const CarriedEvidence::FileChecksum> known, std::span<const RecordOutcome> verified, int job_count);

/// Adds a breach to `total` for each copy at `locations` that is missing or differs from its entry in `checksums`, and
/// updates the copies of the record's outcome. A record without a checksum only has to exist.
void check_stored_copies(const StoredRun& run, std::span<const CarriedEvidence::RecordLocation> locations,
                         std::span<const CarriedEvidence::FileChecksum> checksums, int job_count, CheckResult& total);

}  // namespace peerex
