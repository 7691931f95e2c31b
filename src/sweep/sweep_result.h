#pragma once

#include "sweep/bisection.h"
#include "sweep/sweep_plan.h"

namespace peerex {

/// The finished points of a sweep.
struct SweepResult {
  SweepPlan plan;
  /// format_scenario() of point 0. Empty for a sweep of release 0.3.0 or earlier.
  std::string scenario_text;
  /// The elements of `points` in sweep.json.
  std::map<int, BatchJson> points;

  /// Adds the point's number, values and command to the members of `result`, and returns the stored point.
  BatchJson& add_point(int point, const BatchJson& result);
  [[nodiscard]] PointVerdicts list_verdicts() const;

  /// Returns the members of sweep.json that BatchDocument::results holds.
  [[nodiscard]] BatchJson format_json() const;
  [[nodiscard]] static SweepResult parse_document(const BatchDocument& document);
};

}  // namespace peerex
