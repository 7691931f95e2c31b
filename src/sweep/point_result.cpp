#include "sweep/point_result.h"

#include <fmt/core.h>

#include "checker/metric_table.h"
#include "report/wording.h"

namespace peerex {
namespace {

/// An infinite value would become null in JSON.
constexpr double kMaxValue = 1e12;

/// The margin is the unused share of the limit, so it is negative exactly if the promise is breached. A breach that no
/// measured value shows, such as a missed cycle, counts its violations against a limit of 0, and has the margin -100%.
BatchJson describe_promise(const PromiseResult& result) {
  BatchJson promise{{"verdict", get_name(result.verdict)}, {"margin_pct", nullptr}};
  const bool is_breached = result.violation_count > 0;
  if (result.verdict != Verdict::kPass && !is_breached) return promise;
  const auto& [quantity, unbounded_value, limit] = result.worst_value;
  const double value = std::min(unbounded_value, kMaxValue);
  if (quantity.empty() || is_breached != (value > limit)) {
    promise.update({{"margin_pct", is_breached ? -100 : 100},
                    {"quantity", "violation_count"},
                    {"value", result.violation_count},
                    {"limit", 0}});
  } else {
    promise.update(
        {{"margin_pct", 100 * (limit - value) / limit}, {"quantity", quantity}, {"value", value}, {"limit", limit}});
  }
  promise["violation_count"] = result.violation_count;
  return promise;
}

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
  for (const Promise promise : kPromises)
    point["promises"][std::string(get_name(promise))] = describe_promise(result.get_promise(promise));
  BatchJson& metrics = point["metrics"] = BatchJson::object();
  if (result.verdict == Verdict::kNoVerdict) return point;
  for (const auto& field : kMaximumMetrics) metrics[std::string(field.name)] = (result.metrics.*field.member).value;
  for (const auto& field : kCountMetrics) metrics[std::string(field.name)] = result.metrics.*field.member;
  return point;
}

Verdict get_json_verdict(const BatchJson& point_or_promise) {
  return parse_enum<Verdict>(point_or_promise.value("verdict", "")).value_or(Verdict::kNoVerdict);
}

}  // namespace peerex
