#include "commission/commissioning.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/error.h"
#include "core/file.h"
#include "core/parallel_tasks.h"
#include "physics/station.h"

namespace peerex {
namespace {

constexpr int kFormatVersion = 1;

std::string format_acceptance(bool is_accepted) { return is_accepted ? "pass" : "fail"; }

/// The figures, then the runs that breached a promise, then the error.
PageTable make_figure_table(const ProcedureResult& procedure) {
  PageTable table{{"Figure", "Value", "Limit", "Result"}};
  const TableCell failure("FAIL", Severity::kAlarm);
  for (const CommissioningFigure& figure : procedure.figures) {
    std::string limit;
    if (figure.maximum) limit = fmt::format("<= {:.4g}", *figure.maximum);
    if (figure.minimum) limit = fmt::format(">= {:.4g}", *figure.minimum);
    table.rows.push_back({figure.name, std::isnan(figure.value) ? "undetermined" : fmt::format("{:.4g}", figure.value),
                          limit, figure.is_accepted() ? TableCell(limit.empty() ? "" : "pass") : failure});
  }
  for (const auto& [name, verdict] : procedure.runs) {
    if (verdict != Verdict::kPass)
      table.rows.push_back({"promises of runs/" + name, std::string(get_name(verdict)), {""}, failure});
  }
  if (!procedure.error.empty()) table.rows.push_back({procedure.error, {""}, {""}, failure});
  return table;
}

std::string format_headline(const CommissioningResult& result) {
  return fmt::format("{}: {} of {} commissioning procedures passed", result.unit_name,
                     std::ranges::count_if(result.procedures, &ProcedureResult::is_accepted), result.procedures.size());
}

std::string format_html(const CommissioningResult& result) {
  HtmlPage page("Commissioning of " + result.unit_name);
  page.add_banner(
      format_headline(result),
      "Every run uses the unit's sensors, both LANs, four controllers and its bridges. Figures and plots show "
      "the machine's true values.",
      result.is_accepted() ? Severity::kNormal : Severity::kAlarm);
  for (const ProcedureResult& procedure : result.procedures) {
    page.add_heading(procedure.name);
    page.add_paragraph(procedure.description);
    page.add_table(make_figure_table(procedure));
    for (const Chart& chart : procedure.charts) page.add_chart(chart);
  }
  return page.render_html();
}

std::string format_json(const CommissioningResult& result) {
  nlohmann::ordered_json document{{"format_version", kFormatVersion},
                                  {"unit", result.unit_name},
                                  {"verdict", format_acceptance(result.is_accepted())}};
  for (const ProcedureResult& procedure : result.procedures) {
    nlohmann::ordered_json& entry = document["procedures"][procedure.name];
    entry = {{"description", procedure.description}, {"verdict", format_acceptance(procedure.is_accepted())}};
    if (!procedure.error.empty()) entry["error"] = procedure.error;
    for (const CommissioningFigure& figure : procedure.figures) {
      nlohmann::ordered_json& values = entry["figures"][figure.name];
      values["value"] = figure.value;
      if (figure.minimum) values["minimum"] = *figure.minimum;
      if (figure.maximum) values["maximum"] = *figure.maximum;
    }
    for (const auto& [name, verdict] : procedure.runs) entry["runs"]["runs/" + name] = get_name(verdict);
  }
  return document.dump(2) + "\n";
}

void prepare_output_directory(const CommissioningOptions& options) try {
  for (const char* entry : {"commission.json", "commission.html", "runs"}) {
    if (!options.replace_existing && exists(options.output_directory / entry)) {
      throw InputError("output directory {} already holds {}; choose another, or pass --force to replace it",
                       options.output_directory.string(), entry);
    }
  }
  create_directories(options.output_directory / "runs");
  // An interrupted command must not leave old results beside new runs.
  for (const char* entry : {"commission.json", "commission.html"}) remove(options.output_directory / entry);
} catch (const std::filesystem::filesystem_error& error) {
  throw InputError("cannot use output directory {}: {}", options.output_directory.string(), error.code().message());
}

}  // namespace

bool CommissioningResult::is_accepted() const { return std::ranges::all_of(procedures, &ProcedureResult::is_accepted); }

CommissioningResult commission_unit(const Scenario& scenario, const CommissioningOptions& options) {
  const StationPhysics operating_point_check(scenario, 0);
  prepare_output_directory(options);

  std::vector<std::string> names = list_procedure_names();
  if (!options.procedure_names.empty()) {
    std::erase_if(names,
                  [&](const std::string& name) { return std::ranges::count(options.procedure_names, name) == 0; });
  }
  const Experiment experiment(scenario, options.unit);
  CommissioningResult result{get_unit_name(options.unit), std::vector<ProcedureResult>(names.size())};
  run_parallel_tasks(names.size(), options.job_count, [&](std::size_t index) {
    result.procedures[index] = run_procedure(names[index], experiment, options.output_directory / "runs");
  });
  replace_file(options.output_directory / "commission.html", format_html(result));
  replace_file(options.output_directory / "commission.json", format_json(result));
  return result;
}

std::string format_commissioning_summary(const CommissioningResult& result) {
  std::string text;
  for (const ProcedureResult& procedure : result.procedures) {
    text += fmt::format("{}: {}\n", procedure.name, procedure.description);
    for (const std::vector<TableCell>& row : make_figure_table(procedure).rows) {
      text += fmt::format("  {:<24}{:>12}  {:<12}{}\n", row[0].text, row[1].text, row[2].text, row[3].text);
    }
  }
  return text + "\n" + format_headline(result) + "\n";
}

}  // namespace peerex
