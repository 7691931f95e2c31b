#pragma once

#include <deque>

#include "network/analysis/bound_check.h"
#include "network/capture/link_capture.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Throws InputError if a captured link does not exist, or the capture window holds no part of the run.
void validate_captures(const Scenario& scenario, const RunOptions& options);

/// Observes the LANs of a run: captures links, collects statistics, and compares measurements with their bounds.
class NetworkMonitor {
 public:
  /// Warns if the delay bound exceeds the deadline. The arguments outlive the monitor.
  NetworkMonitor(const PlantConfig& plant, const FlowTable& flows, const RunOptions& options);

  void attach_captures(SimulationControl& control);
  /// Closes the captures, and adds the `network` statistics and their metrics to `details`.
  void finish(SimulationControl& control, nlohmann::json& details);

 private:
  const RunOptions& options_;
  NetworkAnalysis analysis_;
  std::deque<LinkCapture> captures_;
};

/// Adds the result of make_lan_statistics(), and the metric that follows from it, to `details`.
void add_lan_statistics(LanId lan, nlohmann::json statistics, nlohmann::json& details);

}  // namespace peerex
