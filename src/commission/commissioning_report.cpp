#include "commission/commissioning_report.h"

#include <fmt/format.h>

#include "report/page_context.h"

namespace peerex {
namespace {

constexpr int kFormatVersion = 1;

std::string get_label(const CommissioningFigure& figure) {
  return figure.label.empty() ? format_identifier(figure.name) : figure.label;
}

std::string format_value(const CommissioningFigure& figure) {
  return std::isnan(figure.value) ? "undetermined" : fmt::format("{:.4g}", figure.value);
}

std::string format_limit(const CommissioningFigure& figure) {
  if (figure.maximum) return fmt::format("at most {:.4g}", *figure.maximum);
  if (figure.minimum && std::isnan(*figure.minimum)) return "at least an undetermined value";
  return figure.minimum ? fmt::format("at least {:.4g}", *figure.minimum) : "";
}

PageTable make_figure_table(const ProcedureResult& procedure) {
  PageTable table{{"Figure", "Value", "Limit", "Result"}};
  for (const CommissioningFigure& figure : procedure.figures) {
    table.rows.push_back(
        {get_label(figure), format_value(figure), format_limit(figure),
         figure.is_accepted() ? TableCell(figure.has_limit() ? "pass" : "") : TableCell("FAIL", Severity::kAlarm)});
  }
  return table;
}

/// Returns why the procedure did not pass, and each run whose own report has another verdict.
std::string describe_findings(const ProcedureResult& procedure) {
  const ProcedureVerdict verdict = procedure.get_verdict();
  if (verdict == ProcedureVerdict::kDisabled) return fmt::format("Not tested: {} is false", procedure.disabling_key);
  if (verdict == ProcedureVerdict::kNoLimit) return "Measured only: no figure has a limit";
  std::vector<std::string> findings;
  for (const CommissioningFigure& figure : procedure.figures) {
    if (figure.is_accepted()) continue;
    findings.push_back(
        fmt::format("{} is {}, and must be {}", get_label(figure), format_value(figure), format_limit(figure)));
  }
  for (const ProcedureRun& run : procedure.runs) {
    if (run.report_verdict != run.verdict) {
      findings.push_back(fmt::format("The report of runs/{} says {} for voltage, which this procedure does not judge",
                                     run.name, get_name(run.report_verdict)));
    }
    if (run.verdict == Verdict::kPass) continue;
    findings.push_back(fmt::format("runs/{} has the verdict {}{}{}", run.name, get_name(run.verdict),
                                   run.promise_names.empty() ? "" : " for ", fmt::join(run.promise_names, ", ")));
    for (const auto& [clause, message] : run.machine_findings) findings.push_back(message);
  }
  if (!procedure.error.empty()) findings.push_back(procedure.error);
  return fmt::to_string(fmt::join(findings, "; "));
}

TableCell make_result_cell(ProcedureVerdict verdict) {
  if (verdict == ProcedureVerdict::kFail) return {"FAIL", Severity::kAlarm};
  if (verdict == ProcedureVerdict::kDisabled) return {"disabled", Severity::kWarning};
  return {verdict == ProcedureVerdict::kPass ? "pass" : "no limit"};
}

/// Counts only the procedures that could have failed a limit, and names all that did not pass.
std::string describe_outcome(const CommissioningResult& result) {
  const auto passed_count = result.count_procedures(ProcedureVerdict::kPass);
  std::string text = fmt::format("{}: {} of {} commissioning procedures passed.", result.unit_name, passed_count,
                                 passed_count + result.count_procedures(ProcedureVerdict::kFail));
  for (const auto& [verdict, heading] : {std::pair{ProcedureVerdict::kFail, "Failed"},
                                         {ProcedureVerdict::kDisabled, "Disabled, so not tested"},
                                         {ProcedureVerdict::kNoLimit, "Without a limit, so not counted"}}) {
    std::vector<std::string_view> titles;
    for (const ProcedureResult& procedure : result.procedures) {
      if (procedure.get_verdict() == verdict) titles.push_back(procedure.title);
    }
    if (!titles.empty()) text += fmt::format(" {}: {}.", heading, fmt::join(titles, "; "));
  }
  return text;
}

void add_procedure_section(const ProcedureResult& procedure, HtmlPage& page) {
  page.begin_section();
  page.add_heading(fmt::format("{}: {}", procedure.title, make_result_cell(procedure.get_verdict()).text));
  page.add_paragraph(procedure.description);
  if (const std::string findings = describe_findings(procedure); !findings.empty()) page.add_paragraph(findings + ".");
  if (!procedure.figures.empty()) page.add_table(make_figure_table(procedure));
  for (const Chart& chart : procedure.charts) page.add_chart(chart);
  page.end_section();
}

}  // namespace

std::string format_commissioning_html(const CommissioningResult& result) {
  HtmlPage page("Commissioning of " + result.unit_name);
  Severity severity = Severity::kNormal;
  PageTable summary{{"Procedure", "Result", "Findings"}};
  for (const ProcedureResult& procedure : result.procedures) {
    summary.rows.push_back({procedure.title, make_result_cell(procedure.get_verdict()), describe_findings(procedure)});
    severity = std::max(severity, summary.rows.back()[1].severity);
  }
  page.add_banner(get_name(result.get_verdict()), describe_outcome(result), severity);
  add_origin_line(result.origin, page);
  page.add_table(summary);
  page.add_paragraph(
      "Every run uses the unit's sensors, controllers and bridges, and both LANs. Each must also keep the promises at "
      "the end of this report, with one exception: the limiter runs, and the runs with the stabiliser switched off for "
      "comparison, are meant to leave the voltage band. Their procedures do not judge the voltage promise, so their "
      "own reports can have another verdict. Figures and plots show the machine's true values, and limits are red. "
      "Test steps bypass "
      "the setpoint ramp. As on site, each limiter's limit is moved next to the operating point, which tests its loop "
      "and not its setting. A bump is the largest difference in voltage from the same run without the event.");
  for (const ProcedureResult& procedure : result.procedures) {
    if (procedure.get_verdict() != ProcedureVerdict::kDisabled) add_procedure_section(procedure, page);
  }
  add_settings_section(result.tested_scenario, page);
  page.add_paragraph(
      fmt::format("{} runs alone, as u01. Each run's directory in runs/ has a report with its own duration, settings "
                  "and events.",
                  result.unit_name));
  add_terms_section(page);
  return page.render_html();
}

std::string format_commissioning_json(const CommissioningResult& result) {
  nlohmann::ordered_json document{{"format_version", kFormatVersion},
                                  {"unit", result.unit_name},
                                  {"verdict", get_name(result.get_verdict())},
                                  {"origin", result.origin}};
  for (const ProcedureResult& procedure : result.procedures) {
    nlohmann::ordered_json& entry = document["procedures"][procedure.name];
    entry = {{"description", procedure.description}, {"verdict", get_name(procedure.get_verdict())}};
    if (!procedure.error.empty()) entry["error"] = procedure.error;
    for (const CommissioningFigure& figure : procedure.figures) {
      nlohmann::ordered_json& values = entry["figures"][figure.name];
      values["value"] = figure.value;
      if (figure.minimum) values["minimum"] = *figure.minimum;
      if (figure.maximum) values["maximum"] = *figure.maximum;
    }
    for (const ProcedureRun& run : procedure.runs) entry["runs"]["runs/" + run.name] = get_name(run.verdict);
  }
  return document.dump(2) + "\n";
}

std::string format_commissioning_summary(const CommissioningResult& result) {
  std::string text;
  for (const ProcedureResult& procedure : result.procedures) {
    text += fmt::format("{}: {}\n", procedure.name, procedure.description);
    for (const std::vector<TableCell>& row : make_figure_table(procedure).rows)
      text += fmt::format("  {:<34}{:>12}  {:<18}{}\n", row[0].text, row[1].text, row[2].text, row[3].text);
    if (const std::string findings = describe_findings(procedure); !findings.empty())
      text += fmt::format("  {}: {}\n", make_result_cell(procedure.get_verdict()).text, findings);
  }
  return text + "\n" + describe_outcome(result) + "\n";
}

}  // namespace peerex
