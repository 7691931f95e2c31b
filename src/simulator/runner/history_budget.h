#pragma once

#include "simulator/runner/runner.h"

namespace peerex {

/// Returns the size of a healthy plant's history for one second of plant time.
[[nodiscard]] double estimate_history_bytes_per_s(const PlantConfig& plant);

/// How a run with a fixed duration keeps its history within a limit. The times depend on nothing but the plant and
/// that limit, so a resumed run makes the checks of an uninterrupted one.
struct CheckSchedule {
  /// Retention keeps or deletes whole segments.
  TimeNs segment_ns = 0;
  TimeNs check_interval_ns = 0;
};

/// Returns nullopt if the run keeps its whole history: options.history.retention_bytes is 0 or suffices. With
/// `has_findings`, the run continues one that was checked as it went, and so gets a schedule whatever its limit.
[[nodiscard]] std::optional<CheckSchedule> plan_checks(const Scenario& scenario, const RunOptions& options,
                                                       bool has_findings = false);

/// Returns the bytes that the checkpoints of each station may take. Throws InputError if the disk of the output
/// directory, which need not exist, cannot hold the run.
[[nodiscard]] std::uint64_t divide_disk_space(const Scenario& scenario, const RunOptions& options);

}  // namespace peerex
