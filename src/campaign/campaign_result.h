#pragma once

#include <set>

#include "batch/batch_document.h"
#include "campaign/run_outcome.h"
#include "report/first_page.h"

namespace peerex {

/// What decides a campaign's results, other than the program and the user's plant.
struct CampaignDefinition {
  int run_count = 0;
  int first_run_index = 0;
  std::uint64_t seed = 1;
  /// Each is "section.key=value", and applies to every run.
  std::vector<std::string> overrides;
  /// Further failures with the same cause are only counted, which bounds time and disk space.
  int max_failures_per_cause = 100;
  /// The file with the user's plant; empty for generated plants.
  std::filesystem::path scenario_path;
  /// The user's plant as a scenario; empty for generated plants.
  std::string scenario_text;
};

struct CampaignFailure {
  int run_index = 0;
  /// As the shrunk scenario shows it.
  RunDefect defect;
  /// Relative to the output directory. They are equal until the failure has been shrunk.
  std::filesystem::path scenario_path;
  std::filesystem::path original_path;
  std::size_t event_count = 0;
  std::size_t original_event_count = 0;
  /// Shrinking has ended, with or without success.
  bool is_final = false;
};

struct CampaignMaximum {
  double value = 0;
  int run_index = 0;
};

/// The sum of some runs. It does not depend on the order in which they were added.
struct CampaignResult {
  CampaignDefinition definition;
  /// Failed runs, by the cause of their first defect.
  CountTable failure_counts;
  /// The first of each cause, by run index.
  std::vector<CampaignFailure> failures;
  /// The runs that crashed or hung, listed or not.
  std::set<int> aborted_runs;
  /// The sums of RunOutcome::counts.
  std::map<std::string, CountTable> counts;
  std::map<std::string, CampaignMaximum> maxima;
  /// Without the runs that crashed or hung. Absent for a campaign of release 0.3.0 or earlier.
  std::optional<FirstPage> first_page = FirstPage();

  [[nodiscard]] bool has_passed() const { return failure_counts.empty(); }
  [[nodiscard]] std::int64_t count_failed_runs() const;
  /// Returns 0 for an absent table or key.
  [[nodiscard]] std::int64_t get_count(const std::string& table, const std::string& key) const;
  [[nodiscard]] double compute_faults_per_hour(double wall_s) const;

  /// Adds the runs of `other`, and returns the failures of both that are not among the first of their cause.
  std::vector<CampaignFailure> add_runs(const CampaignResult& other);
  /// Removes aborted_runs from the sum, and returns their listed failures.
  std::vector<CampaignFailure> remove_aborted_runs();

  /// Returns the members of campaign.json that BatchDocument::results holds.
  [[nodiscard]] BatchJson format_json(double wall_s) const;
  [[nodiscard]] static CampaignResult parse_json(const BatchJson& results);
};

}  // namespace peerex
