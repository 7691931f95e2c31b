#include "operator/audit/audit_permissions.h"

#include "config/scenario.h"
#include "core/diagnostic.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// Returns nothing if `path` is no readable directory, which then has nothing to disclose.
std::vector<fs::path> list_entries(const fs::path& path) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator(); entry.increment(error))
    paths.push_back(*entry);
  return paths;
}

void restrict_path(const fs::path& path) {
  constexpr fs::perms kForeignPermissions = fs::perms::group_all | fs::perms::others_all;
  std::error_code error;
  if ((status(path, error).permissions() & kForeignPermissions) == fs::perms::none || error) return;
  permissions(path, kForeignPermissions, fs::perm_options::remove, error);
  if (error) print_diagnostic("peerex: other accounts can read {}: {}\n", path.string(), error.message());
}

void restrict_segments(const PlantDirectory& directory) {
  for (const fs::path& path : list_entries(directory.get_audit_directory())) {
    if (path.extension() == ".log") restrict_path(path);
  }
}

}  // namespace

void restrict_audit_permissions(const PlantDirectory& directory) {
  restrict_segments(directory);
  restrict_segments(PlantDirectory(directory.get_path() / kInitialStateDirectory));
  for (const fs::path& path : list_entries(directory.get_state_directory())) {
    if (path.filename().native().starts_with("previous"))
      restrict_segments(PlantDirectory(path / kInitialStateDirectory));
  }
  const fs::path replication_path = directory.get_state_directory() / "replication";
  restrict_path(replication_path);
  std::ranges::for_each(list_entries(replication_path), restrict_path);
}

}  // namespace peerex
