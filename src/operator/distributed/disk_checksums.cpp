#include "operator/distributed/disk_checksums.h"

#include <fmt/core.h>

#include "core/file_tree.h"
#include "history/checksum.h"
#include "operator/audit/audit_format.h"

namespace peerex {
namespace {

namespace fs = std::filesystem;

/// An unreadable file counts as changed.
std::string read_content_or_error(const fs::path& path) try {
  return read_file(path);
} catch (const std::system_error& error) {
  return error.what();
}

void reject_empty_directory(const fs::path& path) {
  if (!is_directory(path) || !fs::is_empty(path)) return;
  throw fs::filesystem_error(
      "this directory is empty, but the last run left files in it; mount its volume or, if that is lost, create the "
      "subdirectory lost+found",
      path, std::make_error_code(std::errc::no_such_file_or_directory));
}

}  // namespace

DiskChecksums compute_disk_checksums(const PlantDirectory& directory) {
  DiskChecksums checksums;
  const auto add_file = [&](const fs::path& disk, const fs::path& name, bool includes_content) {
    const fs::path path = directory.get_path() / name;
    const std::string content = includes_content ? read_content_or_error(path) : "";
    std::string& checksum = checksums[disk];
    checksum = compute_checksum_text(fmt::format("{} {} {} {}", checksum, name.string(), file_size(path), content));
  };
  for (const fs::path& name : list_tree(directory.get_path() / "nodes").files)
    add_file("nodes" / *name.begin(), "nodes" / name, name.parent_path().filename() != "records");
  const PlantDirectory names({});
  for (const std::uint64_t number : list_audit_segments(directory))
    add_file(names.get_audit_directory(), get_audit_segment_path(names, number), false);
  return checksums;
}

std::optional<fs::path> find_changed_disk(const PlantDirectory& directory, const DiskChecksums& expected) {
  const fs::path& root = directory.get_path();
  reject_empty_directory(root / "nodes");
  if (expected.empty()) {
    reject_empty_directory(directory.get_audit_directory());
    return is_present(root / "nodes") ? std::nullopt : std::optional(root / "nodes");
  }
  for (const auto& [name, checksum] : expected) reject_empty_directory(root / name);
  DiskChecksums checksums = compute_disk_checksums(directory);
  for (const auto& [name, checksum] : expected) {
    if (checksums[name] != checksum) return root / name;
  }
  return std::nullopt;
}

}  // namespace peerex
