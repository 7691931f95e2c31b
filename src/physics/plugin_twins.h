#pragma once

#include <optional>
#include <vector>

#include "control/regulator.h"
#include "core/plugin_failure.h"
#include "core/shared_memory.h"
#include "plugin/child_worker.h"
#include "plugin/library.h"

namespace peerex {

/// The twin's regulators of the units that have a plug-in. They run in a child process, so that a plug-in's failure
/// cannot end the simulator, and all in one exchange for each cycle (journal/regulator-plugins.md).
///
/// Each job is computed twice, with the other units' jobs between, to find a plug-in with static variables. That, or a
/// unit's second failure, stops all twins, whose states and outputs then no longer change. After a first failure the
/// job is repeated in a new child.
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
  /// Returns the unit's latest failure.
  [[nodiscard]] PluginFailure get_failure(UnitId unit) const { return failures_[unit]; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

  template <typename Archive>
  void serialize(Archive& archive) {
    archive.transfer_fixed(jobs_, failures_);
    archive(is_stopped_);
  }

 private:
  struct Twin {
    UnitId unit;
    const PluginLibrary& library;
    Regulator regulator;
    /// In the child: the arguments and the result of the latest step.
    std::optional<std::pair<Job, Job>> previous_step;
  };

  void submit_job(UnitId unit, bool is_start, const Measurement& measurement, const Setpoint& setpoint);
  /// Runs in the child.
  void execute_jobs();

  std::vector<Twin> twins_;
  std::vector<PluginFailure> failures_;
  bool is_stopped_ = false;
  SharedMemory memory_;
  /// By unit, in memory_.
  std::span<Job> jobs_;
  ChildWorker worker_;
};

}  // namespace peerex
