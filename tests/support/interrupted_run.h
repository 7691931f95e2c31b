#pragma once

#include "checkpoint/checkpoint.h"
#include "core/temporary_directory.h"
#include "history/writer.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Runs a scenario in a temporary directory, in parts. Each part is a new simulation with new nodes, which gets only
/// the encoded checkpoint of the part before it, and the history.
class InterruptedRun {
 public:
  explicit InterruptedRun(Scenario scenario);

  /// Both use runtime, transport, job_count, policy, edit_assignment and the callbacks of `options`.
  void run_until(TimeNs end_ns, const RunOptions& options = {});
  [[nodiscard]] CheckResult finish_run(const RunOptions& options = {});

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  /// The next part starts from it.
  [[nodiscard]] Checkpoint& get_checkpoint() { return *checkpoint_; }
  /// The next part runs it.
  [[nodiscard]] Scenario& get_scenario() { return scenario_; }

 private:
  void run_part(const RunOptions& options, SimulationOptions simulation);

  Scenario scenario_;
  TemporaryDirectory directory_;
  HistoryWriter history_;
  std::shared_ptr<ContentStore> contents_ = std::make_shared<MemoryContentStore>();
  std::shared_ptr<Checkpoint> checkpoint_;
};

}  // namespace peerex
