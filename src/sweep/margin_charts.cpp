#include "sweep/margin_charts.h"

#include <fmt/format.h>

#include "batch/run_result.h"
#include "report/html_sections.h"

namespace peerex {
namespace {

/// A value far beyond its limit would flatten the other lines.
constexpr double kMinPlottedMarginPct = -100;

/// The points of one chart, by their x value.
using ChartPoints = std::map<double, const BatchJson*>;

std::optional<std::size_t> select_x_axis(const std::vector<SweepAxis>& axes) {
  std::optional<std::size_t> selected;
  for (std::size_t index = 0; index < axes.size(); ++index) {
    const std::vector<std::string>& values = axes[index].values;
    const bool is_numeric =
        std::ranges::all_of(values, [](const std::string& text) { return parse_number(text).has_value(); });
    if (is_numeric && values.size() > (selected ? axes[*selected].values.size() : 1)) selected = index;
  }
  return selected;
}

/// A point's band is a narrow stripe, because the values beside it have not run.
void add_verdict_bands(const ChartPoints& points, Chart& chart) {
  double half_width = (chart.x_values.back() - chart.x_values.front()) / 250;
  for (std::size_t index = 1; index < chart.x_values.size(); ++index)
    half_width = std::min(half_width, (chart.x_values[index] - chart.x_values[index - 1]) / 4);
  for (const auto& [x_value, point] : points) {
    const Severity severity = get_severity(get_json_verdict(*point));
    if (severity != Severity::kNormal) chart.bands.push_back({x_value - half_width, x_value + half_width, severity});
  }
}

Chart make_chart(const std::string& condition, const std::string& x_label, const ChartPoints& points) {
  Chart chart{.title = "Margin to each promise" + (condition.empty() ? "" : " with " + condition),
              .x_label = x_label,
              .y_label = "Unused share of the limit (%)"};
  for (const auto& [x_value, point] : points) chart.x_values.push_back(x_value);
  for (const Promise promise : kPromises) {
    ChartSeries& series = chart.series.emplace_back(ChartSeries{std::string(get_name(promise))});
    series.is_dashed = promise >= Promise::kSetpoint;
    for (const auto& [x_value, point] : points) {
      const BatchJson& margin_pct = point->at("promises").at(series.name).at("margin_pct");
      series.values.push_back(margin_pct.is_null()
                                  ? std::nan("")
                                  : std::round(10 * std::max(margin_pct.get<double>(), kMinPlottedMarginPct)) / 10);
    }
  }
  chart.add_limit("limit", 0);
  add_verdict_bands(points, chart);
  return chart;
}

}  // namespace

std::vector<Chart> make_margin_charts(const SweepResult& result) {
  const SweepPlan& plan = result.plan;
  const std::optional<std::size_t> x_axis = select_x_axis(plan.axes);
  // By the other axes' value indices.
  std::map<std::vector<std::size_t>, std::pair<std::string, ChartPoints>> slices;
  for (const auto& [point, entry] : result.points) {
    if (!x_axis) {
      slices[{}].second[point] = &entry;
      continue;
    }
    std::vector<std::size_t> indices = plan.find_value_indices(point);
    const std::string& x_text = plan.axes[*x_axis].values[std::exchange(indices[*x_axis], 0)];
    std::vector<std::string> assignments = plan.list_assignments(point);
    assignments.erase(assignments.begin() + static_cast<std::ptrdiff_t>(*x_axis));
    auto& [condition, points] = slices[indices];
    condition = fmt::to_string(fmt::join(assignments, ", "));
    points[parse_number(x_text).value_or(0)] = &entry;
  }
  std::vector<Chart> charts;
  charts.reserve(slices.size());
  for (const auto& [indices, slice] : slices)
    charts.push_back(make_chart(slice.first, x_axis ? plan.axes[*x_axis].key : "Point", slice.second));
  return charts;
}

}  // namespace peerex
