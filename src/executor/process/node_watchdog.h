#pragma once

#include "core/hung_process.h"
#include "executor/process/process_supervisor.h"
#include "storage/disk_queue.h"

namespace peerex {

/// Bounds one wait for a node's process, whether for a step or for a transfer of its state.
class NodeWatchdog {
 public:
  /// The references outlive the watchdog.
  NodeWatchdog(ProcessSupervisor& supervisor, const DiskQueues& queues, const Layout& layout, NodeId node)
      : supervisor_(supervisor), disk_counters_(*queues.get_queue(node).counters), layout_(layout), node_(node) {}

  /// Call it at intervals while the process counts as running. Kills a process that is blocked for kHangTimeout, unless
  /// it waits for its disk, and logs the cause for the crash event. Throws NodeProcessError for an endless loop.
  void check_process();

 private:
  ProcessSupervisor& supervisor_;
  const DiskCounters& disk_counters_;
  const Layout& layout_;
  NodeId node_;
  HangDetector detector_;
  std::optional<TimeNs> first_cpu_time_ns_;
};

}  // namespace peerex
