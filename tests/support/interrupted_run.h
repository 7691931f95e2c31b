#pragma once

#include "checkpoint/checkpoint.h"
#include "core/temporary_directory.h"
#include "history/writer.h"
#include "simulator/runner/runner.h"

namespace peerex {

/// Calls simulate() on real files. It uses runtime, transport, job_count, policy, edit_assignment and simulation of
/// `options`, and neither finishes nor checks the history.
void simulate_in_directory(const Scenario& scenario, const std::filesystem::path& run_directory,
                           const RunOptions& options, HistoryWriter& history);

/// Runs a scenario in a temporary directory, in parts. Each part is a new simulation with new nodes, which gets only
/// the encoded checkpoint of the part before it, and the history.
class InterruptedRun {
 public:
  explicit InterruptedRun(Scenario scenario);

  void run_until(TimeNs end_ns, RunOptions options = {});
  [[nodiscard]] CheckResult finish_run(RunOptions options = {});

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  /// The next part starts from it.
  [[nodiscard]] Checkpoint& get_checkpoint() { return *checkpoint_; }
  /// The next part runs it.
  [[nodiscard]] Scenario& get_scenario() { return scenario_; }

 private:
  Scenario scenario_;
  TemporaryDirectory directory_;
  HistoryWriter history_;
  std::shared_ptr<ContentStore> contents_ = std::make_shared<MemoryContentStore>();
  std::shared_ptr<Checkpoint> checkpoint_;
};

}  // namespace peerex
