#include "operator/runner/plant_volumes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <set>

#include "core/diagnostic.h"
#include "core/error.h"
#include "core/file_tree.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEndedRunsName = "operator/ended";

fs::path get_volumes_path(const PlantDirectory& directory) { return directory.get_state_directory() / "volumes.json"; }

/// Returns whether `path` resolves to a mount point, or to another device than its parent.
bool is_volume(const fs::path& path) {
  struct statx status {};
  struct statx parent {};
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0 ||
      statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &parent) != 0)
    return false;
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || status.stx_dev_major != parent.stx_dev_major ||
         status.stx_dev_minor != parent.stx_dev_minor;
}

/// A damaged file has no entries.
std::set<std::string> read_volumes(const PlantDirectory& directory) {
  const std::string text = try_read_file(get_volumes_path(directory)).value_or("[]");
  std::set<std::string> names;
  for (const nlohmann::json& name : nlohmann::json::parse(text, nullptr, false)) {
    if (name.is_string()) names.insert(name.get<std::string>());
  }
  return names;
}

}  // namespace

void record_volumes(const PlantDirectory& directory) try {
  const fs::path& root = directory.get_path();
  std::vector<fs::path> candidates{"nodes", kEndedRunsName, PlantDirectory({}).get_audit_directory()};
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(root / "nodes", error))
    candidates.insert(candidates.end(), {"nodes" / path.filename(), "nodes" / path.filename() / "records"});
  std::set<std::string> names;
  for (const fs::path& name : candidates) {
    if (is_volume(root / name)) names.insert(name);
  }
  const std::set<std::string> previous_names = read_volumes(directory);
  // A run treats a node's empty directory as a lost disk, but nothing replaces the ended runs.
  if (previous_names.contains(kEndedRunsName) && fs::is_empty(root / kEndedRunsName, error))
    names.insert(kEndedRunsName);
  if (names == previous_names) return;
  replace_file_durably(get_volumes_path(directory),
                       nlohmann::json(names).dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
} catch (const std::system_error& error) {
  print_diagnostic("peerex: warning: a backup may not notice an absent volume: {}\n", error.what());
}

void reject_absent_volumes(const PlantDirectory& directory, bool is_running) {
  for (const std::string& name : read_volumes(directory)) {
    const fs::path path = directory.get_path() / name;
    if (!exists(symlink_status(path)) || is_volume(path) || (!is_running && !list_tree(path).files.empty())) continue;
    throw InputError("the volume at {} is absent; mount it or, if it is lost, delete {}", path.string(),
                     get_volumes_path(directory).string());
  }
}

}  // namespace peerex
