#include "storage/unreadable_files.h"

#include "core/diagnostic.h"
#include "core/file.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Returns a description of the result.
std::string quarantine_path(const fs::path& run_directory, const fs::path& path) try {
  const fs::path base_path = run_directory / "unreadable" / path.lexically_relative(run_directory / "nodes");
  create_directories(base_path.parent_path());
  for (int number = 1;; ++number) {
    const fs::path destination = fmt::format("{}.{}", base_path.string(), number);
    if (exists(destination)) continue;
    rename(path, destination);
    return "it is now " + destination.string();
  }
} catch (const fs::filesystem_error& error) {
  return "it cannot be moved: " + error.code().message();
}

}  // namespace

bool read_or_quarantine(const fs::path& run_directory, const fs::path& path, const std::function<void()>& read) try {
  read();
  return true;
} catch (const std::system_error& error) {
  if (!is_medium_error(error)) throw;
  print_diagnostic("cannot read {}: {}; its node starts without it, and {}\n", path.string(), error.code().message(),
                   quarantine_path(run_directory, path));
  return false;
}

}  // namespace peerex
