#pragma once

#include <map>
#include <optional>
#include <string>

#include "operator/plant/plant_directory.h"

// Shows whether a host still has the files that its last run left. A volume can be unmounted, or have older files.

namespace peerex {

/// By the relative path of each node's directory, and of the audit log's, if that has files.
using DiskChecksums = std::map<std::string, std::string>;

/// Covers the name and size of each file, and the content of all but the records and the audit log.
[[nodiscard]] DiskChecksums compute_disk_checksums(const PlantDirectory& directory);

/// Returns a directory whose files differ from `expected`, which is empty if release 0.4.0 ended the run. Throws
/// std::filesystem::filesystem_error if a directory that had files is empty, as is a mount point without its volume.
[[nodiscard]] std::optional<std::filesystem::path> find_changed_disk(const PlantDirectory& directory,
                                                                     const DiskChecksums& expected);

}  // namespace peerex
