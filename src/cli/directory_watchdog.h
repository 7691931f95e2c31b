#pragma once

#include <filesystem>
#include <thread>

namespace peerex {

/// Starts a thread that ends the process with status 3 once `path` has been deleted, moved or replaced. A plant opens
/// its files by path, so an orderly stop would write to the directory of another plant.
[[nodiscard]] std::jthread start_directory_watchdog(const std::filesystem::path& path);

}  // namespace peerex
