#include "operator/runner/plant_volumes.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <set>

#include "core/diagnostic.h"
#include "core/error.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEndedRunsName = "operator/ended";
/// It remains if the operator deletes all ended runs.
constexpr const char* kEndedRunsMarkerName = ".volume";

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

bool has_files(const fs::path& path) {
  if (!is_directory(path)) return is_present(path);
  return path.filename() != "lost+found" &&
         std::any_of(fs::directory_iterator(path), {}, [](const fs::path& child) { return has_files(child); });
}

/// Paths are relative to the plant's directory, except the targets of symbolic links.
struct VolumeList {
  std::set<std::string> with_files;
  std::set<std::string> volumes;

  bool operator==(const VolumeList&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeList, with_files, volumes)

/// A damaged file has no entries.
VolumeList read_volumes(const PlantDirectory& directory) try {
  return nlohmann::json::parse(try_read_file(get_volumes_path(directory)).value_or(""));
} catch (const nlohmann::json::exception&) {
  return {};
}

/// An operator who deletes a directory has not lost a volume.
bool is_empty_directory(const fs::path& path) { return is_present(path) && !has_files(path); }

bool is_unmounted(const fs::path& path) { return exists(symlink_status(path)) && !is_volume(path); }

VolumeList list_volumes(const PlantDirectory& directory, const VolumeList& previous, bool is_running) {
  const fs::path& root = directory.get_path();
  std::vector<fs::path> names{"nodes", PlantDirectory({}).get_audit_directory()};
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(root / "nodes", error))
    names.insert(names.end(), {"nodes" / path.filename(), "nodes" / path.filename() / "records"});
  VolumeList list;
  for (const fs::path& name : names) {
    if (!is_directory(root / name)) continue;
    if (!is_running && has_files(root / name)) list.with_files.insert(name);
    // The loss of a node's disk deletes a link in its directory.
    if (const fs::path target = is_symlink(root / name) ? canonical(root / name) : name;
        is_running && is_volume(root / target))
      list.volumes.insert(target);
  }
  for (const std::string& name : previous.volumes) {
    if (!is_running && is_unmounted(root / name)) list.volumes.insert(name);
  }
  // A run treats a node's empty directory as a lost disk, but nothing replaces the ended runs.
  const fs::path ended_path = root / kEndedRunsName;
  if (is_directory(ended_path) && (previous.with_files.contains(kEndedRunsName) || has_files(ended_path))) {
    list.with_files.insert(kEndedRunsName);
    if (has_files(ended_path) && !exists(ended_path / kEndedRunsMarkerName))
      replace_file_durably(ended_path / kEndedRunsMarkerName, "");
  }
  return list;
}

}  // namespace

void record_volumes(const PlantDirectory& directory, bool is_running) try {
  const VolumeList previous = read_volumes(directory);
  const VolumeList list = list_volumes(directory, previous, is_running);
  if (list == previous) return;
  const std::string text = nlohmann::json(list).dump(1, ' ', false, nlohmann::json::error_handler_t::replace);
  replace_file_durably(get_volumes_path(directory), text + '\n');
} catch (const std::system_error& error) {
  print_diagnostic("peerex: warning: a backup may not notice an absent volume: {}\n", error.what());
}

void reject_absent_volumes(const PlantDirectory& directory, bool is_running) {
  const fs::path& root = directory.get_path();
  const auto reject_volume = [&](const std::string& name) {
    throw InputError("the volume at {} is absent; mount it or, if it is lost, delete {}", (root / name).string(),
                     get_volumes_path(directory).string());
  };
  const VolumeList list = read_volumes(directory);
  for (const std::string& name : list.with_files) {
    if (is_empty_directory(root / name)) reject_volume(name);
  }
  for (const std::string& name : list.volumes) {
    if (is_unmounted(root / name) && (is_running || !has_files(root / name))) reject_volume(name);
  }
}

}  // namespace peerex
