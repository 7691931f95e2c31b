#pragma once

#include "executor/interface/node_executor.h"

namespace peerex {

/// The steps of the nodes on other hosts. Their outputs take a round trip, during which a worker runs local steps.
///
/// Each worker has at most one batch outstanding, from send_steps() until collect_steps() returns true. That time
/// counts as a call of NodeExecutor::run_steps() in progress. A remote node never changes its worker.
class RemoteSteps {
 public:
  virtual ~RemoteSteps() = default;

  [[nodiscard]] virtual bool is_remote_node(NodeId node) const = 0;
  /// Takes one request for each node. The requests must stay valid while the batch is outstanding, but not their
  /// frames. `sink` gets the steps that fail at once.
  virtual void send_steps(int worker_index, std::span<const StepRequest> requests, StepSink& sink) = 0;
  /// Passes the outputs that have arrived to `sink`, and returns true if none is missing. If one is, it first waits
  /// for at most `timeout_ns`.
  [[nodiscard]] virtual bool collect_steps(int worker_index, StepSink& sink, TimeNs timeout_ns) = 0;
};

}  // namespace peerex
