#pragma once

#include "config/scenario.h"

namespace peerex {

/// Tunes the allocator of a process that runs one MemoryRun after another, or forks from one.
void prepare_job_heap();

/// Returns the memory of a MemoryRun of `scenario` in which each sensor captures one record.
[[nodiscard]] double estimate_run_bytes(const Scenario& scenario);

/// Returns how many runs of `run_bytes`, up to `job_count`, fit in the memory that this process may use.
/// Throws InputError if none does.
[[nodiscard]] int count_fitting_jobs(double run_bytes, int job_count);

}  // namespace peerex
