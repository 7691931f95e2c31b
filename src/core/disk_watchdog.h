#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "core/time.h"

namespace peerex {

/// Syncs a change of a file or directory at intervals, and ends the process with status 3 if that takes longer than a
/// timeout. A host with a hung disk would otherwise keep sending heartbeats, and the plant would wait for it without
/// limit.
class DiskWatchdog {
 public:
  /// Time in which the process is stalled as a whole does not count towards `timeout_ns`.
  DiskWatchdog(std::filesystem::path probe_path, TimeNs interval_ns, TimeNs timeout_ns);

  /// A busy disk can need seconds for a sync.
  [[nodiscard]] static TimeNs get_min_timeout_ns(TimeNs failure_timeout_ns) {
    return 12 * kSecond + 3 * failure_timeout_ns;
  }

 private:
  void repeat_probes(const std::stop_token& stop);
  void watch_disk(const std::stop_token& stop);

  std::filesystem::path probe_path_;
  TimeNs interval_ns_;
  TimeNs timeout_ns_;
  /// How long the present probe has taken, or a negative value between two probes.
  std::atomic<TimeNs> probe_age_ns_ = -1;
  /// It outlives probe_thread_, whose end can wait for the disk.
  std::jthread watch_thread_;
  std::jthread probe_thread_;
};

}  // namespace peerex
