#pragma once

#include "simulator/engine/simulation.h"

namespace peerex {

/// Leaves simulate() with the history exactly as it was at the checkpoint.
struct SimulationInterrupted : std::exception {};

/// Returns options with which simulate() saves to `saved` at `time_ns`, or as soon after it as it can, and then throws
/// SimulationInterrupted. Another simulation can continue with the same HistoryWriter. `saved` outlives the options.
[[nodiscard]] inline SimulationOptions interrupt_at_checkpoint(SimulationOptions options, TimeNs time_ns,
                                                               std::shared_ptr<ContentStore> contents,
                                                               std::optional<Checkpoint>& saved) {
  options.on_start = [time_ns, on_start = options.on_start](SimulationControl& control) {
    control.schedule_callback(time_ns);
    on_start(control);
  };
  options.on_cycle = [time_ns, store = std::move(contents), &saved,
                      on_cycle = options.on_cycle](SimulationControl& control) {
    on_cycle(control);
    if (control.get_time_ns() < time_ns) return;
    saved = control.save_checkpoint(store);
    if (saved) throw SimulationInterrupted();
  };
  return options;
}

}  // namespace peerex
