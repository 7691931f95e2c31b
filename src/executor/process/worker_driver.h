#pragma once

#include <chrono>
#include <map>

#include "executor/process/node_watchdog.h"
#include "executor/process/step_transport.h"

namespace peerex {

/// Runs the steps of one worker thread, and turns the states of their nodes' processes into failures.
class WorkerDriver final : private ReplyHandler {
 public:
  /// The references outlive the driver, which alone uses worker_index of `transport`.
  WorkerDriver(const Layout& layout, ProcessSupervisor& supervisor, const DiskQueues& queues, StepTransport& transport,
               int worker_index, const std::function<void()>& on_delay);

  /// As in NodeExecutor.
  void run_steps(std::span<const StepRequest> requests, StepSink& sink);

 private:
  void handle_reply(Activation activation, StepDecoder outputs) override;
  bool handle_delay(Activation activation) override;
  void report_failure(Activation activation, ChildState state);
  void report_stall(const StepRequest& request);

  const Layout& layout_;
  ProcessSupervisor& supervisor_;
  const DiskQueues& queues_;
  StepTransport& transport_;
  int worker_index_;
  const std::function<void()>& on_delay_;
  StepSink* sink_ = nullptr;
  std::optional<std::chrono::steady_clock::time_point> stall_report_time_;
  std::vector<Activation> due_activations_;
  /// Nodes whose stop is suspended until the end of this exchange.
  std::vector<NodeId> stopped_nodes_;
  /// Of the nodes that are late in this exchange.
  std::map<NodeId, NodeWatchdog> watchdogs_;
  StepOutput output_;
};

}  // namespace peerex
