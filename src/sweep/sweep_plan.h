#pragma once

#include "batch/batch_document.h"
#include "config/scenario.h"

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
  /// Throws InputError, which names the point. With `loads_plugins` the caller must have only one thread; without it,
  /// the point's plug-ins must be loaded.
  [[nodiscard]] Scenario load_point(int point, bool loads_plugins = true) const;
  /// Returns a shell command that repeats the point as a full run.
  [[nodiscard]] std::string format_command(int point, const std::string& digest) const;

  /// Omits the scenario's path, which can differ between machines.
  [[nodiscard]] BatchJson format_definition() const;
  [[nodiscard]] static SweepPlan parse_document(const BatchDocument& document);
};

/// `variations` are the arguments of --vary, and `bisection` is that of --bisect or empty. Throws InputError.
[[nodiscard]] SweepPlan make_sweep_plan(const std::filesystem::path& scenario_path, std::vector<std::string> overrides,
                                        std::span<const std::string> variations, const std::string& bisection);

/// Returns the finite decimal number that is all of `text`.
[[nodiscard]] std::optional<double> parse_number(std::string_view text);

}  // namespace peerex
