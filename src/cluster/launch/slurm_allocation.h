#pragma once

#include "cluster/link/placement.h"

namespace peerex {

/// The tasks of the job step that `srun` started.
struct SlurmAllocation {
  /// One for each task, without a name.
  std::vector<HostAddress> addresses;
  HostId own_task = 0;
};

[[nodiscard]] bool is_slurm_task();

/// Reads Slurm's environment variables, and asks `scontrol` for the addresses of the nodes.
/// Throws InputError if that fails, or if the tasks are not distributed in blocks.
[[nodiscard]] SlurmAllocation read_slurm_allocation();

}  // namespace peerex
