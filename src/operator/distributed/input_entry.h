#pragma once

#include <map>

#include "cluster/link/placement.h"
#include "simulator/engine/step_failure.h"

// The entries of a running plant's log. A cycle names the simulator's callback just before it, and the segment that
// follows that callback. Cycles never repeat in a plant's life, so the log's horizon counts them too.

namespace peerex {

/// Identifies one process of one host.
using BootId = std::uint64_t;

/// A request of the control socket that every replica must execute.
struct LoggedRequest {
  BootId origin = 0;
  /// Counts the requests of `origin` from 1. A replica ignores one that is not above those that it has executed.
  std::uint64_t sequence_number = 0;
  /// If it is empty, this only says that the request, which has the same cycle, has expired since it was logged.
  std::string packet;
};

/// What every replica does in the callback of one cycle.
struct CycleInputs {
  std::vector<LoggedRequest> requests;
  /// The new results of NodeExecutor::poll_failed_node().
  std::map<NodeId, ProcessChange> node_states;
  /// In the segment that follows the callback.
  std::vector<StepFailure> failures;
  /// The executor's checksum of the state at the end of that segment, or 0.
  std::uint64_t state_checksum = 0;
  /// If a request stops the plant: the processes that then exit. A later one starts the next run instead.
  std::vector<BootId> stopped_boots;
  /// The SegmentLength from this callback on, or 0 if it is unchanged. So all replicas have the same callbacks.
  Cycle segment_length = 0;

  /// Returns whether it has no effect on the plant.
  [[nodiscard]] bool is_empty() const {
    return requests.empty() && node_states.empty() && failures.empty() && segment_length == 0;
  }
  void append_inputs(CycleInputs later);
};

struct InputEntry {
  /// Counts the plant's runs from 1.
  std::uint64_t run_number = 0;
  /// The entry only announces the run. The checkpoint that directly follows it has the run's initial state.
  bool starts_run = false;
  Cycle cycle = 0;
  CycleInputs inputs;
};

[[nodiscard]] std::string encode_entry(const InputEntry& entry);
/// Throws StateError. An entry of another release has only its run_number and starts_run.
[[nodiscard]] InputEntry decode_entry(std::string_view bytes);

}  // namespace peerex
