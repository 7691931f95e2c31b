#include "sweep/sweep_plan.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <cmath>

#include "batch/batch_run.h"
#include "config/text_input.h"
#include "core/error.h"

namespace peerex {
namespace {

/// A double holds every integer of 15 digits.
constexpr double kMaxExactInteger = 1e15;
/// A bisection's grid has more intervals than this, so that rounding cannot widen one beyond 1% of the range.
constexpr double kMinGridIntervalCount = 101;

/// An option's argument, KEY=TEXT.
struct Argument {
  Argument(std::string_view option, const std::string& assignment, std::string_view syntax)
      : name(fmt::format("{} {}", option, abbreviate_text(assignment))), key(get_override_key(assignment)) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos || key.empty()) throw InputError("{}: expected {}", name, syntax);
    text = assignment.substr(separator + 1);
  }

  std::string name;
  std::string key;
  std::string text;
};

/// Splits at each `separator` outside quotes, brackets and braces, and trims the parts.
std::vector<std::string> split_values(std::string_view text, char separator) {
  std::vector<std::string> parts(1);
  char quote = 0;
  int depth = 0;
  for (const char character : text) {
    if (quote != 0) {
      if (character == quote) quote = 0;
    } else if (character == '"' || character == '\'') {
      quote = character;
    } else if (character == separator && depth == 0) {
      parts.emplace_back();
      continue;
    } else {
      depth += (character == '[' || character == '{' ? 1 : 0) - (character == ']' || character == '}' ? 1 : 0);
    }
    parts.back() += character;
  }
  for (std::string& part : parts) boost::trim(part);
  return parts;
}

std::vector<double> parse_range(const Argument& argument, std::size_t count, std::string_view syntax) {
  const std::vector<std::string> parts = split_values(argument.text, ':');
  if (parts.size() != count) throw InputError("{}: expected {}", argument.name, syntax);
  std::vector<double> numbers;
  for (const std::string& part : parts) {
    const std::optional<double> number = parse_number(part);
    if (!number) {
      throw InputError("{}: \"{}\" is not a finite number such as 2.5; expected {}", argument.name,
                       abbreviate_text(part), syntax);
    }
    numbers.push_back(*number);
  }
  return numbers;
}

/// Returns the values from `first` that do not pass `last`. It counts in the last decimal place, so 0.1 + 0.2 is 0.3.
std::vector<std::string> list_range(const Argument& argument, double first, double last, double step) {
  const double magnitude = std::max({std::abs(first), std::abs(last), std::abs(step)});
  double scale = 1;
  const auto is_whole = [&](double value) { return std::round(value * scale) / scale == value; };
  while (magnitude * scale <= kMaxExactInteger && !(is_whole(first) && is_whole(last) && is_whole(step))) scale *= 10;
  if (magnitude * scale > kMaxExactInteger)
    throw InputError("{}: the values would need more than 15 significant digits", argument.name);
  const std::int64_t first_units = std::llround(first * scale);
  const std::int64_t step_units = std::llround(step * scale);
  const std::int64_t count = (std::llround(last * scale) - first_units) / step_units + 1;
  if (count > SweepPlan::kMaxPointCount)
    throw InputError("{}: {} values exceed the limit of {} points", argument.name, count, SweepPlan::kMaxPointCount);
  std::vector<std::string> values(count);
  for (std::int64_t index = 0; index < count; ++index)
    values[index] = fmt::format("{}", static_cast<double>(first_units + index * step_units) / scale);
  return values;
}

SweepAxis parse_variation(const std::string& assignment) {
  const Argument argument("--vary", assignment, "KEY=V1,V2,... or KEY=FIRST:LAST:STEP");
  if (split_values(argument.text, ':').size() == 1) {
    SweepAxis axis{argument.key, split_values(argument.text, ',')};
    if (std::ranges::any_of(axis.values, &std::string::empty)) throw InputError("{}: a value is empty", argument.name);
    return axis;
  }
  const std::vector<double> range = parse_range(argument, 3, "KEY=FIRST:LAST:STEP");
  if (range[2] == 0 || (range[1] - range[0]) / range[2] < 0)
    throw InputError("{}: STEP {} does not lead from FIRST {} to LAST {}", argument.name, range[2], range[0], range[1]);
  return {argument.key, list_range(argument, range[0], range[1], range[2])};
}

/// Returns the largest of 1, 2 or 5 times a power of ten that is at most `limit`.
double round_step(double limit) {
  const auto exponent = static_cast<int>(std::floor(std::log10(limit)));
  const double mantissa = limit / std::pow(10, exponent);
  return parse_number(fmt::format("{}e{}", mantissa >= 5 ? 5 : mantissa >= 2 ? 2 : 1, exponent)).value_or(0);
}

