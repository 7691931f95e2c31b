#pragma once

#include "cluster/link/host_network.h"
#include "simulator/runner/runner.h"

namespace peerex {

struct HostOutcome {
  int exit_status = 0;
  /// For the terminal; it ends with a newline.
  std::string summary;
  /// False on a host that had only nodes, whose exit_status is 0 whatever the verdict.
  bool has_verdict = true;
  /// On such a host in a run of one station, the exit status of the verdict.
  std::optional<int> verdict_status;
};

struct HostRunOptions {
  /// Null if every station runs on this machine.
  HostNetwork* network = nullptr;
  /// Identifies the scenario, runtime and executable. Only an interrupted run with the same description is resumed.
  std::string run_description;
  bool use_color = false;
  /// Receives the plant time, on the calling thread.
  std::function<void(TimeNs)> on_progress = [](TimeNs) {};
};

/// Runs this host's stations and nodes, recomputes the stations of failed hosts, and writes the reports.
/// Throws InputError before any station starts if the plant has no operating point or the directory is unusable.
[[nodiscard]] HostOutcome run_host_share(const Scenario& scenario, const RunOptions& options,
                                         const HostRunOptions& host_options);

}  // namespace peerex
