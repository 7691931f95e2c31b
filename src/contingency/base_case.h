#pragma once

#include "batch/batch_run.h"
#include "batch/scenario_task.h"
#include "checker/evidence/fault_timeline.h"

namespace peerex {

/// The scenario's run without an added failure. It shows when to inject, and how long a case must run.
struct BaseCase {
  struct Occurrence {
    int station = 0;
    /// In that station's scenario.
    std::size_t event_index = 0;
    TimeInterval interval;
  };

  /// With the duration that its verdict needed, or else the shortest one that showed its worst result.
  Scenario scenario;
  /// From describe_case_run(), with `warnings`.
  BatchJson result;
  /// The events that started, in start order.
  std::vector<Occurrence> occurrences;
  /// When the last unit that entered service did.
  TimeNs in_service_ns = 0;
  /// The burst in which the largest set of records that were triggered together is uploaded at the highest rate.
  std::optional<TimeInterval> dump;
  /// The same for each station of a cascade by itself.
  std::vector<std::optional<TimeInterval>> station_dumps;
  /// From get_station_scenario().
  std::vector<Scenario> stations;

  /// Returns those of one station, or of all. They point into `stations`.
  [[nodiscard]] std::vector<EventSpan> list_spans(std::optional<int> station = {}) const;
};

/// Returns `task` with `duration_ns` in place of its own duration.
[[nodiscard]] ScenarioTask set_task_duration(ScenarioTask task, TimeNs duration_ns);

/// Runs `task` in a worker process, again and longer while its verdict needs that.
/// Throws InputError for an invalid scenario, and std::runtime_error if the run crashes or hangs.
[[nodiscard]] BaseCase run_base_case(const ScenarioTask& task, const BatchOptions& options);

}  // namespace peerex
