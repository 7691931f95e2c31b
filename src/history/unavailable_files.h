#pragma once

#include <filesystem>

namespace peerex {

/// This file replaces the content of an archive's data directory if the archive ran on a host that had failed at the
/// end of the run, so that its records could not be copied. Its text names the host.
[[nodiscard]] inline std::filesystem::path get_unavailable_notice_path(const std::filesystem::path& data_directory) {
  return data_directory / "unavailable.txt";
}

/// This file is in the copy of an archive's data directory if its host had left the run when the copy was made. The
/// history then need not explain why a record's files are missing.
[[nodiscard]] inline std::filesystem::path get_later_changes_notice_path(const std::filesystem::path& data_directory) {
  return data_directory / "later_changes.txt";
}

/// `nodes` of a running plant's earlier run is a symbolic link with this target, which later runs have changed.
inline constexpr const char* kEarlierRunNodesTarget = "../../nodes";
/// This empty file identifies an earlier run also in a copy that has replaced the link with a directory.
inline constexpr const char* kEarlierRunMarkerName = "earlier_run";

}  // namespace peerex
