#pragma once

#include <filesystem>

namespace peerex {

/// This file replaces the content of an archive's data directory if the archive ran on a host that had failed at the
/// end of the run, so that its records could not be copied. Its text names the host.
[[nodiscard]] inline std::filesystem::path get_unavailable_notice_path(const std::filesystem::path& data_directory) {
  return data_directory / "unavailable.txt";
}

}  // namespace peerex
