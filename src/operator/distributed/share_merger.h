#pragma once

#include <map>

#include "operator/distributed/host_directory.h"
#include "operator/distributed/run_start.h"
#include "operator/plant/durable_files.h"

// Up to release 0.3.0, each host had only its own nodes' disks. This migration joins them to one plant directory.

namespace peerex {

[[nodiscard]] inline bool is_legacy_share(const PlantDirectory& directory) {
  return exists(directory.get_path() / kLegacyAgreementPath);
}

/// Returns the relative paths of the files that merge_shares() needs from `host`, or nothing if it has no node's data.
[[nodiscard]] std::vector<std::string> list_share_files(const HostDirectory& host);

/// Moves the data of the legacy `shares` to the new `directory`, and returns how their last run ended. Throws
/// InputError if they are of different plants.
[[nodiscard]] RunEnd merge_shares(const std::map<HostId, PlantDirectory>& shares, const HostDirectory& host,
                                  const PlantDirectory& directory);

/// Of the `copies` of one backup, returns the host of the one with the latest changes of users. Throws InputError if
/// each of two has a change that the other lacks.
[[nodiscard]] HostId select_restored_copy(const std::map<HostId, PlantDirectory>& copies, const Placement& placement);

/// Of the replicas of one run, returns the one that has applied the most inputs.
[[nodiscard]] PlantDirectory select_newest_replica(const std::map<HostId, PlantDirectory>& replicas,
                                                   const PlantConfig& plant);

/// Deletes the files of a legacy share that a merged plant does not use.
void remove_share_files(const PlantDirectory& directory);

}  // namespace peerex
