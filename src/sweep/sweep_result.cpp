#include "sweep/sweep_result.h"

#include <fmt/core.h>

#include "batch/run_result.h"
#include "plugin/library.h"

namespace peerex {
namespace {

/// A number or a boolean keeps its type, and any other value is its text.
BatchJson make_json_value(const std::string& text) {
  BatchJson value = BatchJson::parse(text, nullptr, false);
  if (value.is_number() || value.is_boolean()) return value;
  const std::optional<double> number = parse_number(text);
  return number ? BatchJson(*number) : BatchJson(text);
}

BatchJson describe_limit(const SweepAxis& axis, const PointVerdicts& verdicts) {
  const BisectionLimit limit = find_bisection_limit(verdicts);
  const auto get_value = [&](std::optional<int> point) {
    return point ? make_json_value(axis.values[*point]) : nullptr;
  };
  BatchJson changes = BatchJson::array();
  for (const auto& [passing_point, failing_point] : limit.changes)
    changes.push_back({{"passing", get_value(passing_point)}, {"failing", get_value(failing_point)}});
  BatchJson undecided_values = BatchJson::array();
  for (const auto& [point, verdict] : verdicts) {
    if (get_side(verdict) == VerdictSide::kNeither) undecided_values.push_back(get_value(point));
  }
  return {{"key", axis.key},
          {"passing", get_value(limit.passing_point)},
          {"failing", get_value(limit.failing_point)},
          {"is_monotonic", limit.changes.size() <= 1},
          {"changes", std::move(changes)},
          {"neither", std::move(undecided_values)}};
}

}  // namespace

BatchJson& SweepResult::add_point(int point, const BatchJson& result) {
  BatchJson& entry = points[point] = {{"point", point}};
  for (auto axis = plan.axes.begin(); const std::size_t index : plan.find_value_indices(point)) {
    entry["values"][axis->key] = make_json_value(axis->values[index]);
    ++axis;
  }
  entry.update(result);
  // `merge` has no such option, and takes it from the command that the shard stored.
  const std::string option = " --allow-plugins";
  const bool allows_plugins = are_all_plugins_allowed || result.value("command", "").ends_with(option);
  entry["command"] = plan.make_task(point).format_command(fmt::format("point-{}", point), result.at("digest")) +
                     (allows_plugins ? option : "");
  return entry;
}

PointVerdicts SweepResult::list_verdicts() const {
  PointVerdicts verdicts;
  for (const auto& [point, entry] : points) verdicts[point] = get_json_verdict(entry);
  return verdicts;
}

BatchJson SweepResult::format_json() const {
  const PointVerdicts verdicts = list_verdicts();
  Verdict worst_verdict = Verdict::kNotExercised;
  std::map<std::string, int> verdict_counts;
  for (const auto& [point, verdict] : verdicts) {
    worst_verdict = std::max(worst_verdict, verdict);
    ++verdict_counts[std::string(get_name(verdict))];
  }
  BatchJson results{{"verdict", get_name(worst_verdict)},
                    {"scenario", plan.scenario_path.string()},
                    {"scenario_text", scenario_text},
                    {"verdict_counts", verdict_counts},
                    {"limit", plan.is_bisection ? describe_limit(plan.axes.front(), verdicts) : nullptr},
                    {"points", BatchJson::array()}};
  for (const auto& [point, entry] : points) results["points"].push_back(entry);
  return results;
}

SweepResult SweepResult::parse_document(const BatchDocument& document) {
  SweepResult result{SweepPlan::parse_document(document), document.results.value("scenario_text", "")};
  for (const BatchJson& entry : document.results.at("points")) result.points[entry.at("point")] = entry;
  return result;
}

}  // namespace peerex
