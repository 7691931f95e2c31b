#pragma once

#include <vector>

namespace peerex {

/// Returns the CPUs on which the calling thread may run.
[[nodiscard]] std::vector<int> get_allowed_cpus();

/// Restricts the calling thread to `cpu`, unless that is -1. Pinning only affects speed, so a refusal is ignored.
void pin_thread(int cpu);

}  // namespace peerex
