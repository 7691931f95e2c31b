#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "report/html_sections.h"
#include "report/page_context.h"

namespace peerex {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxPortRowCount = 300;

std::string format_value(const json& value) {
  if (value.is_number_float()) return fmt::format("{:.2f}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

/// Returns a table with one row for each element of `objects`, and its text fields first.
PageTable make_table(const json& objects) {
  // Ordering by the first word puts p99_us before p999_us.
  std::set<std::tuple<bool, std::string, std::string>> columns;
  for (const json& object : objects) {
    for (const auto& [key, value] : object.items())
      columns.insert({!value.is_string(), key.substr(0, key.find('_')), key});
  }
  PageTable table;
  for (const auto& column : columns) table.headings.push_back(std::get<2>(column));
  for (const json& object : objects) {
    std::vector<TableCell>& row = table.rows.emplace_back();
    for (const std::string& key : table.headings) row.emplace_back(format_value(object.value(key, json(""))));
  }
  for (std::string& heading : table.headings) heading = format_identifier(heading);
  return table;
}

Chart make_load_chart(const json& port, double interval_ms) {
  Chart chart{.title = "Load of port " + port.at("port").get<std::string>(), .y_label = "Mbit/s"};
  for (const std::string_view class_name : get_enum_names(TrafficClass{})) {
    chart.series.push_back({std::string(class_name), port.at("mbit_s").value(class_name, std::vector<double>{})});
    chart.x_values.resize(std::max(chart.x_values.size(), chart.series.back().values.size()));
  }
  std::vector<double> totals(chart.x_values.size());
  for (ChartSeries& series : chart.series) {
    series.values.resize(totals.size());
    std::ranges::transform(totals, series.values, totals.begin(), std::plus());
  }
  chart.series.push_back({"total", std::move(totals)});
  // Runs of history format versions 1 and 2 have no rate.
  if (port.contains("rate_mbit_s")) chart.add_limit("link rate", port["rate_mbit_s"]);
  for (std::size_t index = 0; index < chart.x_values.size(); ++index) {
    chart.x_values[index] = (static_cast<double>(index) + 0.5) * interval_ms;
  }
  return chart;
}

/// Returns the peak of the total load over the link rate, or 0 if the history has no rate.
double compute_peak_utilization(const json& port) {
  const Chart chart = make_load_chart(port, 1);
  const std::vector<double>& totals = std::ranges::find(chart.series, "total", &ChartSeries::name)->values;
  return totals.empty() ? 0 : std::ranges::max(totals) / port.value("rate_mbit_s", HUGE_VAL);
}

PageTable make_port_table(const json& ports) {
  std::vector<std::pair<std::array<std::uint64_t, 3>, const json*>> ranking;
  for (const json& port : ports)
    ranking.push_back({{port.at("drop_count"), port.at("max_backlog_bytes"), port.at("byte_count")}, &port});
  std::ranges::stable_sort(ranking, std::greater(), [](const auto& entry) { return entry.first; });
  ranking.resize(std::min(ranking.size(), kMaxPortRowCount));
  PageTable table{{"port", "class", "frame_count", "byte_count", "max_backlog_bytes", "drop_count", "drops"}};
  for (const auto& entry : ranking) {
    std::vector<TableCell>& row = table.rows.emplace_back();
    for (const std::string& key : table.headings) row.emplace_back(format_value(entry.second->value(key, json(""))));
  }
  for (std::string& heading : table.headings) heading = format_identifier(heading);
  return table;
}

}  // namespace

void add_lan_section(std::string_view name, std::string_view lan_json, HtmlPage& page) {
  const json lan = lan_json.empty() ? json() : json::parse(lan_json);
  if (lan.empty()) return;
  const auto& loads = lan.at("load").at("ports").get_ref<const json::array_t&>();
  const double interval_ms = lan.at("load").at("interval_ms");
  // The port on which records and control frames compete is the one to look at; without records, the busiest.
  const std::string shared_port = lan.value("peak_shared_record_port", "");
  const auto main_port =
      std::ranges::max_element(loads, {}, [&](const json& port) { return port.at("port") == shared_port; });
  // A slow link can be saturated although it carries fewer bytes.
  const auto peak_port = std::ranges::max_element(loads, {}, compute_peak_utilization);
  if (peak_port != main_port) page.add_chart(make_load_chart(*peak_port, interval_ms));
  if (main_port != loads.end()) page.add_chart(make_load_chart(*main_port, interval_ms));
  for (const json& violation : lan.value("/bound_check/violations"_json_pointer, json::array())) {
    page.add_banner("Bound exceeded", format_value(violation), Severity::kWarning);
  }
  page.begin_details(fmt::format("{}: more ports, and their statistics", name));
  for (const json& port : loads) {
    if (&port != &*main_port && &port != &*peak_port) page.add_chart(make_load_chart(port, interval_ms));
  }
  const PageTable table = make_port_table(lan.at("ports"));
  page.add_paragraph(fmt::format("The {} queues with the most drops and the largest backlogs. report.json has all {}.",
                                 table.rows.size(), lan.at("ports").size()));
  page.add_table(table);
  page.end_details();
}

void add_runtime_sections(const json& details, HtmlPage& page) {
  const auto find_detail = [&](const char* path) {
    const json::json_pointer pointer(path);
    return details.contains(pointer) && !details[pointer].empty() ? &details[pointer] : nullptr;
  };
  if (const json* const step_cpu = find_detail("/step_cpu")) {
    page.add_heading("CPU time per step");
    page.add_paragraph(
        "Measured on this host. The budget is the execution time that the plant file charges for a step.");
    page.add_table(make_table(*step_cpu));
  }
  if (const json* const pacing = find_detail("/pacing")) {
    page.add_heading("Lag behind the wall clock");
    page.add_table(make_table(json::array({*pacing})));
  }
}

}  // namespace peerex
