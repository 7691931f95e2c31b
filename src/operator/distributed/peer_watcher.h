#pragma once

#include "cluster/agreement/quorum.h"
#include "operator/distributed/host_directory.h"
#include "operator/distributed/request_router.h"
#include "operator/distributed/speed_monitor.h"

namespace peerex {

/// Writes a line with the time to the host's log.
void log_host_message(std::string_view text);

/// Returns for how long the plant waits for an executor or a rack that sends heartbeats but does not advance.
[[nodiscard]] inline TimeNs get_stall_timeout_ns(const Placement& placement) {
  return 3 * kSecond + 3 * placement.failure_timeout_ns;
}

/// A host's periodic duties, which must go on while its replica computes or waits. One thread uses it.
class PeerWatcher {
 public:
  /// The referenced objects outlive the watcher.
  struct Parts {
    HostDirectory& host;
    const RunOptions& options;
    const HostNetwork& network;
    HostMonitor& monitor;
    Replication& replication;
    const RequestRouter& router;
  };

  explicit PeerWatcher(const Parts& parts);

  void poll_peers();
  /// Stores the hosts' addresses. Returns whether the host of each gateway has been heard. Thread-safe.
  bool update_addresses();

 private:
  /// Tells the other hosts which log this one has, and how soon it could execute the plant.
  void report_readiness();
  /// Takes the plant over from a host that is alive but does not advance it, as when its disk hangs.
  void replace_stalled_executor(TimeNs now_ns);
  /// Takes the plant over from a host that computes it much more slowly than this one could.
  void replace_slow_executor(TimeNs now_ns);
  /// Takes the plant over from a host that lastingly lacks a link to another one, which then cannot serve its clients.
  void replace_disconnected_executor(TimeNs now_ns);
  /// Has this host's gateways forward requests while its replica is over one poll behind the executor.
  void update_executor_link();
  void report_blocked_datagrams();
  void report_wait(TimeNs now_ns);

  Parts parts_;
  const Placement& placement_;
  HostId self_;
  bool has_racks_;
  TimeNs poll_time_ns_;
  /// When this host last served clients, or saw the plant advance.
  TimeNs service_time_ns_;
  std::string wait_message_;
  /// When wait_message_ is logged unless it has changed.
  TimeNs wait_message_time_ns_ = kNever;
  HostSet blocked_hosts_;
  std::optional<StationExecutor> log_executor_;
  /// The executor's progress at the previous poll.
  Cycle executor_cycle_ = kNoCycle;
  /// The plant has been at this cycle, under this executor, since stall_start_ns_.
  Cycle cycle_ = kNoCycle;
  std::optional<StationExecutor> executor_;
  std::uint64_t rack_wait_count_ = 0;
  TimeNs stall_start_ns_ = 0;
  TimeNs stall_timeout_ns_ = 0;
  /// When this host last had no better links than the executor.
  TimeNs equal_links_time_ns_ = poll_time_ns_;
  SpeedMonitor speed_monitor_;
  /// At the previous call of replace_slow_executor().
  std::optional<StationExecutor> monitored_executor_;
  ReplicaReport monitored_report_;
  HostSet slow_hosts_;
};

}  // namespace peerex
