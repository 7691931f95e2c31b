#pragma once

#include "campaign/run_outcome.h"

namespace peerex {

enum class CampaignPhase : std::uint8_t { kRunning, kShrinking };

struct CampaignOptions {
  std::filesystem::path output_directory;
  bool replace_existing = false;
  int run_count = 0;
  int first_run_index = 0;
  std::uint64_t seed = 1;
  /// Each is "section.key=value", and applies to every run.
  std::vector<std::string> overrides;
  int job_count = 1;
  /// Further failures with the same cause are only counted, which bounds time and disk space.
  int max_failures_per_cause = 100;
  /// A run has hung if its plant time stands still for this long.
  int timeout_s = 300;
  /// Replaces the product's nodes, if set.
  NodeFactory create_node;
  std::function<void(CampaignPhase, int completed_count, int total_count)> on_progress = [](CampaignPhase, int, int) {};
};

struct CampaignFailure {
  int run_index = 0;
  /// As the shrunk scenario shows it.
  RunDefect defect;
  /// Relative to the output directory.
  std::filesystem::path scenario_path;
  std::filesystem::path original_path;
  std::size_t event_count = 0;
  std::size_t original_event_count = 0;
};

struct CampaignMaximum {
  double value = 0;
  int run_index = 0;
};

/// Only run_wall_s depends on the machine or on job_count.
struct CampaignResult {
  /// Failed runs, by the cause of their first defect.
  CountTable failure_counts;
  std::vector<CampaignFailure> failures;
  /// The sums of RunOutcome::counts.
  std::map<std::string, CountTable> counts;
  std::map<std::string, CampaignMaximum> maxima;
  /// Without the time for shrinking.
  double run_wall_s = 0;

  [[nodiscard]] bool has_passed() const { return failure_counts.empty(); }
  /// Returns 0 for an absent table or key.
  [[nodiscard]] std::int64_t get_count(const std::string& table, const std::string& key) const;
};

/// Runs and checks the generated schedules, shrinks the failures, and writes campaign.json, campaign.html and
/// failures/. Throws InputError, before it changes anything, for invalid overrides or an unusable directory. Requires
/// that the caller has only one thread.
[[nodiscard]] CampaignResult run_campaign(const CampaignOptions& options);

}  // namespace peerex
