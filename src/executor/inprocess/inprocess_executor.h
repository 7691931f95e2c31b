#pragma once

#include "executor/interface/node_executor.h"

namespace peerex {

/// An ExecutorFactory that runs every node on its worker's thread.
[[nodiscard]] std::unique_ptr<NodeExecutor> make_inprocess_executor(const HostEnvironment& environment,
                                                                    const WorkerAssignment& assignment);

}  // namespace peerex
