#pragma once

#include <span>
#include <vector>

namespace peerex {

/// Returns the CPUs on which the calling thread may run.
[[nodiscard]] std::vector<int> get_allowed_cpus();

/// Restricts the calling thread to `cpus`. Affinity only affects speed, so a refusal is ignored.
void set_allowed_cpus(std::span<const int> cpus);

/// Restricts the calling thread to `cpu`, unless that is -1.
void pin_thread(int cpu);

}  // namespace peerex
