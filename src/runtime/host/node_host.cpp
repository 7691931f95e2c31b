#include "runtime/host/node_host.h"

#include "runtime/host/data_directory.h"

namespace peerex {

NodeHost::NodeHost(const HostEnvironment& environment, const DiskQueues& queues, NodeId node, std::uint64_t incarnation,
                   CompletionMode mode)
    : steps_until_timed_(1 + node % kTimedStepInterval),
      storage_(queues, node, from_us(environment.plant.timing.disk_sync_us), mode) {
  const DataDirectory directory(environment, node);
  node_ = environment.create_node({environment.plant, environment.flows, node, incarnation, directory, storage_});
}

TimeNs NodeHost::run_timed_step(const StepInput& input, std::span<const StorageCompletion> completions,
                                StepOutput& output) {
  steps_until_timed_ = kTimedStepInterval;
  // The thread's CPU clock needs a system call. The monotonic clock is an upper bound: it includes preemption.
  const auto start = std::chrono::steady_clock::now();
  node_->step(input, completions, output);
  return std::max<TimeNs>(1, std::chrono::nanoseconds(std::chrono::steady_clock::now() - start).count());
}

}  // namespace peerex
