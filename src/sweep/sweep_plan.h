#pragma once

#include "batch/batch_run.h"
#include "batch/scenario_task.h"

namespace peerex {

struct SweepAxis {
  std::string key;
  /// As --set takes them.
  std::vector<std::string> values;
};

/// A point is one combination of the axes' values. Points are numbered from 0, and the last axis varies fastest.
struct SweepPlan {
  static constexpr int kMaxPointCount = 20'000;

  /// Absolute.
  std::filesystem::path scenario_path;
  std::vector<std::string> overrides;
  std::vector<SweepAxis> axes;
  /// The only axis is a grid of ascending numbers, of which only some are run.
  bool is_bisection = false;

  [[nodiscard]] int count_points() const;
  /// Returns the point's index in the values of each axis.
  [[nodiscard]] std::vector<std::size_t> find_value_indices(int point) const;
  /// Returns "KEY=VALUE" for each axis.
  [[nodiscard]] std::vector<std::string> list_assignments(int point) const;
  [[nodiscard]] ScenarioTask make_task(int point) const;
  /// Like ScenarioTask::load_scenario(), but an InputError names the point.
  [[nodiscard]] Scenario load_point(int point, bool loads_plugins = true) const;

  /// Omits the scenario's path, which can differ between machines.
  [[nodiscard]] BatchJson format_definition() const;
  [[nodiscard]] static SweepPlan parse_document(const BatchDocument& document);
};

/// `variations` are the arguments of --vary, and `bisection` is that of --bisect or empty. Throws InputError.
[[nodiscard]] SweepPlan make_sweep_plan(const std::filesystem::path& scenario_path, std::vector<std::string> overrides,
                                        std::span<const std::string> variations, const std::string& bisection);

}  // namespace peerex
