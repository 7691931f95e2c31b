#pragma once

#include <gtest/gtest.h>

#include "core/temporary_directory.h"
#include "history/reader.h"
#include "simulator/runner/runner.h"

namespace peerex {

class StoredRun;

/// Runs and checks a scenario in a temporary directory, by default in this process on one thread.
///
///     const PlantRun run(R"(
///       duration_ms = 300
///       plant.unit_count = 1
///       event = [{ at_ms = 100.5, type = "crash", target = "u01.c2", duration_ms = 50 }])");
///     EXPECT_TRUE(run.has_passed());
///     EXPECT_EQ(run.get_metrics().missed_cycle_count, 0);
class PlantRun {
 public:
  explicit PlantRun(std::string_view scenario_text, RunOptions options = {});
  explicit PlantRun(Scenario scenario, RunOptions options = {});
  ~PlantRun();

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] const StoredRun& get_stored_run() const { return *stored_run_; }
  [[nodiscard]] const CheckResult& get_result() const { return result_; }
  [[nodiscard]] const CheckMetrics& get_metrics() const { return result_.metrics; }
  [[nodiscard]] Verdict get_verdict(Promise promise) const { return result_.get_promise(promise).verdict; }

  /// The verdict is `pass`. A failure lists the first violations.
  [[nodiscard]] testing::AssertionResult has_passed() const;
  /// The verdict is `pass` or `undecided`: for a run that ends during a swing or a record.
  [[nodiscard]] testing::AssertionResult has_no_breach() const;
  /// No breach within the premise, and no breach of a safety clause beyond it. `undecided` as in has_no_breach().
  [[nodiscard]] testing::AssertionResult is_safe() const;

  /// Returns the rows of a node ("u01.c2") or a unit ("u01"). RequestRow and EventRow need no name.
  template <typename Row>
  [[nodiscard]] std::vector<Timed<Row>> read_rows(std::string_view source_name = "", TimeInterval window = {}) const {
    return peerex::read_rows<Row>(get_history(), find_source(source_name), window);
  }

 private:
  [[nodiscard]] const HistoryReader& get_history() const;
  [[nodiscard]] int find_source(std::string_view name) const;
  [[nodiscard]] testing::AssertionResult describe_result(bool is_success) const;

  Scenario scenario_;
  TemporaryDirectory directory_;
  CheckResult result_;
  std::unique_ptr<StoredRun> stored_run_;
};

}  // namespace peerex
