#include "sweep/point_result.h"

#include <fmt/core.h>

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

BatchJson describe_point_result(const CheckResult& result) {
  BatchJson point{
      {"verdict", get_name(result.verdict)}, {"digest", result.digest}, {"findings", list_findings(result)}};
  point.update(describe_run_figures(result));
  return point;
}

Verdict get_json_verdict(const BatchJson& point_or_promise) {
  return parse_enum<Verdict>(point_or_promise.value("verdict", "")).value_or(Verdict::kNoVerdict);
}

}  // namespace peerex
