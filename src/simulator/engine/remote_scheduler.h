#pragma once

#include "executor/interface/remote_steps.h"
#include "simulator/engine/step_runner.h"

namespace peerex {

/// Orders the steps of a worker that has nodes on other hosts, so that a cycle takes one round trip and little more.
///
/// The controllers of all the worker's units travel in one batch. Between a reply and the next batch run only the steps
/// that publish control frames, which in the steady state is one bridge of each unit. The other bridges, the physics
/// and the sensors run while the batch is outstanding. See journal/remote-racks.md.
class RemoteScheduler {
 public:
  /// The references outlive the scheduler.
  RemoteScheduler(const SimulatedPlant& plant, RemoteSteps& remote_steps, StepRunner& runner, int worker_index)
      : plant_(plant), remote_steps_(remote_steps), runner_(runner), worker_index_(worker_index) {}

  /// Sends or runs one batch, and returns false if there is none.
  bool run_ready_steps(std::span<NodeGroup* const> groups, const Progress& progress, bool runs_steps_early);
  /// Waits for at most `timeout_ns`. Returns true if a batch was outstanding and is now complete.
  bool collect_steps(std::span<NodeGroup* const> groups, TimeNs timeout_ns);
  [[nodiscard]] bool has_outstanding_batch() const { return has_outstanding_batch_; }

 private:
  /// Removes the controllers from remote_batch_ that should wait for others. Returns true if all that belong together
  /// are ready.
  bool gather_controllers(std::span<NodeGroup* const> groups, const Progress& progress);
  void select_local_batch();

  const SimulatedPlant& plant_;
  RemoteSteps& remote_steps_;
  StepRunner& runner_;
  int worker_index_;
  bool has_outstanding_batch_ = false;
  std::vector<ReadyStep> local_batch_;
  std::vector<ReadyStep> remote_batch_;
};

}  // namespace peerex
