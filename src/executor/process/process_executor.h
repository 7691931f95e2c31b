#pragma once

#include <stdexcept>

#include "executor/interface/node_executor.h"

namespace peerex {

enum class Transport : std::uint8_t { kUnix, kUdp, kSharedMemory };
constexpr auto get_enum_names(Transport) { return make_names("unix", "udp", "shm"); }

struct ProcessStatistics {
  /// Nodes that ran as a process; a restart does not count again.
  int process_count = 0;
  /// Datagrams from outside the run, all dropped.
  std::uint64_t foreign_datagram_count = 0;
  std::uint64_t retransmission_count = 0;
};

/// A node's process ended by its own error, such as an abort. That is a defect of the program, not a fault of the
/// plant.
class NodeProcessError : public std::runtime_error {
 public:
  using runtime_error::runtime_error;
};

/// Returns a factory of executors that run one process per node and keep run_directory/processes.json current from the
/// first step on. An executor's destructor adds to `statistics`, unless that is null.
///
/// A node that is killed from outside stays dead until start_node(). One that is stopped from outside has seen nothing
/// of the step that fails. One that hangs is killed; see NodeWatchdog. run_steps() can throw NodeProcessError.
///
/// A thread that waits for a node calls `on_delay` at intervals. If that throws, the executor must be destroyed.
[[nodiscard]] ExecutorFactory make_process_executor(
    Transport transport, ProcessStatistics* statistics = nullptr, const std::function<void()>& on_delay = [] {});

}  // namespace peerex
