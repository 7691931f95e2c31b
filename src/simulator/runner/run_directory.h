#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "core/file.h"

namespace peerex {

/// What to do with a directory that already holds a run.
enum class ExistingRun : std::uint8_t {
  kRefuse,
  kReplace,
  /// Keeps the nodes' data and deletes the rest of the run.
  kKeepNodeData,
  /// Keeps the run, and deletes only its reports.
  kResume,
  /// The caller has locked and prepared the directory, so claiming it does nothing.
  kClaimed,
};

/// The subdirectory with what a host needs to resume a run, and with its interrupted executions.
inline constexpr std::string_view kRecoveryDirectory = "recovery";

/// An empty file in a run that a return to a snapshot has ended. No run may replace that one, wherever it is.
inline constexpr std::string_view kEndedRunMarkerPath = "operator/ended_run";

/// Creates the directory and locks it until the returned descriptor is closed. Throws InputError if it cannot be used,
/// or is still locked after `timeout`.
[[nodiscard]] FileDescriptor lock_output_directory(const std::filesystem::path& directory,
                                                   std::chrono::milliseconds timeout = {});

/// Creates the directory and prepares it for a run. Files that no run writes are never touched. Throws InputError if
/// the directory cannot be used. No other run can claim it until the returned descriptor is closed.
[[nodiscard]] FileDescriptor claim_run_directory(const std::filesystem::path& directory, ExistingRun policy);

/// Throws InputError if a run in `directory` would replace or delete `input_path`.
void reject_input_in_run(const std::filesystem::path& input_path, const std::filesystem::path& directory);

/// The two steps of claim_run_directory(). The first changes no file.
[[nodiscard]] FileDescriptor lock_run_directory(const std::filesystem::path& directory, ExistingRun policy);
void clear_run_directory(const std::filesystem::path& directory, ExistingRun policy);
/// What lock_run_directory() checks once it has the lock.
void check_run_directory(const std::filesystem::path& directory, ExistingRun policy);

/// The two steps of clear_run_directory(). The first is quick, and a new run may use the directory during the second.
void move_run_aside(const std::filesystem::path& directory, ExistingRun policy,
                    const std::filesystem::path& kept_path = {});
void delete_replaced_run(const std::filesystem::path& directory);

/// Returns the elements of one of a run's directories, such as `history`, that a run has written.
[[nodiscard]] std::vector<std::filesystem::path> list_run_files(const std::filesystem::path& directory);

/// Moves the run's files, except kRecoveryDirectory, to the new directory `destination`.
void move_run_entries(const std::filesystem::path& directory, const std::filesystem::path& destination);

}  // namespace peerex