void add_bisection_axis(SweepPlan& plan, const std::string& assignment) {
  const Argument argument("--bisect", assignment, "KEY=LOW:HIGH");
  const std::vector<double> range = parse_range(argument, 2, "KEY=LOW:HIGH");
  const double low = range[0];
  const double high = range[1];
  if (low >= high) throw InputError("{}: LOW {} must be below HIGH {}", argument.name, low, high);
  const double step_limit = (high - low) / kMinGridIntervalCount;
  if (!std::isnormal(step_limit)) throw InputError("{}: the range is too wide or too narrow", argument.name);
  const auto set_grid = [&](double step) {
    plan.axes = {{argument.key, list_range(argument, low, high, step)}};
    if (parse_number(plan.axes[0].values.back()) != high) plan.axes[0].values.push_back(fmt::format("{}", high));
  };
  set_grid(round_step(step_limit));
  for (const int point : {0, plan.count_points() - 1}) std::ignore = plan.load_point(point);
  try {
    std::ignore = plan.load_point(1);
  } catch (const InputError&) {
    if (step_limit >= 1 || low != std::trunc(low)) throw;
    // The key takes only integers.
    set_grid(1);
  }
}

void validate_axes(const SweepPlan& plan) {
  double point_count = 1;
  for (const SweepAxis& axis : plan.axes) {
    if (std::ranges::count(plan.axes, axis.key, &SweepAxis::key) > 1)
      throw InputError("--vary {}: the key is varied twice; list all its values in one option", axis.key);
    if (std::ranges::count(plan.overrides, axis.key, get_override_key) > 0)
      throw InputError("{} is both varied and fixed; remove its --set or --seed", axis.key);
    point_count *= static_cast<double>(axis.values.size());
  }
  if (point_count > SweepPlan::kMaxPointCount) {
    throw InputError("--vary: the {:.0f} combinations of values exceed the limit of {} points", point_count,
                     SweepPlan::kMaxPointCount);
  }
}

}  // namespace

int SweepPlan::count_points() const {
  std::size_t count = 1;
  for (const SweepAxis& axis : axes) count *= axis.values.size();
  return static_cast<int>(count);
}

std::vector<std::size_t> SweepPlan::find_value_indices(int point) const {
  std::vector<std::size_t> indices;
  indices.reserve(axes.size());
  for (std::size_t stride = count_points(); const SweepAxis& axis : axes)
    indices.push_back(point / (stride /= axis.values.size()) % axis.values.size());
  return indices;
}

std::vector<std::string> SweepPlan::list_assignments(int point) const {
  std::vector<std::string> assignments;
  assignments.reserve(axes.size());
  for (auto axis = axes.begin(); const std::size_t index : find_value_indices(point)) {
    assignments.push_back(axis->key + "=" + axis->values[index]);
    ++axis;
  }
  return assignments;
}

ScenarioTask SweepPlan::make_task(int point) const {
  ScenarioTask task{scenario_path, overrides};
  std::ranges::move(list_assignments(point), std::back_inserter(task.overrides));
  return task;
}

Scenario SweepPlan::load_point(int point, bool loads_plugins) const try {
  return make_task(point).load_scenario(loads_plugins);
} catch (const InputError& error) {
  std::string message = error.what();
  const std::vector<std::string> assignments = list_assignments(point);
  for (const std::string& assignment : assignments) {
    const std::string location = fmt::format("--set {}: ", abbreviate_text(assignment));
    if (message.starts_with(location)) message.erase(0, location.size());
  }
  throw InputError("at {}: {}", abbreviate_text(fmt::to_string(fmt::join(assignments, ", "))), message);
}

BatchJson SweepPlan::format_definition() const {
  BatchJson values = BatchJson::object();
  for (const SweepAxis& axis : axes) values[axis.key] = axis.values;
  return {{"option", is_bisection ? "--bisect" : "--vary"}, {"values", std::move(values)}, {"--set", overrides}};
}

SweepPlan SweepPlan::parse_document(const BatchDocument& document) {
  const BatchJson& definition = document.definition;
  SweepPlan plan{.scenario_path = document.results.at("scenario").get<std::string>(),
                 .overrides = definition.at("--set"),
                 .is_bisection = definition.at("option") == "--bisect"};
  for (const auto& [key, values] : definition.at("values").items()) plan.axes.push_back({key, values});
  return plan;
}

SweepPlan make_sweep_plan(const std::filesystem::path& scenario_path, std::vector<std::string> overrides,
                          std::span<const std::string> variations, const std::string& bisection) {
  if (variations.empty() == bisection.empty())
    throw InputError("a sweep needs either --vary KEY=V1,V2,... or KEY=FIRST:LAST:STEP, or --bisect KEY=LOW:HIGH");
  SweepPlan plan{resolve_scenario_path(scenario_path), std::move(overrides), {}, !bisection.empty()};
  for (const std::string& variation : variations) plan.axes.push_back(parse_variation(variation));
  if (plan.is_bisection) add_bisection_axis(plan, bisection);
  validate_axes(plan);
  return plan;
}

}  // namespace peerex
