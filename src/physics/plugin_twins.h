#pragma once

#include <map>

#include "control/regulator.h"
#include "core/shared_memory.h"
#include "plugin/child_worker.h"

namespace peerex {

/// The twin's regulators of the units that have a plug-in. They run in a child process, so that a plug-in's failure
/// cannot end the simulator, and all in one exchange for each cycle (journal/regulator-plugins.md).
///
/// A failed job is repeated in a new child. After a unit's second failure, its state and output no longer change.
class PluginTwins {
 public:
  struct Job {
    bool is_pending = false;
    /// Makes the initial state instead of a step.
    bool is_start = false;
    Measurement measurement;
    Setpoint setpoint;
    RegulatorState state{};
    RegulatorOutput output;
  };

  explicit PluginTwins(const PlantConfig& plant);

  [[nodiscard]] RegulatorState make_initial_state(UnitId unit, const Measurement& measurement,
                                                  const Setpoint& setpoint);
  void submit_step(UnitId unit, const Measurement& measurement, const Setpoint& setpoint);
  /// Completes the submitted steps.
  void run_jobs();
  [[nodiscard]] const Job& get_job(UnitId unit) const { return jobs_[unit]; }

 private:
  void submit_job(UnitId unit, bool is_start, const Measurement& measurement, const Setpoint& setpoint);
  /// Runs in the child.
  void execute_jobs() const;

  std::map<UnitId, Regulator> regulators_;
  std::vector<int> failure_counts_;
  SharedMemory memory_;
  /// By unit, in memory_.
  std::span<Job> jobs_;
  ChildWorker worker_;
};

}  // namespace peerex
