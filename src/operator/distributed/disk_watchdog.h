#pragma once

#include <filesystem>
#include <thread>

#include "core/time.h"

namespace peerex {

/// Syncs one byte to a file every second, and ends the process with status 3 if that takes longer than a timeout. A
/// host with a hung disk would otherwise keep sending heartbeats, and the plant would wait for it without limit.
class DiskWatchdog {
 public:
  /// Time in which the process is stalled as a whole does not count towards `timeout_ns`.
  DiskWatchdog(std::filesystem::path probe_path, TimeNs timeout_ns);

 private:
  void watch_disk(const std::stop_token& stop) const;

  std::filesystem::path probe_path_;
  TimeNs timeout_ns_;
  std::jthread thread_;
};

}  // namespace peerex
