#include "operator/distributed/disk_checksums.h"

#include <set>

#include "core/error.h"
#include "core/file_tree.h"
#include "core/state_archive.h"
#include "operator/audit/audit_format.h"
#include "operator/plant/durable_files.h"
#include "operator/runner/setpoint_stores.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

std::optional<std::string> read_readable_file(const fs::path& path) try {
  return read_file(path);
} catch (const std::system_error&) {
  return std::nullopt;
}

std::optional<ContentId> compute_checksum(const std::optional<std::string>& content) {
  return content ? std::optional(compute_content_id(std::as_bytes(std::span(*content)))) : std::nullopt;
}

std::vector<std::string> list_inherited_files(const PlantDirectory& directory) {
  std::vector<std::string> names;
  for (const fs::path tree : {std::string_view("nodes"), kEndedRunsPath}) {
    for (const fs::path& name : list_tree(directory.get_path() / tree).files) names.push_back(tree / name);
  }
  const PlantDirectory relative({});
  for (const std::uint64_t number : list_audit_segments(directory))
    names.push_back(get_audit_segment_path(relative, number));
  std::vector<fs::path> state_names{relative.get_request_ids_path()};
  for (const char* name : kInheritedFileNames) state_names.push_back(relative.get_state_directory() / name);
  for (const fs::path& name : state_names) {
    if (exists(directory.get_path() / name)) names.push_back(name);
  }
  return names;
}

void reject_empty_directory(const fs::path& path) {
  if (!is_directory(path) || !fs::is_empty(path)) return;
  throw fs::filesystem_error(
      "this directory is empty, but the last run left files in it; mount its volume or, if that is lost, create the "
      "subdirectory lost+found",
      path, std::make_error_code(std::errc::no_such_file_or_directory));
}

/// Checks the directory of each node, and that of the audit log, if `checksums` has files in it.
void reject_empty_volumes(const PlantDirectory& directory, const DiskChecksums& checksums) {
  std::set<std::string> volumes;
  for (const auto& [name, checksum] : checksums) {
    if (name.starts_with("nodes/") || name.starts_with("operator/audit/"))
      volumes.insert(name.substr(0, name.find('/', name.find('/') + 1)));
  }
  for (const std::string& name : volumes) reject_empty_directory(directory.get_path() / name);
}

/// The operator may delete an ended run. An absent volume leaves their directory empty, without even its marker.
bool is_in_deleted_run(const PlantDirectory& directory, const std::string& name) {
  const fs::path runs_path = directory.get_path() / kEndedRunsPath;
  const std::size_t end = name.find('/', kEndedRunsPath.size() + 1);
  return name.starts_with(kEndedRunsPath) && end != std::string::npos &&
         !is_present(directory.get_path() / name.substr(0, end)) && is_directory(runs_path) && !fs::is_empty(runs_path);
}

bool has_plant_identity(const PlantDirectory& directory, const PlantConfig& plant) try {
  return find_plant_identifier(directory, plant.layout) == plant.identifier;
} catch (const InputError&) {
  return false;
}

}  // namespace

ContentId store_disk_checksums(const PlantDirectory& directory, const PlantConfig& plant) {
  // No replica reads this file, and the next run discards every store that does not match it.
  if (!has_plant_identity(directory, plant)) {
    remove(directory.get_state_directory() / "identity.json");
    record_plant_identity(directory, plant);
  }
  DiskChecksums checksums;
  // No content has the checksum 0, so an unreadable file later counts as damaged.
  for (const std::string& name : list_inherited_files(directory))
    checksums[name] = compute_checksum(read_readable_file(directory.get_path() / name)).value_or(ContentId());
  const StateBytes bytes = save_state_bytes(checksums);
  replace_file(directory.get_path() / kDiskChecksumsPath, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  return compute_content_id(bytes);
}

DiskChanges find_disk_changes(const PlantDirectory& directory, const std::optional<ContentId>& expected) {
  const fs::path& root = directory.get_path();
  reject_empty_directory(root / "nodes");
  const std::optional<std::string> text = read_readable_file(root / kDiskChecksumsPath);
  if (!expected || compute_checksum(text) != expected) {
    reject_empty_directory(directory.get_audit_directory());
    if (expected) return {{{kDiskChecksumsPath, *expected}}};
    return is_present(root / "nodes") ? DiskChanges() : DiskChanges{{{"nodes", {}}}};
  }
  DiskChanges changes;
  DiskChecksums& checksums = changes.damaged_files;
  load_state_bytes(std::as_bytes(std::span(*text)), checksums);
  reject_empty_volumes(directory, checksums);
  std::erase_if(checksums, [&](const auto& entry) { return is_in_deleted_run(directory, entry.first); });
  for (const std::string& name : list_inherited_files(directory)) {
    const auto entry = checksums.find(name);
    if (entry == checksums.end()) {
      changes.unexpected_path = name;
    } else if (compute_checksum(read_readable_file(root / name)) == entry->second) {
      checksums.erase(entry);
    }
  }
  return changes;
}

}  // namespace peerex
