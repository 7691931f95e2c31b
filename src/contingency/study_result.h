#pragma once

#include "contingency/study_plan.h"

namespace peerex {

/// The finished cases of a study, and all that its report needs to know of the others.
struct StudyResult {
  /// The member `study` of contingency.json, which does not depend on the shard.
  BatchJson study;
  /// The elements of `cases`, by their number.
  std::map<int, BatchJson> cases;
  /// The duration to try next, for the cases that needed a longer run and have not finished.
  std::map<int, TimeNs> extended_durations_ns;

  /// Returns the cases by falling consequence, then verdict, then rising margin. Those without a verdict come first.
  [[nodiscard]] std::vector<const BatchJson*> rank_cases() const;
  /// Has a row for each case, in the order of rank_cases().
  [[nodiscard]] std::string format_csv() const;

  /// Returns the members of contingency.json that BatchDocument::results holds.
  [[nodiscard]] BatchJson format_json() const;
  [[nodiscard]] static StudyResult parse_document(const BatchDocument& document);
};

/// Returns StudyResult::study.
[[nodiscard]] BatchJson describe_study(const StudyPlan& plan);

/// Adds `duration_ms` and `command` to `run`, which is the result of `task`.
void add_repetition(const ScenarioTask& task, std::string_view name, TimeNs duration_ns, BatchJson& run);

/// Adds `margin_pct` and `margin_promise`: the least of the case's margins that are negative or below those of
/// `base_run`. The others say nothing about its failure. Both are null if it has none.
void add_case_margin(const BatchJson& base_run, BatchJson& entry);
/// Returns that `margin_pct`; infinite if it is null.
[[nodiscard]] double get_case_margin_pct(const BatchJson& entry);
/// Returns, for example, "40.0% (liveness)".
[[nodiscard]] std::string describe_case_margin(const BatchJson& entry);

}  // namespace peerex
