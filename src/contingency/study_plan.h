#pragma once

#include "contingency/base_case.h"
#include "contingency/failure_list.h"

namespace peerex {

/// What decides a study's results, other than the program.
struct StudyDefinition {
  ScenarioTask base_task;
  /// Ascending. Empty selects the moments at rest, in the grid fault and in the dump.
  std::vector<TimeNs> moments_ns;
  double failure_ms = 300;
  bool is_extended = false;
  bool has_pairs = false;
  /// Passing cases get a scenario file too.
  bool keeps_all_cases = false;
};

/// Parses the arguments of --at-ms. Throws InputError.
[[nodiscard]] std::vector<TimeNs> parse_moments(std::span<const std::string> arguments);

/// When failures start.
struct Moment {
  /// "rest", "grid_fault", "dump", or "given" for --at-ms.
  std::string_view name;
  TimeNs start_ns = 0;
  /// Of its cases, unless they need a longer run.
  TimeNs duration_ns = 0;
};

/// One failure, or the pair that stands for a class.
struct Contingency {
  /// Indices into StudyPlan::failures.
  std::vector<int> failures;
  /// The pairs in its class; 1 for a single failure.
  std::int64_t class_size = 1;
};

/// A case is one contingency at one moment. Cases are numbered from 0 and the moment varies fastest, so that shards
/// cost the same.
struct StudyPlan {
  static constexpr int kMaxCaseCount = 100'000;

  StudyDefinition definition;
  /// Of the scenario as the user gave it, before any extension.
  std::string input_checksum;
  BaseCase base;
  std::vector<Failure> failures;
  std::vector<Contingency> contingencies;
  std::vector<Moment> moments;
  /// What the study cannot show, in whole sentences.
  std::vector<std::string> warnings;

  [[nodiscard]] int count_cases() const { return static_cast<int>(contingencies.size() * moments.size()); }
  [[nodiscard]] const Contingency& get_contingency(int index) const { return contingencies[index / moments.size()]; }
  [[nodiscard]] const Moment& get_moment(int index) const { return moments[index % moments.size()]; }
  [[nodiscard]] TimeNs get_failure_duration_ns() const { return from_ms(definition.failure_ms); }
  [[nodiscard]] ScenarioTask make_task(int index, TimeNs duration_ns) const;
  /// Returns the members of a case in contingency.json that are known before it runs.
  [[nodiscard]] BatchJson describe_case(int index) const;
};

/// Returns an array with the `type`, `target` and `direction` of each failure of a case.
[[nodiscard]] BatchJson list_case_failures(const BatchJson& entry);
/// Returns, for example, "crash u07.c2 at 1050 ms" for the members of StudyPlan::describe_case().
[[nodiscard]] std::string describe_case_name(const BatchJson& entry);

}  // namespace peerex
