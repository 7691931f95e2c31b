#pragma once

#include "cli/shared_options.h"

namespace peerex {

[[nodiscard]] Option make_run_directory_option(std::string name, std::filesystem::path& run_directory);

/// Throws InputError unless `run_directory` holds some file of a run, however damaged.
void require_run_directory(const std::filesystem::path& run_directory);

/// Checks a stored run or cascade again, prints its summary, and returns the exit status.
[[nodiscard]] int check_run_directory(const std::filesystem::path& run_directory, int job_count);

}  // namespace peerex
