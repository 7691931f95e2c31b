#pragma once

#include <filesystem>

#include "core/file.h"

namespace peerex {

/// What to do with a directory that already holds a run.
enum class ExistingRun : std::uint8_t {
  kRefuse,
  kReplace,
  /// Keeps the nodes' data and deletes the rest of the run.
  kKeepNodeData,
};

/// Creates the directory and locks it until the returned descriptor is closed. Throws InputError if it cannot be used.
[[nodiscard]] FileDescriptor lock_output_directory(const std::filesystem::path& directory);

/// Creates the directory and prepares it for a run. Files that no run writes are never touched. Throws InputError if
/// the directory cannot be used. No other run can claim it until the returned descriptor is closed.
[[nodiscard]] FileDescriptor claim_run_directory(const std::filesystem::path& directory, ExistingRun policy);

/// Throws InputError if a run in `directory` would replace or delete `input_path`.
void reject_input_in_run(const std::filesystem::path& input_path, const std::filesystem::path& directory);

/// The two steps of claim_run_directory(). The first changes no file.
[[nodiscard]] FileDescriptor lock_run_directory(const std::filesystem::path& directory, ExistingRun policy);
void clear_run_directory(const std::filesystem::path& directory, ExistingRun policy);

/// The two steps of clear_run_directory(). The first is quick, and a new run may use the directory during the second.
void move_run_aside(const std::filesystem::path& directory, ExistingRun policy);
void delete_replaced_run(const std::filesystem::path& directory);

}  // namespace peerex
