#pragma once

#include "cluster/replication/replication.h"
#include "operator/distributed/host_monitor.h"

namespace peerex {

/// What a host knows once its replica has executed a stop that was meant for it.
struct FinishedRun {
  std::uint64_t number = 0;
  /// See RunStart::log_index.
  std::uint64_t start_index = 0;
  Verdict verdict = Verdict::kNoVerdict;
  std::set<BootId> stopped_boots;
  /// `peerex down` waits for this host's verdict.
  bool has_stop_client = false;
};

/// Returns the line with which `peerex down` reports the verdict of all runs that no earlier one has reported.
[[nodiscard]] std::string format_plant_verdict(Verdict verdict);

/// Lets the hosts end together after `peerex down`, also those that are still catching up. One thread uses it.
class StopCoordinator {
 public:
  /// The references outlive the object. `timeout_ns` is how long a host that has failed can still seem live.
  StopCoordinator(const HostNetwork& network, const Replication& replication, HostMonitor& monitor, TimeNs timeout_ns)
      : network_(network), replication_(replication), monitor_(monitor), timeout_ns_(timeout_ns) {}

  /// Waits until the live hosts have finished `run` too, because they need this one's vote, progress and checkpoint.
  /// After `wait_timeout_ns` it logs their names instead. Returns whether a `peerex down` gets the verdict.
  [[nodiscard]] bool wait_for_peers(const FinishedRun& run, TimeNs wait_timeout_ns);

  /// Call it often while this host has not finished. Returns whether the others have stopped the plant and left, and
  /// this host cannot finish without them.
  [[nodiscard]] bool is_abandoned();
  /// Returns the verdict of the other hosts, once is_abandoned() has seen that their stop was meant for this one too.
  [[nodiscard]] std::optional<Verdict> find_peer_verdict() const { return peer_verdict_; }

 private:
  /// Returns the live members that have yet to finish `run`, and tells them so.
  [[nodiscard]] HostSet announce_awaited_hosts(const FinishedRun& run);

  const HostNetwork& network_;
  const Replication& replication_;
  HostMonitor& monitor_;
  TimeNs timeout_ns_;
  std::optional<Verdict> peer_verdict_;
  /// Of the run that the others have stopped.
  std::uint64_t start_index_ = 0;
  /// This host's replica has been at this cycle since that time.
  Cycle cycle_ = kNoCycle;
  TimeNs cycle_start_ns_ = 0;
};

}  // namespace peerex
