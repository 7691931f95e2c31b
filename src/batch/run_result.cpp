#include "batch/run_result.h"

#include <fmt/core.h>

#include <sstream>

#include "report/first_page.h"
#include "report/wording.h"

namespace peerex {
namespace {

std::vector<std::string> list_findings(const CheckResult& result) {
  if (result.verdict == Verdict::kNoVerdict) return {result.evidence_error};
  std::vector<std::string> findings = list_machine_findings(result);
  for (const Promise promise : kPromises) {
    const std::vector<Violation>& violations = result.get_promise(promise).violations;
    if (violations.empty()) continue;
    const Violation& worst = *std::ranges::max_element(violations, {}, &Violation::get_verdict);
    findings.push_back(fmt::format("{}.{}: {}", get_name(promise), worst.clause, describe_violation(worst)));
  }
  for (const Promise promise : kPromises) {
    if (result.get_promise(promise).verdict != Verdict::kUndecided) continue;
    findings.push_back(fmt::format("{}: {}", get_name(promise), describe_open_questions(result.get_promise(promise))));
  }
  return findings;
}

}  // namespace

BatchJson describe_run_result(const CheckResult& result) {
  BatchJson run{{"verdict", get_name(result.verdict)}, {"digest", result.digest}, {"findings", list_findings(result)}};
  run.update(describe_run_figures(result));
  return run;
}

Verdict get_json_verdict(const BatchJson& run_or_promise) {
  return parse_enum<Verdict>(run_or_promise.value("verdict", "")).value_or(Verdict::kNoVerdict);
}

double get_margin_pct(const BatchJson& run, Promise promise) {
  const BatchJson& margin_pct = run.at("promises").at(get_name(promise)).at("margin_pct");
  return margin_pct.is_null() ? HUGE_VAL : margin_pct.get<double>();
}

std::vector<std::filesystem::path> list_scenario_files(const BatchJson& runs) {
  std::vector<std::filesystem::path> paths;
  for (const BatchJson& run : runs) {
    if (run.contains("scenario")) paths.emplace_back(run["scenario"].get<std::string>());
  }
  return paths;
}

std::string shorten_warning(const std::string& text) {
  std::istringstream lines(text);
  std::string first_line;
  std::string second_line;
  getline(getline(lines, first_line) >> std::ws, second_line);
  return second_line.empty() ? first_line : first_line + " " + second_line;
}

BatchJson make_time_ms(TimeNs time_ns) {
  return time_ns % kMillisecond == 0 ? BatchJson(time_ns / kMillisecond) : BatchJson(to_ms(time_ns));
}

}  // namespace peerex
