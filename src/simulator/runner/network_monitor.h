#pragma once

#include <deque>
#include <future>

#include "network/analysis/bound_check.h"
#include "network/capture/link_capture.h"
#include "network/trace/control_tracer.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Throws InputError if a captured link does not exist, or the capture window holds no part of the run.
void validate_captures(const Scenario& scenario, const RunOptions& options);

/// Observes the LANs of a run: captures links, collects statistics, and compares measurements with their bounds.
class NetworkMonitor {
 public:
  /// The arguments outlive the monitor.
  NetworkMonitor(const PlantConfig& plant, const FlowTable& flows, const RunOptions& options);

  /// Starts the delay analysis, on a thread of its own if the run has several jobs.
  void start_analysis();
  /// Awaits the analysis, warns if it does not accept the plant, and gives its bound to the simulation.
  void apply_bound(SimulationControl& control);
  /// Calls apply_bound(), and starts the captures and the tracing of control messages.
  void attach_lans(SimulationControl& control);
  /// Must be called regularly while no LAN advances, which bounds the memory of the tracing.
  void collect_events();
  /// Warns of each measurement that is above its bound.
  [[nodiscard]] BoundCheck check_lan(SimulationControl& control, LanId lan) const;
  /// Closes the captures, and adds the `network` statistics, their metrics and any `control_traces` to `details`.
  void finish(SimulationControl& control, nlohmann::json& details);

  /// Adds the traces of control messages to a checkpoint. attach_lans() continues from those of the options'
  /// checkpoint.
  void save_traces(Checkpoint& checkpoint) const;

 private:
  const RunOptions& options_;
  const PlantConfig& plant_;
  const FlowTable& flows_;
  std::shared_future<NetworkAnalysis> analysis_;
  std::deque<LinkCapture> captures_;
  std::optional<ControlTracer> tracer_;
};

/// Adds the result of make_lan_statistics(), and the metric that follows from it, to `details`.
void add_lan_statistics(LanId lan, nlohmann::json statistics, nlohmann::json& details);

}  // namespace peerex
