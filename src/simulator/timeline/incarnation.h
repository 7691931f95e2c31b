#pragma once

#include "config/scenario.h"
#include "core/random.h"

namespace peerex {

/// Returns the boot id of a node that has booted boot_count times before. A plant that continues on the same disks has
/// a higher first_cycle, and therefore new ids.
[[nodiscard]] inline std::uint64_t make_incarnation(const Scenario& scenario, NodeId node, std::uint64_t boot_count) {
  const std::uint64_t run_seed = derive_seed(scenario.seed, "run", scenario.plant.timing.first_cycle);
  return derive_seed(derive_seed(run_seed, "node", node), "boot", boot_count);
}

}  // namespace peerex
