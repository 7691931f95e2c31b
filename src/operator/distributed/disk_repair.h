#pragma once

#include <thread>

#include "cluster/link/host_network.h"
#include "operator/distributed/disk_checksums.h"

namespace peerex {

/// Restores the files that a host's last run left from the copies of the other hosts, and serves its own to them.
class DiskRepair {
 public:
  /// The arguments outlive the object.
  DiskRepair(const PlantDirectory& directory, HostNetwork& network);

  /// Replaces each of `damaged_files` of which `host` has an intact copy, and removes its entry. Returns false if
  /// `host` has not answered for all of them. Throws std::system_error if this host's disk fails.
  [[nodiscard]] bool fetch_files(HostId host, DiskChecksums& damaged_files, const std::stop_token& stop) const;

 private:
  const PlantDirectory& directory_;
  HostNetwork& network_;
  std::jthread thread_;
};

}  // namespace peerex
