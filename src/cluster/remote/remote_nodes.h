#pragma once

#include "cluster/remote/remote_host.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Makes one lockstep run of `station` use the other hosts to which the placement assigns some of its nodes.
class RemoteNodes {
 public:
  /// Sets the executor of `options`, and extends its on_cycle and edit_run_info callbacks.
  /// Changes nothing if every node is on this host. The object must outlive the run.
  RemoteNodes(HostNetwork& network, int station, RunOptions& options, const ContinuedRun* run = nullptr);
  RemoteNodes(RemoteNodes&&) = delete;
  ~RemoteNodes() { release_hosts(); }

  /// Returns the hosts that are absent, or have failed and rejoined since the previous call. Valid while the simulation
  /// runs; thread-safe.
  [[nodiscard]] std::vector<HostId> take_failed_hosts();

  /// Returns whether `host` is another host with nodes in the run.
  [[nodiscard]] bool has_nodes(HostId host) const { return hosts_.contains(host); }
  /// Requires has_nodes(). Call it only from a callback of the simulation.
  [[nodiscard]] bool has_failed(HostId host) const { return hosts_.at(host)->has_failed(); }
  /// See RemoteHost::is_stalled(). Requires has_nodes(host).
  [[nodiscard]] bool is_stalled(HostId host) const { return hosts_.at(host)->is_stalled(); }

 private:
  [[nodiscard]] std::unique_ptr<NodeExecutor> create_executor(const HostEnvironment& environment,
                                                              const WorkerAssignment& assignment);
  void rejoin_hosts(SimulationControl& control);
  /// Also copies the files of remote archives here, where the checker reads them, and throws if that fails.
  void finish_run(RunInfo& info);
  void release_hosts();

  HostNetwork& network_;
  const ContinuedRun* run_;
  int station_;
  Transport transport_;
  std::stop_token stop_;
  ProcessStatistics statistics_;
  /// The values are null until the run starts.
  std::map<HostId, std::unique_ptr<RemoteHost>> hosts_;
  std::map<NodeId, std::filesystem::path> remote_archive_paths_;
};

}  // namespace peerex
