#pragma once

#include <tuple>

#include "core/time.h"

namespace peerex {

/// How soon a host could execute a running plant. The default is that of hosts which keep no replicas.
struct ReplicaReadiness {
  /// A replica that is further behind gives its epoch away.
  static constexpr Cycle kMaxLagCycleCount = 2000;
  /// It is well below that limit, so that a host does not return a station that it has just been given.
  static constexpr Cycle kMaxReadyLagCycleCount = kMaxLagCycleCount / 2;

  /// It has the present run, and is at most kMaxReadyLagCycleCount behind.
  bool is_ready = true;
  /// The log index at which the run of its running replica starts, or 0.
  std::uint64_t start_index = 0;
  /// The run whose final disks it has, or 0.
  std::uint64_t finished_run_number = 0;
  Cycle cycle = 0;

  /// Of two replicas, that with the greater position has come further.
  [[nodiscard]] auto get_position() const { return std::tuple(start_index, finished_run_number, cycle); }
  bool operator==(const ReplicaReadiness&) const = default;
};

}  // namespace peerex
