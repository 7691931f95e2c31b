#pragma once

#include <map>
#include <optional>
#include <string>

#include "checkpoint/content_store.h"
#include "config/plant.h"
#include "operator/plant/plant_directory.h"

// Shows whether a host still has the files that its last run left. A volume can be unmounted or have older files, and
// any file can be damaged while the plant is down.

namespace peerex {

/// In the state directory of each run: the checksums of the shares from which the plant's data comes; see LegacyShare.
inline constexpr const char* kShareListName = "shares.json";
/// The files of the state directory that a run inherits, besides those of copy_node_disks().
inline constexpr std::array kInheritedFileNames{"identity.json", "settled.bin", "triggers.bin", "unarchived.bin",
                                                kShareListName};
/// Has the DiskChecksums of the end of the last run.
inline constexpr const char* kDiskChecksumsPath = "operator/run_end.checksums";

/// By the path in the host's directory of each file that the next run inherits.
using DiskChecksums = std::map<std::string, ContentId>;

/// Reads all those files, and writes kDiskChecksumsPath. Returns that file's checksum. `plant` is that of the run.
[[nodiscard]] ContentId store_disk_checksums(const PlantDirectory& directory, const PlantConfig& plant);

struct DiskChanges {
  /// The expected checksums of the files that are absent, unreadable or different. If kDiskChecksumsPath is among them,
  /// nothing is known of the others.
  DiskChecksums damaged_files;
  std::optional<std::string> unexpected_path;
};

/// Compares the files with those of store_disk_checksums(), which returned `expected`. That is absent if release 0.4.0
/// ended the run. Throws std::filesystem::filesystem_error if a directory that had files is empty, as is a mount point
/// without its volume.
[[nodiscard]] DiskChanges find_disk_changes(const PlantDirectory& directory, const std::optional<ContentId>& expected);

}  // namespace peerex
