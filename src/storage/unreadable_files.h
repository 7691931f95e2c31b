#pragma once

#include <filesystem>
#include <functional>

namespace peerex {

/// Calls `read`, which reads the file or directory `path` below `run_directory`/nodes. If the medium or the permissions
/// make that fail, moves `path` below `run_directory`/unreadable, prints the cause and returns false. The move keeps
/// the node from overwriting or deleting what may become readable again. Rethrows any other error.
[[nodiscard]] bool read_or_quarantine(const std::filesystem::path& run_directory, const std::filesystem::path& path,
                                      const std::function<void()>& read);

}  // namespace peerex
